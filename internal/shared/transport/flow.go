package transport

import (
	"context"
	"errors"
	"net"
	"syscall"
)

// DialUDPAsClient is the TLS.UDP of a client. There are no datagrams for an address that the environment names a proxy for.
func DialUDPAsClient(ctx context.Context, address string) (net.Conn, error) {
	return UnlessProxied(new(net.Dialer))(ctx, address)
}

// UnlessProxied is DialUDPAsClient with another dialer.
func UnlessProxied(dialer *net.Dialer) DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		if through, err := proxyFor(address); through != nil || err != nil {
			return nil, ErrNoDatagrams
		}
		return dialer.DialContext(ctx, "udp", address)
	}
}

// DialFlow is for the function of that name.
func (t TLS) DialFlow(ctx context.Context, address string) (Flow, error) {
	if t.UDP == nil {
		return nil, ErrNoDatagrams
	}
	conn, err := t.UDP(ctx, address)
	if err != nil {
		return nil, err
	}
	remote, _ := conn.RemoteAddr().(*net.UDPAddr)
	f := &udpFlow{conn: conn, ipv6: remote != nil && remote.IP.To4() == nil}
	if err = f.forbidFragments(); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return f, nil
}

// udpFlow is a connected socket, so the system drops what comes from elsewhere, and reports what ICMP says.
type udpFlow struct {
	conn net.Conn
	ipv6 bool
}

func (f *udpFlow) forbidFragments() error {
	socket, ok := f.conn.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	failure := raw.Control(func(fd uintptr) { err = forbidFragments(fd, f.ipv6) })
	return errors.Join(failure, err)
}

func (f *udpFlow) Send(p []byte) error { return flowError(sendNow(f.conn, p)) }

func (f *udpFlow) Receive(p []byte) (int, error) {
	n, err := f.conn.Read(p)
	return n, flowError(err)
}

func (f *udpFlow) Largest() int {
	if f.ipv6 {
		return maxDatagram6
	}
	return MaxDatagram
}

func (f *udpFlow) Close() error { return f.conn.Close() }

func flowError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, net.ErrClosed):
		return net.ErrClosed
	case errors.Is(err, errMessageSize):
		return ErrTooLarge
	}
	return errors.Join(ErrUnreachable, err)
}

// Export is for ExporterOf.
func (s *tlsStream) Export(label string, context []byte, length int) ([]byte, error) {
	state := s.ConnectionState()
	return state.ExportKeyingMaterial(label, context, length)
}
