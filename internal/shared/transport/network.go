package transport

import (
	"context"
	"io"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Stream is a reliable, ordered connection whose other end has proven its identity.
// Close may be called at any time, never waits, and ends any Read or Write.
type Stream interface {
	io.ReadWriteCloser
	Peer() pki.Identity
}

// IsDistant reports whether the system has measured a long round trip on a stream that this end has dialed.
// Unlike a time that a program takes, that does not depend on how busy either end is.
func IsDistant(s Stream) bool {
	d, ok := s.(interface{ Distant() bool })
	return ok && d.Distant()
}

// Delivery says what has become of the bytes that were written to an accepted stream.
type Delivery int

const (
	// Delivered means that the other end's system, or a proxy's, has acknowledged them all, or that this system can't tell.
	Delivered Delivery = iota
	// Moving means that the other end is sending, or is still taking them in.
	Moving
	// Stalled means that some have yet to arrive, and nothing has come back.
	Stalled
)

// DeliveryOn asks the system, which has to have heard nothing for some time to call a stream stalled. Any goroutine may call it.
func DeliveryOn(s Stream, silence time.Duration) Delivery {
	if d, ok := s.(interface{ Delivery(time.Duration) Delivery }); ok {
		return d.Delivery(silence)
	}
	return Delivered
}

// Room is a listener's room for clients.
type Room struct {
	// Left is how many more may connect now.
	Left int
	// TurnedAway counts the connections that have found none.
	TurnedAway int64
}

// Network dials in the name of one identity. It may carry datagrams too: see DialFlow.
type Network interface {
	// Dial connects to an address where a holder of the role must answer.
	Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (Stream, error)
}

// Listener accepts streams.
type Listener interface {
	// Serve calls handle, in a goroutine of its own, for each stream. It returns once the listener is closed.
	Serve(handle func(Stream)) error
	// OpenPorts takes the datagrams for the listener's address, and divides them among so many ports. It may fail with ErrNoDatagrams.
	// The caller closes the ports.
	OpenPorts(n int) ([]Port, error)
	// JudgeExpiry replaces this machine's clock as the judge of whether a certificate has expired. It comes before Serve.
	JudgeExpiry(expired func(notAfter time.Time) bool)
	// Vouch has the listener take applicants, and the certificates of online issuers that a Voucher accepts. It comes before Serve.
	Vouch(Voucher)
	// GiveWay has clients' handshakes admitted no faster than the machine's strain allows. It comes before Serve.
	GiveWay(strain func() Strain)
	// Handshakes counts them.
	Handshakes() Handshakes
	// ClientSlots is the number of clients that may be connected at once.
	ClientSlots() int
	// Room says how many more may connect.
	Room() Room
	// ReserveFiles keeps connections from taking the last so many of the files that the process may open.
	// It reports false if the limit is too low for that.
	ReserveFiles(files int) (enough bool)
	// SpareHandshakes is how many handshakes a second take only a small share of this machine's processors.
	SpareHandshakes() int
	Close() error
}
