package host

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

// Pace is a node's one rule for gathering work. Every stage of the commit path starts at most one batch in a round.
//
// A batch has a fixed cost, in wake-ups, system calls and syncs, that is far above the cost of one more request in it.
// A node that started a batch whenever it could would spend all of its processors on those, at any load. So the round
// grows with the load. It is zero on a quiet node, and a stage that has been idle for a round never waits.
type Pace struct {
	rt    Runtime
	step  int // Each so many requests a second add a millisecond.
	round atomic.Int64

	mu       sync.Mutex
	since    time.Duration // This is when the current measurement began.
	requests float64
}

const (
	// DefaultPaceStep suits a server. journal/pacing.md has the measurements behind it and maxRound.
	DefaultPaceStep = 9000
	maxRound        = 5 * time.Millisecond
	// The first steps add nothing, since a node with so little to do has processor time to spare.
	freeSteps = 2
	// A read costs only its leader, and writes nothing.
	readsPerRequest = 8
	paceWindow      = 50 * time.Millisecond
)

// NewPace returns a pace whose round grows by a millisecond for each step of requests a second. A step of 0 means the default.
func NewPace(rt Runtime, step int) *Pace {
	return &Pace{rt: rt, step: cmp.Or(step, DefaultPaceStep)}
}

// Count notes logged requests that the node has applied, as a leader or a follower, and reads that it has answered.
func (p *Pace) Count(requests, reads int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.requests += float64(requests) + float64(reads)/readsPerRequest
	if now := p.rt.Elapsed(); now-p.since >= paceWindow {
		// Go's timers fire up to a millisecond late, so a shorter round would not be kept.
		steps := max(int(p.requests/(now-p.since).Seconds())/p.step-freeSteps, 0)
		p.round.Store(int64(min(time.Duration(steps)*time.Millisecond, maxRound)))
		p.since, p.requests = now, 0
	}
}

// Round is the least time from the start of one batch of a stage to the start of its next.
func (p *Pace) Round() time.Duration { return time.Duration(p.round.Load()) }
