//go:build unix

package gateway

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasBacklog reports whether a connection may be waiting to be accepted.
func hasBacklog(listener syscall.Conn) (waiting bool) {
	raw, err := listener.SyscallConn()
	if err != nil {
		return true
	}
	return raw.Control(func(fd uintptr) {
		polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
		for err = unix.EINTR; errors.Is(err, unix.EINTR); {
			_, err = unix.Poll(polled, 0)
		}
		waiting = err != nil || polled[0].Revents != 0
	}) != nil || waiting
}
