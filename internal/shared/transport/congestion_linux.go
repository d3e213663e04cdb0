package transport

import (
	"net"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// distant is the round trip from which a lost packet is more likely the link's fault than a sign of congestion.
	distant = 50 * time.Millisecond
	// near is the round trip up to which both ends are in one region, and a lost packet is soon made up for.
	near = 20 * time.Millisecond
)

// suitLink asks for BBR on a distant link, where CUBIC takes each loss as a reason to halve its speed.
// It avoids BBR on a near one: BBR spreads a batch out at the rate that it has lately seen, and holds nearly
// all back for 200 ms when it measures the round trip, and every commit of the shard waits meanwhile.
// This is for speed alone: the system may refuse. It reports whether the link is known to be distant.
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
		if err != nil {
			return
		}
		use := func(name string) bool {
			return unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil
		}
		roundTrip := time.Duration(info.Rtt) * time.Microsecond
		if isDistant = roundTrip >= distant; isDistant {
			use("bbr")
		} else if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); roundTrip <= near && strings.HasPrefix(name, "bbr") {
			_ = use("cubic") || use("reno") // Linux lets everyone use Reno.
		}
	})
	return isDistant
}
