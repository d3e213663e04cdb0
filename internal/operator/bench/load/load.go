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
	"math"
	"sync"
	"time"
)

const (
	// Warmup is the usual time of unmeasured load.
	Warmup = time.Second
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

// Stream is one kind of call.
type Stream struct {
	// Rate is the Poisson arrivals a second. 0 makes each call as soon as another has ended.
	Rate float64
	// Changes follow a Rate that is not 0, in the order of their times.
	Changes []RateChange
	// InFlight is the most calls at once, up to half the objects. Later ones wait.
	InFlight int
	// Overload replaces that limit: each call starts when it is due. One that finds every object in flight is dropped, as AllBusy.
	Overload bool
	// Punctual starts the calls by the system's timer, so it can't be used in virtual time.
	Punctual bool
	// Patience, unless 0, ends a call's context so long after the call was due.
	Patience time.Duration
	Objects  *Objects
	Call     func(context.Context, Job) (Outcome, error)
	// Pipeline takes the place of Call, for calls that need no goroutine each. Each of a few goroutines gets from it
	// a function that starts a call. That call must end, by itself or with its context.
	Pipeline func() (start func(context.Context, *Pending))
}

// Run offers the stream until the recorder's window ends, and returns once every call has.
func (s Stream) Run(ctx context.Context, r *Recorder) {
	inFlight := max(1, min(s.InFlight, s.Objects.Len()/2)) // With more, the draws would hardly follow Zipf's law.
	if s.Overload {
		inFlight = s.Objects.Len()
	}
	if s.Pipeline != nil {
		s.runPipelined(ctx, r, inFlight)
		return
	}
	lanes := (inFlight + laneWidth - 1) / laneWidth
	var wg sync.WaitGroup
	for range lanes {
		l := &lane{Stream: s.forLane(inFlight, lanes), lanes: lanes, recorder: r, freed: make(chan struct{}, 1)}
		wg.Go(func() { l.run(ctx) })
	}
	wg.Wait()
}

// forLane returns the stream with one lane's limit on calls in flight.
func (s Stream) forLane(inFlight, lanes int) Stream {
	if s.InFlight = inFlight / lanes; s.Overload && s.Rate > 0 {
		s.InFlight = math.MaxInt // The objects run out first.
	}
	return s
}

// callContext returns the context of a call that was due at some time.
func (s *Stream) callContext(ctx context.Context, due time.Time) (context.Context, context.CancelFunc) {
	if s.Patience == 0 {
		return ctx, func() {}
	}
	return context.WithDeadline(ctx, due.Add(s.Patience))
}

// A lane is an equal share of a stream.
type lane struct {
	Stream
	lanes    int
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

// schedule starts workers only as they are needed, so that a load runs on few, warm stacks.
func (l *lane) schedule(ctx context.Context) {
	defer l.dismiss()
	workers := 0
	for due := range l.arrivals(ctx, l.recorder, l.lanes) {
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
			object, found := l.Objects.acquire()
			if !found {
				l.recorder.Record(due, AllBusy, nil)
				continue
			}
			l.recorder.noteStart()
			callCtx, endCall := l.callContext(ctx, due)
			outcome, err := l.Call(callCtx, Job{object, due, scratch})
			endCall()
			l.Objects.release(object)
			l.recorder.Record(due, outcome, err)
		}
	})
}
