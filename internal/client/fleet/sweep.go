package fleet

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const sweepTick = 100 * time.Millisecond

// sweep does one job for each of many objects, several at a time. It can be run once.
type sweep struct {
	rt host.Runtime
	// width is the most jobs at a time.
	width int
	// starters is how many goroutines start the jobs. 0 is one for each job that may be under way, as those that wait need.
	starters int
	// holdsContents means that the jobs hold contents of a size that is not known beforehand, and call holds with it.
	// The sweep then starts narrow, and widens as far as the largest so far allows.
	holdsContents bool
	// leastWidth is how many jobs such a sweep may do at a time, whatever they hold.
	leastWidth int
	// rate is the most jobs to start in a second. 0 is no limit.
	rate float64
	// idleTimeout is how long all the running jobs may go without an answer. 0 is for ever.
	idleTimeout time.Duration
	// onTick, if set, is called now and then, and at the end, by the goroutine that called run.
	onTick func(done int)

	mu      sync.Mutex
	workers int
	largest int
	taken   int
	due     time.Duration // This is the earliest start of the next job.
	places  int           // This counts the jobs that are running or about to. Invariant: running <= places <= the width.
	waiting []host.Signal // These goroutines wait for a place to come free.
	running int
	done    int
	heard   time.Duration // The running jobs have had no answer since this time.
}

// run does jobs 0 to n-1. After one returns an error no more start, and those under way finish.
// It returns that error, or why ctx or the idle time-out ended, or nil if all were done.
func (s *sweep) run(ctx context.Context, n int, job func(ctx context.Context, i int) error) error {
	return s.runPipelined(ctx, n, func(ctx context.Context, i int, done func(error)) { done(job(ctx, i)) })
}

// runPipelined is run for jobs that may return before they end. Each calls done exactly once, from any goroutine.
func (s *sweep) runPipelined(ctx context.Context, n int, job func(ctx context.Context, i int, done func(error))) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	starting, halt := context.WithCancelCause(ctx)
	defer halt(nil)
	workers, done := host.NewGroup(s.rt), s.rt.NewSignal()
	width, gap := s.width, time.Duration(0)
	if s.rate > 0 {
		// No more than a second's worth can pile up in an outage, and then finish at once.
		width, gap = int(min(float64(width), math.Ceil(s.rate))), time.Duration(min(float64(time.Second)/s.rate, 1<<56))
	}
	ended := func(err error) {
		if err != nil {
			halt(err)
		}
		s.count(-1)
		s.leave()
	}
	var work func()
	work = func() {
		for i := s.take(starting, n, width, gap); i < n; i = s.take(starting, n, width, gap) {
			job(ctx, i, ended)
			if change := s.resize(width); change < 0 {
				return
			} else if change > 0 {
				workers.Go(work)
			}
		}
	}
	if s.workers = min(width, n, cmp.Or(s.starters, width)); s.holdsContents {
		s.workers = min(s.workers, max(s.leastWidth, widthFor(proof.MaxContents)))
	}
	for range s.workers {
		workers.Go(work)
	}
	s.rt.Go(func() {
		workers.Wait()
		s.enter(1) // The only place is free once every job has ended.
		done.Notify()
	})
	for !done.Wait(context.WithoutCancel(ctx), sweepTick) {
		if s.idleTimeout > 0 && s.silence() > s.idleTimeout {
			abort(link.Timeoutf("no answer for %s", s.idleTimeout))
		}
		s.tick()
	}
	s.tick()
	return context.Cause(starting)
}

// take returns the next job once it may start, or n if there is none.
func (s *sweep) take(ctx context.Context, n, width int, gap time.Duration) int {
	s.enter(width)
	s.mu.Lock()
	i, now := s.taken, s.rt.Elapsed()
	start := max(s.due, now) // Time that was lost is not made up for.
	if s.taken++; i < n {
		s.due = start + gap
	}
	s.mu.Unlock()
	if i >= n || ctx.Err() != nil || start > now && !host.Sleep(ctx, s.rt, start-now) {
		s.leave()
		return n
	}
	s.count(1)
	return i
}

// enter takes one of so many places. It needs no context, since every job ends when the sweep's does.
func (s *sweep) enter(places int) {
	s.mu.Lock()
	for s.places >= places {
		free := s.rt.NewSignal()
		s.waiting = append(s.waiting, free)
		s.mu.Unlock()
		free.Wait(context.Background(), host.Forever)
		s.mu.Lock()
	}
	s.places++
	s.mu.Unlock()
}

func (s *sweep) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.places--; len(s.waiting) > 0 {
		s.waiting[0].Notify()
		s.waiting = s.waiting[1:]
	}
}

// holds notes the size of a job's contents.
func (s *sweep) holds(contents []byte) { s.holdsBytes(len(contents)) }

func (s *sweep) holdsBytes(size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.largest = max(s.largest, size)
}

func (s *sweep) largestHeld() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.largest
}

// resize tells a worker that has finished a job to start another worker (1), to stop (-1), or just to go on (0).
func (s *sweep) resize(width int) (change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.holdsContents {
		change = cmp.Compare(min(width, max(s.leastWidth, widthFor(s.largest))), s.workers)
	}
	s.workers += change
	return change
}

// widthFor is how many calls may be under way with contents of this size.
func widthFor(size int) int { return max(MaxBytes/max(size, MaxBytes/maxCalls), 1) }

// answered notes that a job has had an answer, and goes on.
func (s *sweep) answered() { s.count(0) }

func (s *sweep) tick() {
	s.mu.Lock()
	done := s.done
	s.mu.Unlock()
	if s.onTick != nil {
		s.onTick(done)
	}
}

// count notes that a job has started (1), has had an answer and goes on (0), or has ended (-1).
func (s *sweep) count(change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if change <= 0 || s.running == 0 {
		s.heard = s.rt.Elapsed()
	}
	s.running += change
	s.done += max(-change, 0)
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
