//go:build !linux

package transport

import "net"

func canOffer(net.Conn) bool { return false }

func offer(net.Conn, []byte) (sent int) { return 0 }
