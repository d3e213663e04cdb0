package transport

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// gate gives clients' handshakes the processor time that established connections leave.
// A handshake holds a slot while it computes, and none while it waits for its peer.
type gate struct {
	slots chan struct{}
	// door is held by the one new handshake that may ask for a slot. So those that have begun go first:
	// they hold the most memory, and their clients take a long silence for a dead node.
	door chan struct{}
	busy func() bool
}

// A handshake gives way to other work for up to maxYield before each step, and not at all once it has waited
// for maxPolite. So a node that stays busy lets a crowd in that much later, but no more slowly.
const (
	maxYield  = 5 * time.Millisecond
	maxPolite = time.Second
)

func newGate() *gate {
	return &gate{slots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), door: make(chan struct{}, 1), busy: tasksQueue}
}

// tasksQueue reports whether more tasks wait for a processor than there are processors.
func tasksQueue() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() > samples[1].Value.Uint64()
}

// pass is one handshake's way through a gate.
type pass struct {
	gate    *gate
	arrived time.Time
}

// queues reports whether a new handshake would have to wait for others.
func (g *gate) queues() bool { return len(g.door) > 0 }

// enter takes a slot for a new handshake.
func (g *gate) enter() *pass {
	p := &pass{g, time.Now()}
	g.door <- struct{}{}
	defer func() { <-g.door }()
	p.resume()
	return p
}

// resume takes a slot again.
func (p *pass) resume() {
	p.gate.slots <- struct{}{}
	for start := time.Now(); time.Since(start) < maxYield && time.Since(p.arrived) < maxPolite && p.gate.busy(); {
		time.Sleep(maxYield / 10)
	}
}

// pause gives the slot back.
func (p *pass) pause() { <-p.gate.slots }
