package host

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Group starts goroutines, and lets one goroutine wait for them all.
type Group struct {
	rt      Runtime
	running atomic.Int64
	idle    Signal
}

// NewGroup returns an empty group.
func NewGroup(rt Runtime) *Group { return &Group{rt: rt, idle: rt.NewSignal()} }

// Go starts a goroutine in the group.
func (g *Group) Go(fn func()) {
	g.running.Add(1)
	g.rt.Go(func() {
		fn()
		if g.running.Add(-1) == 0 {
			g.idle.Notify()
		}
	})
}

// Wait returns once no goroutine of the group runs.
func (g *Group) Wait() {
	for g.running.Load() > 0 {
		g.idle.Wait(context.Background(), Forever)
	}
}

// Each does the jobs 0 to n-1, up to width at a time, and waits for them.
func Each(rt Runtime, width, n int, job func(i int)) {
	var taken atomic.Int64
	work := func() {
		for i := int(taken.Add(1)) - 1; i < n; i = int(taken.Add(1)) - 1 {
			job(i)
		}
	}
	helpers := NewGroup(rt)
	for range min(width, n) - 1 {
		helpers.Go(work)
	}
	work()
	helpers.Wait()
}

// Mailbox carries values from many goroutines to one, which takes all that are waiting at once.
// Its senders bound it.
type Mailbox[T any] struct {
	Signal
	mu             sync.Mutex
	waiting, taken []T
}

// NewMailbox returns an empty mailbox.
func NewMailbox[T any](rt Runtime) *Mailbox[T] { return &Mailbox[T]{Signal: rt.NewSignal()} }

// Put adds values, and notifies the receiver.
func (m *Mailbox[T]) Put(values ...T) {
	m.mu.Lock()
	first := len(m.waiting) == 0 && len(values) > 0
	m.waiting = append(m.waiting, values...)
	m.mu.Unlock()
	if first {
		m.Notify()
	}
}

// Take returns what is waiting, perhaps nothing. The result is valid until the next call.
func (m *Mailbox[T]) Take() []T {
	clear(m.taken)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiting, m.taken = m.taken[:0], m.waiting
	return m.taken
}

// A client with a Crowd of calls under way makes one write in each Gather, to each connection. A far busier one does so to its disk too.
// A system call costs more than all the rest of a request, at both ends. A quieter client never waits.
const (
	Crowd  = 16
	Gather = time.Millisecond
)
