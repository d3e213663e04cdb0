package transport

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The batches of golang.org/x/net would put the sockets in Go's poller, which wakes a thread for every packet, and allocate
// an address for each. So a port makes the two system calls itself.

const (
	// portMemory is how much the system should hold for a port: about 14,000 full datagrams, or 150 ms of an overload.
	portMemory = 32 << 20
	// maxPortSockets bounds the sockets with which a port makes up that memory, where net.core.rmem_max is low.
	maxPortSockets = 16
	// maxJoined is the room for the datagrams of one flow that the system has joined (UDP_GRO). A client sends no more at once.
	maxJoined = 16 * SafeDatagram
)

// OpenPorts implements Listener. The TCP port is this process's alone, so no other node shares the UDP port of that number.
func (l *tlsListener) OpenPorts(n int) (ports []Port, err error) {
	address, err := l.boundAddress()
	for err == nil && len(ports) < n {
		p := new(udpPort)
		p.prepare()
		ports = append(ports, p)
		err = p.open(address)
	}
	if err != nil {
		for _, p := range ports {
			p.Close()
		}
		return nil, fmt.Errorf("listen udp %s: %w", l.Addr(), err)
	}
	return ports, nil
}

func (l *tlsListener) boundAddress() (address unix.Sockaddr, err error) {
	raw, err := l.Listener.(*net.TCPListener).SyscallConn()
	if err != nil {
		return nil, err
	}
	failure := raw.Control(func(fd uintptr) { address, err = unix.Getsockname(int(fd)) })
	return address, errors.Join(failure, err)
}

type udpPort struct {
	sockets  []int
	next     int    // Receive asks this socket first.
	drained  uint32 // Each bit is a socket that a poll has just found empty, and that Receive need not ask.
	ipv6     bool
	in, out  batch
	queued   int // So many of out's datagrams wait for Flush.
	received []Datagram

	closing sync.RWMutex // This keeps other goroutines from reaching descriptors that have been reused.
	closed  atomic.Bool
}

// batch is the memory of one recvmmsg or sendmmsg.
type batch struct {
	headers [PortBatch]struct {
		unix.Msghdr
		size uint32
	}
	vectors  [PortBatch]unix.Iovec
	peers    [PortBatch]unix.RawSockaddrInet6 // The address of IPv4 is shorter.
	controls [PortBatch]controlSpace
	payloads [PortBatch][]byte
}

// controlSpace holds a time, a local address and the size of joined datagrams, aligned as the system needs.
type controlSpace [16]uint64

func (c *controlSpace) bytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(c)), unsafe.Sizeof(*c))
}

func (p *udpPort) open(address unix.Sockaddr) error {
	family := unix.AF_INET
	options := [][3]int{
		{unix.SOL_SOCKET, unix.SO_REUSEPORT, 1}, {unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1},
		// The system doubles these, and silently keeps to its limits.
		{unix.SOL_SOCKET, unix.SO_RCVBUF, portMemory / 2}, {unix.SOL_SOCKET, unix.SO_SNDBUF, portMemory / 2},
		// Forged ICMP can't lower this mode's packet size. The client finds out what its path takes.
		{unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE},
	}
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		if a.Addr == [4]byte{} {
			options = append(options, [3]int{unix.IPPROTO_IP, unix.IP_PKTINFO, 1})
		}
	case *unix.SockaddrInet6:
		family, p.ipv6 = unix.AF_INET6, true
		options = append(options, [3]int{unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE})
		if a.Addr == [16]byte{} {
			options = append(options, [3]int{unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0}, [3]int{unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1})
		}
	}
	for memory := 0; memory < portMemory && len(p.sockets) < maxPortSockets; {
		fd, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return os.NewSyscallError("socket", err)
		}
		p.sockets = append(p.sockets, fd)
		for _, o := range options {
			if err = unix.SetsockoptInt(fd, o[0], o[1], o[2]); err != nil {
				return os.NewSyscallError("setsockopt", err)
			}
		}
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_GRO, 1) // Without this, datagrams just come one by one.
		if err = unix.Bind(fd, address); err != nil {
			return os.NewSyscallError("bind", err)
		}
		granted, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
		if err != nil {
			return os.NewSyscallError("getsockopt", err)
		}
		memory += granted
	}
	return nil
}

func (p *udpPort) prepare() {
	p.in.prepare(maxJoined)
	p.out.prepare(MaxDatagram)
}

// prepare points each header at its memory, with payloads of a size.
func (b *batch) prepare(size int) {
	payloads := make([]byte, PortBatch*size)
	for i := range b.headers {
		h := &b.headers[i]
		b.payloads[i] = payloads[i*size:][:size:size]
		b.vectors[i].Base = &b.payloads[i][0]
		b.vectors[i].SetLen(size)
		h.Name, h.Iov, h.Control = (*byte)(unsafe.Pointer(&b.peers[i])), &b.vectors[i], &b.controls[i].bytes()[0]
		h.SetIovlen(1)
		b.offerRoom(i)
	}
}

