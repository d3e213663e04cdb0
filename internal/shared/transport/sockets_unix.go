//go:build unix

package transport

import (
	"errors"
	"syscall"
)

func fileLimit() (uint64, error) {
	var files syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	return files.Cur, err
}

// hungUp reports whether the peer has closed the connection and left nothing to read, or it has had to make way for another.
func (c *socket) hungUp() (closed bool) {
	closed = true // Control calls nothing on a socket that this end has closed.
	if raw, err := c.Conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK) // The socket never blocks.
			closed = n == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
		})
	}
	return closed
}
