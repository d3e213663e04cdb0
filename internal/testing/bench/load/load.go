// Package load offers calls on a schedule and measures them. It knows nothing about what is
// called, so that Ledgerlock and the systems it is compared with get the very same load.
//
// The loop is open: a call's latency runs from the time it was due, however late it starts.
// Calls that wait take no memory, because the schedule is drawn only as fast as it is worked off.
package load

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	crand "crypto/rand"
	"iter"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// Warmup is the usual time of unmeasured load.
	Warmup = time.Second
	// maxLag is how late a call may start. A later one is counted as not started.
	maxLag = 3 * time.Second
	// tick is the shortest sleep of a busy schedule, since waking for each call would cost more than the call.
	// The calls that fall due meanwhile start together, and their wait counts as latency.
	tick = 500 * time.Microsecond
	// laneWidth is how many calls in flight one scheduling goroutine looks after.
	laneWidth = 4096
)

// Window is the measured part of a run.
type Window struct {
	From     time.Time
	Duration time.Duration
	Warmup   time.Duration // of unmeasured load, before From
	Interval time.Duration // the step of the time series
}

// Until is when the last call may be due.
func (w Window) Until() time.Time { return w.From.Add(w.Duration) }

// Job is one call to make.
type Job struct {
	Object int // no other job of the stream has it
	Due    time.Time
	*Scratch
}

// Scratch belongs to one goroutine.
type Scratch struct {
	random cipher.Stream
	buffer []byte
}

// NewScratch seeds a Scratch.
func NewScratch() *Scratch {
	var key [aes.BlockSize]byte
	crand.Read(key[:])
	block, _ := aes.NewCipher(key[:]) // only the key's length can be wrong
	return &Scratch{random: cipher.NewCTR(block, key[:])}
}

// Contents returns fresh incompressible bytes, which are valid until the next call.
func (s *Scratch) Contents(size int) []byte {
	const keep = 4 << 10 // thousands of workers must not each hold on to a large buffer
	b := s.buffer
	if size > len(b) {
		if b = make([]byte, size); size <= keep {
			s.buffer = b
		}
	}
	s.random.XORKeyStream(b[:size], b[:size]) // quicker than math/rand
	return b[:size]
}

// Stream is one kind of call, at one rate.
type Stream struct {
	Rate     float64 // Poisson arrivals a second; 0 makes each call as soon as another has ended
	InFlight int     // the most calls at once
	Objects  *Objects
	Call     func(context.Context, Job) (Outcome, error)
	// Pipeline takes the place of Call, for calls that need no goroutine each. Each of a few goroutines gets from it
	// a function that starts a call. That call must end, by itself or with its context.
	Pipeline func() (start func(context.Context, *Pending))
}

// Run offers the stream until the recorder's window ends, and returns once every call has.
func (s Stream) Run(ctx context.Context, r *Recorder) {
	// Drawing an idle object takes ever more tries as the idle ones run out.
	inFlight := max(1, min(s.InFlight, s.Objects.Len()/2))
	if s.Pipeline != nil {
		s.runPipelined(ctx, r, inFlight)
		return
	}
	lanes := (inFlight + laneWidth - 1) / laneWidth
	var wg sync.WaitGroup
	for range lanes {
		l := &lane{Stream: s, recorder: r, freed: make(chan struct{}, 1)}
		l.Rate, l.InFlight = s.Rate/float64(lanes), inFlight/lanes
		wg.Go(func() { l.run(ctx) })
	}
	wg.Wait()
}

// A lane is an equal share of a stream. Poisson arrivals of several lanes add up to Poisson arrivals.
type lane struct {
	Stream
	recorder *Recorder
	workers  sync.WaitGroup

	mu     sync.Mutex
	idle   []chan time.Time // of the workers that wait for a due time; the last to finish is the first to start again
	closed bool
	freed  chan struct{} // says that idle is no longer empty
}

