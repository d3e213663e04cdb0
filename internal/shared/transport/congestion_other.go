//go:build !linux

package transport

import "net"

func suitLink(net.Conn) (isDistant bool) { return false }

func keepSuited(net.Conn) {}
