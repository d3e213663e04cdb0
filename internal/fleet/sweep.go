package fleet

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
)

const sweepTick = 100 * time.Millisecond

// Sweep does one job for each of many objects, several at a time. It can be run once.
type Sweep struct {
	Runtime host.Runtime
	// Width is the most jobs at a time.
	Width int
	// Rate is the most jobs to start in a second. 0 is no limit.
	Rate float64
	// Patience is how long all the running jobs may go without an answer. 0 is for ever.
	Patience time.Duration
	// Tick, if set, is called now and then, and at the end, by the task that called Run.
	Tick func(done int)

	mu      sync.Mutex
	taken   int
	due     time.Duration // the earliest start of the next job
	running int
	done    int
	heard   time.Duration // since when the running jobs have had no answer
}

// Run does jobs 0 to n-1. After one returns an error no more start, and those under way finish.
// It returns that error, or why ctx or its patience ended, or nil if all were done.
func (s *Sweep) Run(ctx context.Context, n int, job func(ctx context.Context, i int) error) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	starting, halt := context.WithCancelCause(ctx)
	defer halt(nil)
	workers, done := host.NewGroup(s.Runtime), s.Runtime.NewSignal()
	width, gap := s.Width, time.Duration(0)
	if s.Rate > 0 {
		// No more than a second's worth can pile up in an outage, and then finish at once.
		width, gap = int(min(float64(width), math.Ceil(s.Rate))), time.Duration(min(float64(time.Second)/s.Rate, 1<<56))
	}
	for range min(width, n) {
		workers.Go(func() {
			for i := s.take(starting, n, gap); i < n; i = s.take(starting, n, gap) {
				if err := job(ctx, i); err != nil {
					halt(err)
				}
				s.count(-1)
			}
		})
	}
	s.Runtime.Go(func() {
		workers.Wait()
		done.Notify()
	})
	for !done.Wait(context.WithoutCancel(ctx), sweepTick) {
		if s.Patience > 0 && s.silence() > s.Patience {
			abort(fmt.Errorf("no answer for %s", s.Patience))
		}
		s.tick()
	}
	s.tick()
	return context.Cause(starting)
}

// take returns the next job once it may start, or n if there is none.
func (s *Sweep) take(ctx context.Context, n int, gap time.Duration) int {
	s.mu.Lock()
	i, now := s.taken, s.Runtime.Elapsed()
	start := max(s.due, now) // time that was lost is not made up for
	s.taken, s.due = i+1, start+gap
	s.mu.Unlock()
	if i >= n || ctx.Err() != nil || start > now && !host.Sleep(ctx, s.Runtime, start-now) {
		return n
	}
	s.count(1)
	return i
}

// Answered notes that a job has had an answer, and goes on.
func (s *Sweep) Answered() { s.count(0) }

func (s *Sweep) tick() {
	s.mu.Lock()
	done := s.done
	s.mu.Unlock()
	if s.Tick != nil {
		s.Tick(done)
	}
}

// count notes that a job has started (1), has had an answer and goes on (0), or has ended (-1).
func (s *Sweep) count(change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if change <= 0 || s.running == 0 {
		s.heard = s.Runtime.Elapsed()
	}
	s.running += change
	s.done += max(-change, 0)
}

func (s *Sweep) silence() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running == 0 {
		return 0
	}
	return s.Runtime.Elapsed() - s.heard
}

// Distinct returns the objects without repeats, in their order.
func Distinct(objects []string) []string {
	seen, unique := make(map[string]bool, len(objects)), make([]string, 0, len(objects))
	for _, object := range objects {
		if !seen[object] {
			seen[object], unique = true, append(unique, object)
		}
	}
	return unique
}
