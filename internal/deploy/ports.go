package deploy

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
)

// Ports are drawn from below the range that systems give to outgoing connections,
// so that none is taken while its machine is down.
const firstPort, lastPort = 10000, 32000

// Ports are loopback addresses that no other call of ReservePorts returns, in any process, until Release.
type Ports struct {
	Addresses []string
	// holds are UDP sockets with the same numbers. They serve as locks that end with the process.
	holds []net.PacketConn
}

// ReservePorts finds n free TCP ports on loopback.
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
	hold, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	syscall.ForkLock.RLock() // a child would keep the port open until it had loaded its program
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		_ = hold.Close()
		return err
	}
	p.Addresses, p.holds = append(p.Addresses, address), append(p.holds, hold)
	return listener.Close()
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
