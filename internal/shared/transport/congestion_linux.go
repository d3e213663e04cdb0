package transport

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/trial"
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
	control(conn, func(fd int) { isDistant = suitSocket(fd) })
	return isDistant
}

func startUnpaced(_, _ string, raw syscall.RawConn) error {
	if trial.Cubic.Load() == 0 {
		return nil
	}
	return raw.Control(func(fd uintptr) { unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") })
}

// suitAgain is suitLink for a connection that may have closed.
func suitAgain(conn net.Conn) (isOpen bool) { return control(conn, func(fd int) { suitSocket(fd) }) }

// control reports whether the connection has an open socket.
func control(conn net.Conn, do func(fd int)) bool {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) { do(int(fd)) }) == nil
}

// suitSocket goes by the shortest round trip, since queues lengthen the others.
func suitSocket(fd int) (isDistant bool) {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return false
	}
	use := func(name string) bool {
		return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) == nil
	}
	roundTrip := time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond // Without a sample, the first is at its maximum.
	if isDistant = roundTrip >= distant; isDistant {
		use("bbr")
	} else if name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); roundTrip <= near && strings.HasPrefix(name, "bbr") {
		_ = use("cubic") || use("reno") // Linux lets everyone use Reno.
	}
	return isDistant
}
