package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"sync/atomic"
	"time"
)

// Clients' handshakes wait in one line. The limiter bounds how many compute at once, and the pace in this file
// how many begin in a second. See journal/admitting-handshakes.md.

// Strain says how the clients that are already connected to a machine are faring.
type Strain int

// Each strain is worse than the one before.
const (
	Unstrained Strain = iota
	// Strained means that their calls are taking too long.
	Strained
	// Overloaded means that their requests come faster than the machine can read them.
	Overloaded
	// Unheard is Overloaded, and also means that their datagrams wait for so long that they take them for lost.
	Unheard
	// Slow means that they would be better off at another machine. So would those that wait, who get no sign of life.
	Slow
)

// Handshakes are a listener's counts. Full and Resumed have succeeded since it began.
type Handshakes struct{ Waiting, Full, Resumed int64 }

func (l *tlsListener) GiveWay(strain func() Strain) { l.strain = strain }

func (l *tlsListener) Handshakes() Handshakes {
	return Handshakes{l.line.length(), l.full.Load(), l.resumed.Load()}
}

// queue makes a client's handshake wait in the line. The cluster's own go ahead, or a storm of clients would keep
// nodes from reaching each other. The mark that says so is unproven, and earns nothing but that.
func (l *tlsListener) queue(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	c := hello.Conn.(*corked).Conn.(*handshakeConn)
	if isUrgent(hello) || c.turn.limiter != nil {
		return nil, nil // This keeps the listener's configuration.
	}
	accepted := c.Conn.(*socket)
	// A client that would be turned away after its handshake is spared that. One of the previous release doesn't say what it is.
	waits := slices.Contains(hello.SupportedProtos, waitingProtocol)
	unwelcome := func() bool {
		return waits && !slices.Contains(hello.SupportedProtos, applyingProtocol) && l.sockets.turnsClientsAway(l.log)
	}
	if unwelcome() {
		return nil, errTooManyClients
	}
	accepted.noteQueued()
	if slices.Contains(hello.SupportedProtos, probingProtocol) && l.strain() == Unheard && !l.standBy(accepted) {
		return nil, errStoppedWaiting
	}
	place := l.line.join(time.Now(), cap(l.limiter.slots))
	if waits {
		defer sendSigns(accepted, place.expectedWait, l.keepsClients)()
	}
	defer l.line.left.Add(1)
	admitted := c.turn.begin(l.limiter, func() bool {
		if accepted.hungUp() || unwelcome() {
			return false
		}
		time.Sleep(l.pace.next(time.Now(), l.strain(), cap(l.limiter.slots)))
		return true
	})
	if !admitted || accepted.hungUp() {
		return nil, errStoppedWaiting
	}
	return nil, nil
}

func (l *tlsListener) keepsClients() bool { return l.strain() != Slow }

var (
	errTooManyClients = errors.New("too many clients")
	errStoppedWaiting = errors.New("the client has stopped waiting, or the node has filled up")
)

// A client whose datagrams get no answer dials, in case UDP has stopped passing. If the node is only late in reading them, a whole fleet
// does so, and its handshakes take the time in which to answer it. So those dials stand by, and most end when their pong comes.
// See journal/starved-fleets.md.

// probingProtocol is offered by such a dial. No listener picks it.
const probingProtocol = "ledgerlock-probes"

// One of them goes on in each standByGap, since UDP may really have stopped for it.
const standByGap = 200 * time.Millisecond

type probingKey struct{}

// BesideProbes returns a context for a dial that is needless once one of the client's datagrams has been answered.
func BesideProbes(ctx context.Context) context.Context {
	return context.WithValue(ctx, probingKey{}, true)
}

// standBy waits for such a dial's turn, or until the node has caught up. It reports whether the client still waits.
func (l *tlsListener) standBy(accepted *socket) bool {
	defer sendSigns(accepted, func(time.Time) time.Duration { return 0 }, l.keepsClients)()
	select {
	case l.standing <- struct{}{}:
		defer func() { <-l.standing }()
	case <-time.After(MaxDial): // The handshake's deadline has passed.
		return false
	}
	if !accepted.hungUp() && l.strain() == Unheard {
		time.Sleep(standByGap)
	}
	return !accepted.hungUp()
}

// line counts the handshakes that have ever joined the queue, and left it.
type line struct{ joined, left atomic.Int64 }

func (l *line) length() int64 {
	left := l.left.Load()
	return l.joined.Load() - left
}

// place is a handshake's place in the line.
type place struct {
	line *line
	// So many had joined before it, and so many had left, at that time.
	before, gone int64
	since        time.Time
	slots        int
}

func (l *line) join(now time.Time, slots int) place {
	gone := l.left.Load()
	return place{line: l, before: l.joined.Add(1) - 1, gone: gone, since: now, slots: slots}
}

// expectedWait goes by the speed of the line since the handshake joined it, or at first by the rate at which a crowd begins.
func (p place) expectedWait(now time.Time) time.Duration {
	left, each := p.line.left.Load(), time.Second/time.Duration(firstRate*p.slots)
	if waited := now.Sub(p.since); waited >= signGap(0) && left > p.gone {
		each = waited / time.Duration(left-p.gone)
	}
	return time.Duration(max(p.before-left, 0)) * each
}

// These rates are handshakes a second, for each of the limiter's slots.
const (
	// A crowd begins at firstRate. No slot can keep up with maxRate.
	firstRate, maxRate = 1000.0, 4000.0
	// The calls may be slow for another reason, so a strained machine still gives handshakes about an eighth of each slot.
	strainedRate = 250.0
	// On an overloaded machine they take a few percent.
	overloadedRate = 75.0
)

const (
	// The rate changes once in each paceStep, by one of these factors.
	paceStep       = 20 * time.Millisecond
	faster, slower = 1.1, 0.8
	// After a lull, each slot may begin paceBurst handshakes at once. So only a crowd ever waits.
	paceBurst = 32
	// A crowd has passed if no handshake has come for this long.
	paceLull = time.Second
)

// pace is a token bucket whose rate rises while the machine shows no strain, and falls while it does.
type pace struct {
	rate, tokens        float64
	filledAt, steppedAt time.Time
}

// next returns how long a handshake must wait.
func (p *pace) next(now time.Time, strain Strain, slots int) time.Duration {
	idle := now.Sub(p.filledAt)
	if idle > paceLull {
		p.rate = firstRate
	}
	if now.Sub(p.steppedAt) >= paceStep {
		switch p.steppedAt = now; strain {
		case Unstrained:
			if p.tokens < 1 { // Otherwise the present rate has not been tried.
				p.rate = min(p.rate*faster, maxRate)
			}
		case Strained, Slow:
			p.rate = max(p.rate*slower, strainedRate)
		case Overloaded, Unheard:
			p.rate = max(p.rate*slower, overloadedRate)
		}
	}
	perSecond := p.rate * float64(slots)
	p.tokens, p.filledAt = min(p.tokens+idle.Seconds()*perSecond, float64(paceBurst*slots))-1, now
	return time.Duration(max(-p.tokens, 0) / perSecond * float64(time.Second))
}
