package link

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A client that has no call to make still needs a live connection, or it would not hear of new nodes before the old ones are gone.
// TCP's keep-alives end a dead one soon, and cost the node little (transport/keepalive.go). A rare ping finds one behind a proxy.

// Each of these waits lasts between half of its time and all of it.
const (
	// A client pings a node from which it has heard nothing for outOfTouch.
	outOfTouch = 10 * time.Minute
	// It dials this long after it has lost its connection. The time doubles, up to outOfTouch, until a connection lasts.
	firstRedial = 10 * time.Second
)

// ErrOutOfTurn is the trouble of a client that has lost its ticket, and waits for its turn to get another.
var ErrOutOfTurn = errors.New("the client's datagrams no longer serve, and it waits for its turn to connect")

// redialing spreads out the dials that nobody waits for, once datagrams have stopped serving. An emergency rotation does that to a whole fleet,
// whose handshakes would fill the network for good. Only a caller's own call dials at once. See journal/handshakes-after-an-emergency.md.
type redialing struct {
	spread time.Duration // A node has stated this since datagrams last stopped serving.
	turnAt time.Duration
}

func (r *redialing) hear(reply *pb.Reply) {
	if reply.Hello != nil || reply.Leased != nil {
		r.spread = min(time.Duration(reply.RedialWithinMs)*time.Millisecond, outOfTouch)
	}
}

// takeTurn draws the client's turn, and returns the time until then.
func (r *redialing) takeTurn(now time.Duration) (wait time.Duration) {
	if r.spread > 0 {
		wait = time.Duration(host.Random() % uint64(r.spread))
	}
	r.spread, r.turnAt = 0, now+wait
	return wait
}

// untilTurn is 0 unless the client waits for that.
func (p *Pool) untilTurn() time.Duration {
	if p.absence == nil {
		return 0
	}
	return max(p.redialing.turnAt-p.rt.Elapsed(), 0)
}

func unhurried(w *Call) { w.unhurried = true }

// stayInTouch gets an idle client a new main connection soon after it has lost one, so that it goes on hearing of changes.
// One that uses datagrams checks in by those instead (ticket.go).
func (p *Pool) stayInTouch() {
	if p.closed || p.absence != nil || p.usesDatagrams() {
		return
	}
	back, pause := p.rt.NewSignal(), host.Jitter(p.redialPause())+p.redialing.takeTurn(p.rt.Elapsed())
	p.absence = back
	p.rt.Go(func() {
		for !back.Wait(context.Background(), pause) {
			pause = host.Jitter(p.redial())
		}
	})
}

// redial tries once, unless a call is trying, and returns the pause before the next try.
func (p *Pool) redial() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.redials++
	if p.lacksMain() && len(p.waiting) == 0 {
		p.ping()
	}
	return p.redialPause()
}

func (p *Pool) redialPause() time.Duration { return min(firstRedial<<min(p.redials, 6), outOfTouch) }

// inTouch ends the goroutine of stayInTouch.
func (p *Pool) inTouch() {
	if p.absence != nil {
		p.absence.Notify()
		p.absence = nil
		p.lease.wakeAll()
	}
}

// testIdle pings a main connection that stays silent, until the pool is closed. It returns at once if another goroutine does so.
func (p *Pool) testIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closing != nil {
		return
	}
	p.closing = p.rt.NewSignal()
	for !p.closed {
		c := p.main
		if !p.staysWith(c, outOfTouch/2) {
			continue
		}
		if c.greeted {
			p.unlocked(func() { c.reviewCertificate(false) })
		}
		silent := func() bool { return p.rt.Elapsed()-c.heardAt() >= outOfTouch/2 }
		p.redials = 0
		if silent() && p.staysWith(c, host.Jitter(outOfTouch)-outOfTouch/2) && silent() {
			p.ping()
		}
	}
}

// staysWith waits, and reports whether a connection, which may be nil, is then still the main one.
func (p *Pool) staysWith(c *conn, d time.Duration) bool {
	step := d
	if p.Renewer != nil {
		step = rereadProfile
	}
	for ; d > 0 && !p.closed; d -= step {
		p.unlocked(func() { p.closing.Wait(context.Background(), min(d, step)) })
		if main := p.main; main != nil {
			p.unlocked(func() { p.followProfile(main.shown) })
		}
	}
	return c != nil && c == p.main
}

// ping makes a call for as long as one dial may take. Like any other, that replaces a connection which is dead or missing.
func (p *Pool) ping() {
	limit := p.timing.dial(p.search.dials)
	p.unlocked(func() { _ = p.Connect(context.Background(), limit) })
}

// letGo closes the main connection, which has done nothing wrong. The next search starts at the client's home.
func (p *Pool) letGo(why error) {
	p.drop(p.main, why)
	p.inTouch()
	p.search.home, p.search.triedHome, p.search.avoid = "", false, ""
}

var errGoneCold = errors.New("the client has let go of its sockets")

// GoCold makes the pool that of a client which has been idle for several rotations, and whose sockets are gone. It is for benchmarks.
func (p *Pool) GoCold() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cluster.Keys.Forget()
	p.tries.activeAt = 0
	if p.main != nil {
		p.letGo(errGoneCold)
	}
	if g := p.grams; g != nil && len(g.pending) == 0 {
		g.closeFlows()
	}
}