// offerRoom restores the lengths that the system overwrites when it receives.
func (b *batch) offerRoom(i int) {
	b.headers[i].Namelen = unix.SizeofSockaddrInet6
	b.headers[i].SetControllen(len(b.controls[i].bytes()))
}

// transfer makes a recvmmsg or a sendmmsg for some of the headers. Neither blocks, so Go's scheduler is not told.
func (b *batch) transfer(call uintptr, fd, from, to int) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&b.headers[from])), uintptr(to-from), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}

func (p *udpPort) Receive() []Datagram {
	n := 0
	for range p.sockets {
		if n == PortBatch {
			break
		}
		if p.drained&(1<<p.next) == 0 {
			got, _ := p.in.transfer(unix.SYS_RECVMMSG, p.sockets[p.next], n, PortBatch) // A failure is the same as an empty socket.
			n += got
		}
		p.next = (p.next + 1) % len(p.sockets)
	}
	p.drained = 0
	if n == 0 {
		return nil
	}
	p.received = p.received[:0]
	now := time.Now().UnixNano()
	for i := range n {
		h := &p.in.headers[i]
		d := Datagram{From: Source{Remote: p.remoteOf(&p.in.peers[i])}}
		each := readControls(&d, p.in.controls[i].bytes()[:h.Controllen], now)
		p.takeApart(d, p.in.payloads[i][:h.size], cmp.Or(each, int(h.size)))
		p.in.offerRoom(i)
	}
	return p.received
}

// takeApart lists the datagrams of a payload. All but the last have the same size. One that was cut off is not authentic anyway.
func (p *udpPort) takeApart(d Datagram, payload []byte, each int) {
	if each == 0 || each > MaxDatagram {
		p.received = append(p.received, d)
		return
	}
	for d.Payload = range slices.Chunk(payload, each) {
		p.received = append(p.received, d)
	}
}

// portOf is the two bytes of an address's port, which are in the network's order.
func portOf(a *unix.RawSockaddrInet6) []byte { return (*[2]byte)(unsafe.Pointer(&a.Port))[:] }

func (p *udpPort) remoteOf(a *unix.RawSockaddrInet6) netip.AddrPort {
	host := netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(a)).Addr)
	if p.ipv6 {
		host = netip.AddrFrom16(a.Addr).Unmap()
		if a.Scope_id != 0 {
			host = host.WithZone(strconv.FormatUint(uint64(a.Scope_id), 10))
		}
	}
	return netip.AddrPortFrom(host, binary.BigEndian.Uint16(portOf(a)))
}

// readControls returns the size of each datagram if several have been joined, and otherwise 0.
func readControls(d *Datagram, controls []byte, now int64) (each int) {
	for len(controls) >= unix.SizeofCmsghdr {
		h, data, rest, err := unix.ParseOneSocketControlMessage(controls)
		if err != nil {
			break
		}
		controls = rest
		switch value := unsafe.Pointer(unsafe.SliceData(data)); {
		case h.Level == unix.SOL_SOCKET && h.Type == unix.SCM_TIMESTAMPNS:
			d.Waited = time.Duration(max(0, now-(*unix.Timespec)(value).Nano()))
		case h.Level == unix.IPPROTO_IP && h.Type == unix.IP_PKTINFO:
			d.From.Local = netip.AddrFrom4((*unix.Inet4Pktinfo)(value).Spec_dst)
		case h.Level == unix.IPPROTO_IPV6 && h.Type == unix.IPV6_PKTINFO:
			d.From.Local = netip.AddrFrom16((*unix.Inet6Pktinfo)(value).Addr).Unmap()
		case h.Level == unix.IPPROTO_UDP && h.Type == unix.UDP_GRO:
			each = int(*(*int32)(value))
		}
	}
	return each
}

func (p *udpPort) Buffer() []byte { return p.out.payloads[p.queued][:0] }

func (p *udpPort) Send(payload []byte, to Source) {
	i, b := p.queued, &p.out
	if len(payload) > MaxDatagram {
		panic("transport: a datagram is too long")
	}
	if unsafe.SliceData(payload) != &b.payloads[i][0] {
		copy(b.payloads[i], payload)
	}
	b.vectors[i].SetLen(len(payload))
	b.headers[i].Namelen = p.writeRemote(&b.peers[i], to.Remote)
	b.headers[i].SetControllen(p.writeLocal(b.controls[i].bytes(), to.Local))
	if p.queued++; p.queued == PortBatch {
		p.Flush()
	}
}

