//go:build !unix

package gateway

import "net"

// isClosedByPeer leaves it to net/http to notice.
func isClosedByPeer(net.Conn) bool { return false }
