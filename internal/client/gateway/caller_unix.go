//go:build unix

package gateway

import (
	"errors"
	"net"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// isClosedByPeer sees the end of a connection even behind bytes that have yet to be read.
func isClosedByPeer(conn net.Conn) (closed bool) {
	events := int16(unix.POLLHUP)
	if _, isTCP := conn.(*net.TCPConn); isTCP && runtime.GOOS == "linux" {
		events |= 0x2000 // This is POLLRDHUP, which other systems don't define.
	}
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return true
	}
	return raw.Control(func(fd uintptr) {
		polled := []unix.PollFd{{Fd: int32(fd), Events: events}}
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(polled, 0)
		}
		closed = err != nil || polled[0].Revents != 0
	}) != nil || closed
}
