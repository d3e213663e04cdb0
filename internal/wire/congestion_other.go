//go:build !linux

package wire

import "net"

func suitLink(net.Conn) (isDistant bool) { return false }
