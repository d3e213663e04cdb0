package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// distant is the round trip from which a lost packet is more likely the link's fault than a sign of congestion.
const distant = 50 * time.Millisecond

// suitLink asks for BBR on a distant link, where CUBIC takes each loss as a reason to halve its speed.
// It is for speed alone: the system may refuse. It reports whether the link is known to be distant.
func suitLink(conn net.Conn) (isDistant bool) {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if isDistant = err == nil && time.Duration(info.Rtt)*time.Microsecond >= distant; isDistant {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		}
	})
	return isDistant
}
