package transport

import (
	"net"

	"golang.org/x/sys/windows"
)

const errMessageSize = windows.WSAEMSGSIZE

// sendNow may wait for the network card, but never for the other end.
func sendNow(conn net.Conn, p []byte) error {
	_, err := conn.Write(p)
	return err
}

func forbidFragments(fd uintptr, ipv6 bool) error {
	const dontFragment = 14 // This is both IP_DONTFRAGMENT and IPV6_DONTFRAG.
	if ipv6 {
		return windows.SetsockoptInt(windows.Handle(fd), windows.IPPROTO_IPV6, dontFragment, 1)
	}
	return windows.SetsockoptInt(windows.Handle(fd), windows.IPPROTO_IP, dontFragment, 1)
}
