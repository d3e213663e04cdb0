package ledgerlock

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
)

const sweepTick = 100 * time.Millisecond

// sweep does one job for each of many objects, several at a time.
type sweep struct {
	rt       host.Runtime
	width    int           // the most jobs at a time
	gap      time.Duration // between the starts of two jobs
	patience time.Duration // for an answer to any job; 0 is for ever
	tick     func()        // called now and then, and at the end, by the task that called run

	mu      sync.Mutex
	taken   int
	due     time.Duration // the earliest start of the next job
	running int
	heard   time.Duration // since when the running jobs have had no answer
}

// run does jobs 0 to n-1. After one returns an error no more start, and those under way finish.
// It returns that error, or why ctx or its patience ended, or nil if all were done.
func (s *sweep) run(ctx context.Context, n int, job func(ctx context.Context, i int) error) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	starting, halt := context.WithCancelCause(ctx)
	defer halt(nil)
	workers, done := host.NewGroup(s.rt), s.rt.NewSignal()
	for range min(s.width, n) {
		workers.Go(func() {
			for i := s.take(starting, n); i < n; i = s.take(starting, n) {
				if err := job(ctx, i); err != nil {
					halt(err)
				}
				s.count(-1)
			}
		})
	}
	s.rt.Go(func() {
		workers.Wait()
		done.Notify()
	})
	for !done.Wait(context.WithoutCancel(ctx), sweepTick) {
		if s.patience > 0 && s.silence() > s.patience {
			abort(fmt.Errorf("no answer for %s", s.patience))
		}
		s.tick()
	}
	s.tick()
	return context.Cause(starting)
}

// take returns the next job once it may start, or n if there is none.
func (s *sweep) take(ctx context.Context, n int) int {
	s.mu.Lock()
	i, now := s.taken, s.rt.Elapsed()
	start := max(s.due, now) // time that was lost is not made up for
	s.taken, s.due = i+1, start+s.gap
	s.mu.Unlock()
	if i >= n || ctx.Err() != nil || start > now && !host.Sleep(ctx, s.rt, start-now) {
		return n
	}
	s.count(1)
	return i
}

// count notes that a job has started (1), has had an answer and goes on (0), or has ended (-1).
func (s *sweep) count(change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if change <= 0 || s.running == 0 {
		s.heard = s.rt.Elapsed()
	}
	s.running += change
}

func (s *sweep) silence() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running == 0 {
		return 0
	}
	return s.rt.Elapsed() - s.heard
}

// distinct returns the objects without repeats, in their order.
func distinct(objects []string) []string {
	seen, unique := make(map[string]bool, len(objects)), make([]string, 0, len(objects))
	for _, object := range objects {
		if !seen[object] {
			seen[object], unique = true, append(unique, object)
		}
	}
	return unique
}
