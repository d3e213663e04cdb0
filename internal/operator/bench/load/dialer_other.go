//go:build !linux

package load

import "net"

// DialerFor returns a plain dialer. Only Linux has many addresses on loopback.
func DialerFor(_, _ string) *net.Dialer { return &net.Dialer{KeepAlive: -1} }
