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
	control(conn, func(fd int) { isDistant = suitSocket(fd) })
	return isDistant
}

// suitAgain is suitLink for a connection that may have closed.
func suitAgain(conn net.Conn) (isOpen bool) { return control(conn, func(fd int) { suitSocket(fd) }) }

// delayAcks lets a new connection's acknowledgements wait for its answers. Linux begins with a packet for each.
// A listener passes that on to its connections.
func delayAcks(socket any) {
	control(socket, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) })
}

// isCongested reports whether TCP has had to repeat some of what was sent, or still waits for it to arrive.
func isCongested(conn net.Conn) (congested bool) {
	control(conn, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		congested = err == nil && info.Total_retrans+info.Unacked+info.Notsent_bytes > 0
	})
	return congested
}

func deliveryOn(conn net.Conn, silence time.Duration) (d Delivery) {
	control(conn, func(fd int) { d = deliveryOf(fd, silence) })
	return d
}

func deliveryOf(fd int, silence time.Duration) Delivery {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	lately := func(millisAgo uint32) bool { return time.Duration(millisAgo)*time.Millisecond < silence }
	switch {
	case err != nil:
		return Delivered
	case lately(info.Last_data_recv):
		return Moving
	case info.Unacked+info.Notsent_bytes == 0:
		return Delivered
	case (info.Unacked > 0 || info.Probes > 2) && !lately(info.Last_ack_recv): // TCP only probes if it can't send at all, and a live peer may skip an answer.
		return Stalled
	}
	return Moving
}

// control reports whether the connection has an open socket.
func control(conn any, do func(fd int)) bool {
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
