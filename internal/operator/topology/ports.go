package topology

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"strconv"
	"syscall"
)

// Ports are drawn from below the range that systems give to outgoing connections,
// so that none is taken while its machine is down.
const firstPort, lastPort = 10000, 32000

// Ports are loopback addresses that no other call of ReservePorts returns, in any process, until Release, nor within a minute.
type Ports struct {
	Addresses []string
	// holds are sockets that serve as locks that end with the process.
	holds []net.PacketConn
}

// ReservePorts finds n ports on loopback that are free for both TCP and UDP.
func ReservePorts(n int) (*Ports, error) {
	p := new(Ports)
	var err error
	for tries := 0; len(p.Addresses) < n; tries++ {
		if tries == 100+2*n {
			p.Release()
			return nil, fmt.Errorf("cannot find %d free ports on loopback: %w", n, err)
		}
		err = p.reserve(loopback(firstPort + rand.IntN(lastPort-firstPort)))
	}
	return p, nil
}

func (p *Ports) reserve(address string) error {
	hold, err := lock(address)
	if err != nil {
		return err
	}
	if err := lease(address); err != nil {
		_ = hold.Close()
		return err
	}
	p.Addresses, p.holds = append(p.Addresses, address), append(p.holds, hold)
	return nil
}

// lock returns a socket that only one process at a time can have for an address, and only if its UDP port is free.
// Nodes on Linux serve datagrams there, so the lock is then a name that no file stands for.
func lock(address string) (net.PacketConn, error) {
	syscall.ForkLock.RLock() // As in lease.
	defer syscall.ForkLock.RUnlock()
	udp, err := net.ListenPacket("udp", address)
	if err != nil || runtime.GOOS != "linux" {
		return udp, err
	}
	defer udp.Close()
	return net.ListenPacket("unixgram", "@ledgerlock-port-"+address)
}

// lease leaves a closed connection on a free port, which the kernel remembers for a minute. A server can listen
// there meanwhile, but another lease fails. That covers the time between a command's exit and its machines' start.
func lease(address string) error {
	syscall.ForkLock.RLock() // A child process would keep the port open until it had loaded its program.
	defer syscall.ForkLock.RUnlock()
	strict := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error { return reuseAddress(socket, 0) }}
	listener, err := strict.Listen(context.Background(), "tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).SyscallConn()
	if err == nil {
		err = reuseAddress(socket, 1) // The connection inherits this option.
	}
	if err != nil {
		return err
	}
	dialed, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer dialed.Close()
	accepted, err := listener.Accept()
	if err != nil {
		return err
	}
	return accepted.Close() // The kernel remembers the end that closes first.
}

func reuseAddress(socket syscall.RawConn, on int) (err error) {
	failure := socket.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(descriptor(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, on)
	})
	return errors.Join(failure, err)
}

// Release lets others have the ports.
func (p *Ports) Release() {
	for _, hold := range p.holds {
		_ = hold.Close()
	}
}

// PortsFrom returns n loopback addresses with consecutive ports.
func PortsFrom(base, n int) (addresses []string) {
	for i := range n {
		addresses = append(addresses, loopback(base+i))
	}
	return addresses
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
