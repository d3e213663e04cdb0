package wire

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/host"
)

// line keeps a crowd of clients out of Go's run queue, which has no priorities. With thousands of their reads and writes
// in it, every step of Raft would wait for them all. So they wait here, and enter a batch at a time.
// A task counts only until it runs, so one that then waits for its peer holds up no other.
type line struct {
	long atomic.Bool // waiting is not empty

	mu      sync.Mutex
	ready   int           // tasks that have been let in, and have yet to run. It is 0 only if none waits.
	waiting []host.Signal // oldest first
}

// batch is a few milliseconds of work.
const batch = 128

// yield lets the tasks that are ready run first.
func (l *line) yield() {
	l.mu.Lock()
	if l.ready < batch && len(l.waiting) == 0 {
		l.ready++
		l.mu.Unlock()
		runtime.Gosched()
	} else {
		turn := host.Real.NewSignal() // only a real listener has a line
		l.waiting = append(l.waiting, turn)
		l.long.Store(true)
		l.mu.Unlock()
		turn.Wait(context.Background(), host.Forever)
	}
	l.leave()
}

// leave lets the next batch in only after the last of this one. The run queue is then empty for a moment,
// which is when Go looks for peers' messages.
func (l *line) leave() {
	l.mu.Lock()
	var next []host.Signal
	if l.ready--; l.ready == 0 && len(l.waiting) > 0 {
		l.ready = min(batch, len(l.waiting))
		next, l.waiting = l.waiting[:l.ready], l.waiting[l.ready:]
		l.long.Store(len(l.waiting) > 0)
	}
	l.mu.Unlock()
	for _, turn := range next {
		turn.Notify()
	}
}

// yield is for a task that is about to write to a stream.
func yield(stream Stream) {
	if s, ok := stream.(*tlsStream); ok && s.raw.line != nil {
		s.raw.line.yield()
	} else {
		runtime.Gosched()
	}
}
