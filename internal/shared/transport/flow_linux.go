package transport

import (
	"errors"
	"net"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

func forbidFragments(fd uintptr, ipv6 bool) error {
	if ipv6 {
		return unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_DO)
	}
	return unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO)
}

// segmentControl asks the system to cut what is sent into datagrams (UDP_SEGMENT).
// It is nil before Linux 4.18, which would ignore it.
var segmentControl = sync.OnceValue(func() []byte {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer func() { _ = unix.Close(fd) }()
	if unix.SetsockoptInt(fd, unix.IPPROTO_UDP, unix.UDP_SEGMENT, 0) != nil {
		return nil
	}
	control := new(controlSpace).bytes()[:unix.CmsgSpace(2)]
	h := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	h.Level, h.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	h.SetLen(unix.CmsgLen(2))
	*(*uint16)(unsafe.Pointer(&control[unix.CmsgLen(0)])) = SafeDatagram
	return control
})

// sendJoined passes several datagrams through the system as one, which costs about what one does.
// It fails with errors.ErrUnsupported if the route can't do that, as with IPsec or a card that makes no checksums.
func (f *udpFlow) sendJoined(parts []byte) error {
	socket, ok := f.conn.(*net.UDPConn)
	if !ok || segmentControl() == nil {
		return errors.ErrUnsupported
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { _, err = unix.SendmsgN(int(fd), parts, segmentControl(), nil, 0) }); closed != nil {
		return closed
	}
	switch {
	case errors.Is(err, unix.EIO), errors.Is(err, unix.EINVAL):
		return errors.ErrUnsupported
	case errors.Is(err, unix.EAGAIN), errors.Is(err, unix.ENOBUFS):
		return nil
	}
	return err
}
