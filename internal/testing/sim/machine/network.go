package machine

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Cut stops everything that one machine sends to another until heal is called. As with TCP,
// what was sent meanwhile arrives then.
func (w *World) Cut(from, to *Machine) (heal func()) {
	link := [2]*Machine{from, to}
	w.cuts[link]++
	return func() {
		w.cuts[link]--
		for _, pipe := range w.Pipes() {
			pipe.advance()
		}
	}
}

func (w *World) isCut(from, to *Machine) bool { return w.cuts[[2]*Machine{from, to}] > 0 }

// SetRoundTrip delays the bytes between the machines of two sites, by half of a round trip each way.
func (w *World) SetRoundTrip(a, b string, trip time.Duration) {
	w.roundTrips[[2]string{a, b}], w.roundTrips[[2]string{b, a}] = trip, trip
}

func (w *World) roundTrip(a, b *Machine) time.Duration {
	return w.roundTrips[[2]string{a.Site, b.Site}]
}

// Pipes returns both directions of every connection that has an open end.
func (w *World) Pipes() []*Pipe {
	w.pipes = slices.DeleteFunc(w.pipes, func(p *Pipe) bool { return p.closed && p.Back.closed })
	return slices.Clone(w.pipes)
}

type listener struct {
	process    *Process
	address    string
	pending    []transport.Stream
	clients    []*Pipe // These lead to the clients that it has taken, if it has a limit. Some may be closed.
	turnedAway int64
	closed     bool
	waiter     *task
	expired    func(notAfter time.Time) bool // nil if it checks none
	vouch      transport.Voucher
	ports      []*port
}

// Listen takes an address. If several processes have it, as a clone and its original do, a dial reaches any one.
func (p *Process) Listen(address string) transport.Listener {
	l := &listener{process: p, address: address}
	if !p.dead {
		p.world.listeners = append(p.world.listeners, l)
	}
	return l
}

func (l *listener) Serve(handle func(transport.Stream)) error {
	for !l.closed {
		for _, s := range l.pending {
			l.process.Go(func() {
				end := s.Peer().Expires
				switch expired := l.expired != nil && !end.IsZero() && l.expired(end); {
				case expired && s.Peer().Online != nil: // This stands in for TLS's alert, after which such a client renews.
					transport.Vouched(l.process.Context(), l.process, s, func(pki.Identity) (_, _ error) { return errors.New("it has expired"), nil })
				case expired:
					_ = s.Close()
				case transport.Vouched(l.process.Context(), l.process, s, l.vouch):
					handle(s)
				}
			})
		}
		l.pending = nil
		l.process.world.block(context.Background(), &l.waiter, host.Forever)
	}
	return nil
}

func (l *listener) JudgeExpiry(expired func(notAfter time.Time) bool) { l.expired = expired }

func (l *listener) Vouch(vouch transport.Voucher) { l.vouch = vouch }

// ClientSlots is by default what a real machine has with a low limit on open files. That default is not enforced.
func (l *listener) ClientSlots() int { return cmp.Or(l.process.Machine.ClientSlots, 1024) }

func (l *listener) Room() transport.Room {
	l.clients = slices.DeleteFunc(l.clients, func(p *Pipe) bool { return p.closed })
	return transport.Room{Left: l.ClientSlots() - l.process.Machine.TakenSlots - len(l.clients), TurnedAway: l.turnedAway}
}

func (l *listener) SpareHandshakes() int { return cmp.Or(l.process.Machine.SpareHandshakes, 20) }

// ReserveFiles implements transport.Listener. Simulated files have no limit.
func (l *listener) ReserveFiles(int) bool { return true }

// GiveWay implements transport.Listener. Simulated handshakes cost nothing.
func (l *listener) GiveWay(func() transport.Strain) {}

