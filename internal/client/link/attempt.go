package link

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

const (
	// maxSlowdown is how often the time between dials may double while handshakes wait.
	maxSlowdown = 3
	// After more than this many dials that reached nothing, a crowd is probably coming back at once.
	// A slow handshake then means a queue, which every node has, rather than a node that hangs.
	outage = 3
)

// attempt is one dial of a search. Until it has reached a machine it costs the cluster nothing, so such dials are
// started often, and a healed partition is soon found. After that it is a handshake in some node's queue:
// giving it up would waste that work, and more dials would only lengthen the queue.
type attempt struct {
	round   int // the search's count of dials when it started
	reachBy time.Duration
	reached bool
	alone   time.Duration // no dial starts beside it until then
	cancel  context.CancelFunc
}

type reachedKey struct{}

// Reporting returns a dialer that tells a pool when a dial has reached a machine. A nil dial is TCP.
func Reporting(dial transport.DialFunc) transport.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		raw, err := dial.Dial(ctx, address)
		if err == nil && !Reached(ctx) {
			_ = raw.Close()
			return nil, context.Canceled
		}
		return raw, err
	}
}

// Reached tells the pool that is dialing with ctx that the handshake is about to start, and reports whether it should.
func Reached(ctx context.Context) bool {
	reached, ok := ctx.Value(reachedKey{}).(func() bool)
	return !ok || reached()
}

// startDial dials after a delay, unless another dial reaches a machine first.
func (p *Pool) startDial(address string, delay time.Duration) {
	s := &p.search
	ctx, cancel := context.WithCancel(context.Background())
	start := p.rt.Elapsed() + delay
	a := &attempt{round: s.dials, reachBy: start + max(p.timing.reach(s.dials, s.inOutage()), 2*s.refusalTook), cancel: cancel}
	s.attempts = append(s.attempts, a)
	timeout := p.timing.dial(s.dials)
	p.rt.Go(func() {
		if delay > 0 && !host.Sleep(ctx, p.rt, delay) {
			return
		}
		ctx := context.WithValue(ctx, reachedKey{}, func() bool { return p.reached(a) })
		c, err := p.dial(transport.OnAnswer(ctx, func() { p.answered(a) }), address, timeout, new(pb.Hello))
		p.mu.Lock()
		defer p.mu.Unlock()
		wanted := slices.Contains(s.attempts, a)
		s.abandon(func(other *attempt) bool { return other == a })
		switch {
		case err == nil && wanted:
			c.greetBy = a.alone
			p.install(c)
			p.rt.Go(func() { p.read(c) }) // on a new stack: the handshake has grown this one
		case err == nil:
			c.wire.Close()
		case wanted:
			if took := p.rt.Elapsed() - start; !a.reached && took < timeout {
				s.refusalTook = took
			}
			_ = p.dialFailed(address, (a.reached || a.round == s.dials) && s.handshakes() == 0, err)
		}
	})
}

// reached lets one round's dials go on to their handshakes, however many rounds a healed network lets through at once.
// After an outage it lets only one.
func (p *Pool) reached(a *attempt) (wanted bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := &p.search
	if !slices.Contains(s.attempts, a) {
		return false
	}
	slowdown := s.handshakes()
	if s.dials > outage+slowdown {
		slowdown += 2
	}
	s.nextDial = p.rt.Elapsed() + p.timing.stagger(s.dials)<<min(slowdown, maxSlowdown)
	a.reached = true
	alone := s.inOutage()
	s.abandon(func(other *attempt) bool { return !other.reached && (alone || other.round != a.round) })
	s.reachedIn = s.dials
	return true
}

// answered gives a node that is alive time to work through its queue.
func (p *Pool) answered(a *attempt) {
	p.mu.Lock()
	defer p.mu.Unlock()
	a.alone = p.rt.Elapsed() + p.timing.queue()
}

// dialDue is when the next dial may start. A node's sign of life puts that off only while its greeting may still come.
func (p *Pool) dialDue() time.Duration {
	due := p.search.nextDial
	for _, a := range p.search.attempts {
		due = max(due, a.alone)
	}
	if p.main != nil && !p.main.greeted {
		due = max(due, p.main.greetBy)
	}
	return due
}

// thinPatientDials makes room for another patient round, so that longer time-outs leave no more dials open.
// The oldest round stays, for a link that needs all of its time, and so does the newest.
func (s *search) thinPatientDials() {
	waits := func(a *attempt) bool { return patient(a.round) && !a.reached }
	if oldest := slices.IndexFunc(s.attempts, waits); oldest >= 0 {
		first := s.attempts[oldest].round
		s.abandon(func(a *attempt) bool { return waits(a) && a.round != first && a.round < s.dials-patientEvery })
	}
}

func (s *search) inOutage() bool { return s.dials-s.reachedIn > outage }

func (s *search) handshakes() (n int) {
	for _, a := range s.attempts {
		if a.reached {
			n++
		}
	}
	return n
}

func (s *search) abandon(which func(*attempt) bool) {
	s.attempts = slices.DeleteFunc(s.attempts, func(a *attempt) bool {
		if !which(a) {
			return false
		}
		a.cancel()
		return true
	})
}