func (p *udpPort) SendAside(payload []byte, to Source) {
	var peer unix.RawSockaddrInet6
	var control controlSpace
	vector := unix.Iovec{Base: unsafe.SliceData(payload)}
	vector.SetLen(len(payload))
	header := unix.Msghdr{Name: (*byte)(unsafe.Pointer(&peer)), Iov: &vector, Control: &control.bytes()[0]}
	header.SetIovlen(1)
	header.Namelen = p.writeRemote(&peer, to.Remote)
	header.SetControllen(p.writeLocal(control.bytes(), to.Local))
	p.closing.RLock()
	defer p.closing.RUnlock()
	if len(p.sockets) > 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_SENDMSG, uintptr(p.sockets[0]), uintptr(unsafe.Pointer(&header)), 0) // A failure is a loss.
	}
}

func (p *udpPort) writeRemote(a *unix.RawSockaddrInet6, remote netip.AddrPort) (size uint32) {
	host := remote.Addr()
	if p.ipv6 {
		*a, size = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: host.As16()}, unix.SizeofSockaddrInet6
		if zone := host.Zone(); zone != "" {
			scope, _ := strconv.ParseUint(zone, 10, 32) // It is what remoteOf wrote.
			a.Scope_id = uint32(scope)
		}
	} else {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(a)), size = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: host.As4()}, unix.SizeofSockaddrInet4
	}
	binary.BigEndian.PutUint16(portOf(a), remote.Port())
	return size
}

func (p *udpPort) writeLocal(control []byte, local netip.Addr) (size int) {
	if !local.IsValid() {
		return 0
	}
	h, value := (*unix.Cmsghdr)(unsafe.Pointer(&control[0])), unsafe.Pointer(&control[unix.CmsgLen(0)])
	if p.ipv6 {
		h.Level, h.Type, size = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.SizeofInet6Pktinfo
		*(*unix.Inet6Pktinfo)(value) = unix.Inet6Pktinfo{Addr: local.As16()}
	} else {
		h.Level, h.Type, size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo
		*(*unix.Inet4Pktinfo)(value) = unix.Inet4Pktinfo{Spec_dst: local.As4()}
	}
	h.SetLen(unix.CmsgLen(size))
	return unix.CmsgSpace(size)
}

func (p *udpPort) Flush() {
	for sent := 0; sent < p.queued && len(p.sockets) > 0; {
		n, _ := p.out.transfer(unix.SYS_SENDMMSG, p.sockets[p.next], sent, p.queued)
		sent += max(n, 1) // One that fails is skipped, and its client asks again.
	}
	p.queued = 0
}

func (p *udpPort) Dropped() (dropped uint64) {
	p.closing.RLock()
	defer p.closing.RUnlock()
	for _, fd := range p.sockets {
		var info [unix.SK_MEMINFO_VARS]uint32
		size := uint32(unsafe.Sizeof(info))
		// It fails only for a bad descriptor.
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		dropped += uint64(info[unix.SK_MEMINFO_DROPS])
	}
	return dropped
}

func (p *udpPort) Await() bool {
	const noticeClose = 20 // These are milliseconds.
	p.closing.RLock()
	defer p.closing.RUnlock()
	var fds []unix.PollFd
	for _, fd := range p.sockets {
		fds = append(fds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	}
	for !p.closed.Load() {
		if n, _ := unix.Poll(fds, noticeClose); n > 0 {
			return true
		}
	}
	return false
}

func (p *udpPort) Close() {
	p.closed.Store(true)
	p.closing.Lock()
	defer p.closing.Unlock()
	for _, fd := range p.sockets {
		_ = unix.Close(fd)
	}
	p.sockets = nil
}

func (p *epoller) AddPort(added Port, token uint32) error {
	port, ok := added.(*udpPort)
	if !ok {
		return errors.New("epoll serves only the ports of a TLS listener")
	}
	for i, fd := range port.sockets {
		event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(token), Pad: int32(len(p.ports)+1)*maxPortSockets + int32(i)}
		if err := unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, fd, &event); err != nil {
			return os.NewSyscallError("epoll_ctl", err)
		}
	}
	p.ports = append(p.ports, port)
	return nil
}

// noteDrained takes a poll that has had room for all events, and tells each port that has any which of its sockets had none.
// The Pad of such an event says whose socket it is, and that of a connection is 0.
func (p *epoller) noteDrained(events []unix.EpollEvent) {
	for number, port := range p.ports {
		var ready uint32
		for _, e := range events {
			if int(e.Pad/maxPortSockets) == number+1 {
				ready |= 1 << (e.Pad % maxPortSockets)
			}
		}
		if port.drained = 0; ready != 0 {
			port.drained = ^ready
		}
	}
}
