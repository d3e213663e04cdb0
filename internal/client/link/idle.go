package link

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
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

// stayInTouch gets an idle client a new main connection soon after it has lost one, so that it goes on hearing of changes.
// One that uses datagrams checks in by those instead (ticket.go).
func (p *Pool) stayInTouch() {
	if p.closed || p.absence != nil || p.usesDatagrams() {
		return
	}
	back, pause := p.rt.NewSignal(), p.redialPause()
	p.absence = back
	p.rt.Go(func() {
		for !back.Wait(context.Background(), host.Jitter(pause)) {
			pause = p.redial()
		}
	})
}

// redial tries once, unless a call is trying, and returns the pause before the next try.
func (p *Pool) redial() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.redials++; p.lacksMain() && len(p.waiting) == 0 {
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
			p.unlocked(func() { p.reviewCertificate(c, false) })
		}
		silent := func() bool { return p.rt.Elapsed()-c.heardAt() >= outOfTouch/2 }
		if p.redials = 0; silent() && p.staysWith(c, host.Jitter(outOfTouch)-outOfTouch/2) && silent() {
			p.ping()
		}
	}
}

// staysWith waits, and reports whether a connection, which may be nil, is then still the main one.
func (p *Pool) staysWith(c *conn, d time.Duration) bool {
	step := d
	if p.renewer != nil {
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
