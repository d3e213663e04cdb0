package load

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// DialerFor spreads the sockets for a loopback address over many source addresses, as real appliances have their own.
// From one address, more than about 14,000 connections to a node make the kernel search for each port for milliseconds,
// and there are ports for only 28,000 sockets of UDP in all. The network is "tcp" or "udp".
func DialerFor(network, address string) *net.Dialer {
	dialer := &net.Dialer{KeepAlive: -1}
	if to, err := netip.ParseAddrPort(address); err != nil || !to.Addr().Is4() || !to.Addr().IsLoopback() {
		return dialer
	}
	source := net.IPv4(127, 1, 0, byte(1+rand.IntN(250)))
	if network == "udp" {
		dialer.LocalAddr = &net.UDPAddr{IP: source}
		return dialer
	}
	dialer.LocalAddr = &net.TCPAddr{IP: source}
	dialer.Control = func(_, _ string, raw syscall.RawConn) (err error) {
		// The port is then chosen with the destination known, as it is without a source address.
		failure := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
		return errors.Join(failure, err)
	}
	return dialer
}
