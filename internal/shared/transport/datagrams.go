package transport

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"
)

// Datagrams may be lost, repeated, reordered or forged, and nothing here says who sent one. Package datagram authenticates them.

// These are sizes of a datagram's payload.
const (
	// SafeDatagram passes every path that carries QUIC (RFC 9000, section 14).
	SafeDatagram = 1200
	// MaxDatagram fills a packet of 1,500 bytes over IPv4. A port receives a longer one as an empty one.
	MaxDatagram = 1472
	// maxDatagram6 does so over IPv6.
	maxDatagram6 = 1452
)

var (
	// ErrNoDatagrams means that a network or a listener carries only streams.
	ErrNoDatagrams = errors.New("this network carries no datagrams")
	// ErrTooLarge means that a datagram of a flow did not fit its path.
	ErrTooLarge = errors.New("the datagram is too large for its path")
	// ErrUnreachable means that a datagram of a flow found no route, or nobody at its address.
	ErrUnreachable = errors.New("the datagram's address is unreachable")
)

// Flow is a client's socket for the datagrams of one address. None of them is fragmented.
//
// ErrTooLarge and ErrUnreachable may be about an earlier datagram, and are only hints, since anyone on the path can cause them.
// The flow stays usable after either. Its only other error is net.ErrClosed.
type Flow interface {
	// Send never waits, and does not keep p. Any goroutine may call it.
	Send(p []byte) error
	// Receive waits for a datagram, and cuts it to the size of p. One goroutine at a time may call it.
	Receive(p []byte) (int, error)
	// Largest is the payload that fills a packet of 1,500 bytes.
	Largest() int
	// Close may be called at any time, never waits, and ends a Receive.
	Close() error
}

// SendParts cuts some bytes into datagrams of SafeDatagram, and sends each as Flow.Send does.
func SendParts(f Flow, parts []byte) (refusal error) {
	if real, ok := f.(*udpFlow); ok && len(parts) > SafeDatagram {
		if err := real.sendJoined(parts); !errors.Is(err, errors.ErrUnsupported) {
			return flowError(err)
		}
	}
	for part := range slices.Chunk(parts, SafeDatagram) {
		refusal = errors.Join(refusal, f.Send(part))
	}
	return refusal
}

// DialFlow opens a flow, or fails with ErrNoDatagrams. It sends nothing, and waits only to look up a name.
func DialFlow(ctx context.Context, network Network, address string) (Flow, error) {
	if n, ok := network.(interface {
		DialFlow(ctx context.Context, address string) (Flow, error)
	}); ok {
		return n.DialFlow(ctx, address)
	}
	return nil, ErrNoDatagrams
}

// ExporterOf returns the function that derives secrets which only the two ends of a stream know (RFC 8446, section 7.5).
// Any goroutine may call it.
func ExporterOf(s Stream) func(label string, context []byte, length int) ([]byte, error) {
	if e, ok := s.(interface {
		Export(label string, context []byte, length int) ([]byte, error)
	}); ok {
		return e.Export
	}
	return func(string, []byte, int) ([]byte, error) { return nil, ErrNoDatagrams }
}

// Source is where a datagram came from, and so where its answer goes.
type Source struct {
	Remote netip.AddrPort
	// Local is the address that was asked, and from which the answer leaves. It is zero if the listener has only one.
	Local netip.Addr
}

// Datagram is one that a Port has received.
type Datagram struct {
	Payload []byte
	From    Source
	// Waited is how long the system had held it when it was received.
	Waited time.Duration
}

// PortBatch is the most packets that a Port receives or sends with one system call.
const PortBatch = 64

// Port is one event loop's share of the datagrams that reach a listener. All of a flow's datagrams reach the same port.
// Only that loop may call it, unless a method says otherwise.
type Port interface {
	// Receive returns some datagrams, and fewer than PortBatch only if no more have arrived. The caller may change them, until it calls again.
	Receive() []Datagram
	// Buffer returns an empty slice with room for MaxDatagram bytes, which the next Send takes without a copy.
	Buffer() []byte
	// Send queues a datagram of up to MaxDatagram bytes. It leaves by the next Flush at the latest.
	Send(p []byte, to Source)
	// SendAside sends a datagram at once, or drops it. Any goroutine may call it, even after Close.
	SendAside(p []byte, to Source)
	// Flush never waits. It drops what the system has no room for.
	Flush()
	// Dropped counts the datagrams that arrived while the port was full. Any goroutine may call it.
	Dropped() uint64
	// Await is for a Poller's goroutine. It waits until a datagram has arrived, and reports false once the port is closed.
	Await() bool
	// Close releases the port. The datagrams of its flows then reach the others.
	Close()
}
