package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

func TestANearLinkLeavesOnlyBBR(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, given := range []string{"reno", "bbr"} {
		t.Run(given, func(t *testing.T) {
			conn, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			file, err := conn.(*net.TCPConn).File()
			if err != nil {
				t.Fatal(err)
			}
			defer file.Close()
			fd := int(file.Fd())
			if err := unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, given); err != nil {
				t.Skipf("this system refuses %s: %v", given, err)
			}
			if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err != nil || int64(info.Rtt) > near.Microseconds() {
				t.Skipf("this machine is too busy for its loopback to be near: %v", err)
			}
			suitLink(conn)
			got, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			if err != nil || got == "bbr" || given != "bbr" && got != given {
				t.Errorf("the link went from %s to %q: %v", given, got, err)
			}
		})
	}
}
