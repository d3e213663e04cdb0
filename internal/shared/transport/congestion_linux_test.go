package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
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

func TestALinkBetweenServersIsJudgedAgain(t *testing.T) {
	t.Parallel()
	p := newPorch(t)
	s := must.Get(holder(p.issuer, pki.Node).Dial(t.Context(), p.Addr().String(), pki.Node, time.Minute))
	defer s.Close()
	conn, name := s.(*tlsStream).raw.Conn, "bbr"
	var err error
	if control(conn, func(fd int) { err = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) }); err != nil {
		t.Skipf("this system refuses BBR: %v", err)
	}
	for began := time.Now(); name == "bbr"; time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 6*suitEvery {
			t.Fatal("a near link that began with BBR has kept it")
		}
		control(conn, func(fd int) { name = must.Get(unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)) })
	}
}
