//go:build unix

package transport

import (
	"errors"
	"net"
	"syscall"
)

const errMessageSize = syscall.EMSGSIZE

// sendNow drops a datagram that the system has no room for, where Write would wait. A test's own kind of socket must not wait.
func sendNow(conn net.Conn, p []byte) error {
	socket, ok := conn.(*net.UDPConn)
	if !ok {
		_, err := conn.Write(p)
		return err
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { _, err = syscall.Write(int(fd), p) }); closed != nil {
		return closed
	}
	if errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.ENOBUFS) {
		return nil
	}
	return err
}