// Handshakes implements transport.Listener. It counts only a crowd that is simulated by its delay, as one for each millisecond.
func (l *listener) Handshakes() transport.Handshakes {
	return transport.Handshakes{Waiting: l.process.Machine.HandshakeQueue.Milliseconds()}
}

func (l *listener) Close() error {
	w := l.process.world
	w.listeners = slices.DeleteFunc(w.listeners, func(other *listener) bool { return other == l })
	l.closed = true
	w.wake(l.waiter)
	return nil
}

// Dial implements transport.Network. It takes a round trip, and both directions must be open.
func (p *Process) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	return p.dialAs(ctx, p.Identity, address, role, timeout)
}

// Showing returns the process's network for a client whose certificate may be renewed.
func (p *Process) Showing(c *pki.Credentials) transport.Network {
	return disguise{p, func() pki.Identity { return c.Current().Identity }}
}

// Applicant returns the process's network for a key that asks for a certificate.
func (p *Process) Applicant(key crypto.Signer) transport.Network {
	return disguise{p, func() pki.Identity { return pki.Identity{Role: pki.Applicant, ApplicantKey: key.Public()} }}
}

type disguise struct {
	process  *Process
	identity func() pki.Identity
}

func (d disguise) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	return d.process.dialAs(ctx, d.identity(), address, role, timeout)
}

// DialFlow is for transport.DialFlow.
func (d disguise) DialFlow(ctx context.Context, address string) (transport.Flow, error) {
	return d.process.DialFlow(ctx, address)
}

func (p *Process) dialAs(ctx context.Context, who pki.Identity, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	w := p.world
	end := w.now + p.Machine.truly(timeout)
	p.Machine.Dials++
	// A handshake that gets no answer is sent again after a second.
	for delay := p.Machine.DialTime + w.around(2*w.Latency); ; delay = time.Second {
		if ctx.Err() == nil {
			w.wait(ctx, max(0, min(delay, end-w.now)))
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if w.now >= end {
			return nil, fmt.Errorf("dial %s: %w", address, os.ErrDeadlineExceeded)
		}
		holders := slices.DeleteFunc(slices.Clone(w.listeners), func(l *listener) bool { return l.address != address })
		if len(holders) == 0 {
			return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
		}
		l := holders[w.Rand.IntN(len(holders))]
		if peer := l.process; peer.paused > 0 || w.isCut(p.Machine, peer.Machine) || w.isCut(peer.Machine, p.Machine) || w.dropsDial(p.Machine, peer.Machine) {
			continue
		}
		if !p.passBottleneck(ctx, l, end) || p.Identity.Role == pki.Client && !p.waitInQueue(ctx, l) {
			continue
		}
		if peer := l.process.Identity; peer.Role != role {
			return nil, fmt.Errorf("%w at %s: it is %s, whose role is not %s", transport.ErrCertificate, address, peer, role)
		}
		takesSlot := who.Role == pki.Client && l.process.Machine.ClientSlots != 0
		if takesSlot && l.Room().Left <= 0 {
			l.turnedAway++
			return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNRESET)
		}
		out := w.connect(p, l.process)
		if takesSlot {
			l.clients = append(l.clients, out.Back)
		}
		out.sender, out.Back.sender = who, l.process.Identity
		l.pending = append(l.pending, stream{out.Back})
		w.wake(l.waiter)
		return stream{out}, nil
	}
}

// waitInQueue reports whether a client's turn has come. It is false if the signs of life have stopped first.
func (p *Process) waitInQueue(ctx context.Context, l *listener) bool {
	const signEvery = 300 * time.Millisecond
	w, node := p.world, l.process
	for turn := w.now + node.Machine.HandshakeQueue; w.now < turn; {
		transport.ReportQueued(ctx, 2*signEvery)
		if w.wait(ctx, min(turn-w.now, signEvery)); ctx.Err() != nil || l.closed || node.dead || node.paused > 0 || w.isCut(node.Machine, p.Machine) {
			return false
		}
	}
	return true
}
