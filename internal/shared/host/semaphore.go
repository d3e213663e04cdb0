package host

import (
	"context"
	"slices"
	"sync"
)

// Semaphore lets a number of goroutines in at a time, in the order in which they came.
type Semaphore struct {
	rt    Runtime
	width int

	mu sync.Mutex
	// line has one signal for each goroutine. Those within the width are in.
	line []Signal
}

// NewSemaphore returns one that nobody holds.
func NewSemaphore(rt Runtime, width int) *Semaphore { return &Semaphore{rt: rt, width: width} }

// Enter returns once it is the caller's turn, or the context has ended. The caller must leave in either case.
func (s *Semaphore) Enter(ctx context.Context) (leave func()) {
	turn := s.rt.NewSignal()
	s.mu.Lock()
	s.line = append(s.line, turn)
	waits := len(s.line) > s.width
	if s.mu.Unlock(); waits {
		turn.Wait(ctx, Forever)
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		i := slices.Index(s.line, turn)
		if s.line = slices.Delete(s.line, i, i+1); i < s.width && len(s.line) >= s.width {
			s.line[s.width-1].Notify()
		}
	}
}
