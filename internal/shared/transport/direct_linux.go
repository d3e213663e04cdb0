package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// canOffer reports whether a connection is plain TCP that this end has dialed.
func canOffer(conn net.Conn) bool {
	_, ok := conn.(*net.TCPConn)
	return ok
}

// offer sends what the kernel has room for, and returns its length. After an error that is 0, and an ordinary write then fails too.
func offer(conn net.Conn, data []byte) (sent int) {
	control(conn, func(fd int) { sent, _ = transfer(unix.SYS_SENDTO, fd, data, unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT) })
	return max(sent, 0)
}