func (l *lane) run(ctx context.Context) {
	defer l.workers.Wait()
	if l.Rate > 0 {
		l.schedule(ctx)
		return
	}
	w := l.recorder.window
	if !SleepUntil(ctx, w.From.Add(-w.Warmup)) {
		return
	}
	for range l.InFlight {
		l.startWorker(ctx, time.Now(), func() (time.Time, bool) {
			now := time.Now()
			return now, now.Before(w.Until())
		})
	}
}

// arrivals yields the time at which each call is due, once that has come. It records those that are too late to start.
// At a rate of 0, a call is always due.
func arrivals(ctx context.Context, rate float64, r *Recorder) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		due, until := r.window.From.Add(-r.window.Warmup), r.window.Until()
		if !SleepUntil(ctx, due) {
			return
		}
		for now := time.Now(); rate == 0; now = time.Now() {
			if !now.Before(until) || !yield(now) {
				return
			}
		}
		for {
			gap := rand.ExpFloat64() / rate
			if gap >= until.Sub(due).Seconds() {
				return
			}
			due = due.Add(time.Duration(gap * float64(time.Second)))
			late, wake := time.Since(due), due
			if late < 0 && rate > 1/tick.Seconds() {
				wake = due.Add(max(tick+late, 0))
			}
			switch {
			case late > maxLag:
				r.Record(due, NotStarted, nil)
			case late < 0 && !SleepUntil(ctx, wake) || !yield(due):
				return
			}
		}
	}
}

// schedule starts workers only as they are needed, so that a load runs on few, warm stacks.
func (l *lane) schedule(ctx context.Context) {
	defer l.dismiss()
	workers := 0
	for due := range arrivals(ctx, l.Rate, l.recorder) {
		for !l.handOver(due) {
			if workers < l.InFlight {
				workers++
				mine := make(chan time.Time, 1)
				l.startWorker(ctx, due, func() (time.Time, bool) { return l.await(mine) })
				break
			}
			select {
			case <-l.freed:
			case <-ctx.Done():
				l.recorder.Record(due, NotStarted, nil)
				return
			}
		}
	}
}

// handOver gives a due time to an idle worker, if there is one.
func (l *lane) handOver(due time.Time) bool {
	l.mu.Lock()
	n := len(l.idle)
	if n == 0 {
		l.mu.Unlock()
		return false
	}
	worker := l.idle[n-1]
	l.idle = l.idle[:n-1]
	l.mu.Unlock()
	worker <- due
	return true
}

// await returns a worker's next due time.
func (l *lane) await(mine chan time.Time) (due time.Time, ok bool) {
	l.mu.Lock()
	if l.closed {
		l.mu.Unlock()
		return due, false
	}
	l.idle = append(l.idle, mine)
	first := len(l.idle) == 1
	l.mu.Unlock()
	if first {
		select {
		case l.freed <- struct{}{}:
		default:
		}
	}
	due, ok = <-mine
	return due, ok
}

func (l *lane) dismiss() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	for _, worker := range l.idle {
		close(worker)
	}
}

func (l *lane) startWorker(ctx context.Context, due time.Time, next func() (time.Time, bool)) {
	l.workers.Go(func() {
		// A context of its own: thousands of calls that wait on one Done channel contend for its lock.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		scratch := NewScratch()
		for ok := true; ok; due, ok = next() {
			if ctx.Err() != nil {
				l.recorder.Record(due, NotStarted, nil)
				return
			}
			object := l.Objects.acquire()
			outcome, err := l.Call(ctx, Job{object, due, scratch})
			l.Objects.release(object)
			l.recorder.Record(due, outcome, err)
		}
	})
}

// SleepUntil reports whether the time came before the context ended. A time in the past has come.
func SleepUntil(ctx context.Context, t time.Time) bool {
	wait := time.Until(t)
	if wait <= 0 {
		return true
	}
	select {
	case <-time.After(wait):
		return true
	case <-ctx.Done():
		return false
	}
}
