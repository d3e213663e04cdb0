package load

import (
	"context"
	"math"
	"runtime"
	"sync"
	"time"
)

// laneRate is how many calls a second one pipeline takes, while there are cores for more pipelines.
// At low rates few verdicts share a signature, and a pipeline checks those on one goroutine.
const laneRate = 4000

// Pending is a call of a pipelined stream. The stream uses it again once it has ended.
type Pending struct {
	Job
	// State is the caller's, and is kept from one use to the next.
	State any

	lane    *pipelinedLane
	scratch Scratch
	cancel  context.CancelFunc
}

// End ends the call. Any goroutine may call it, once.
func (p *Pending) End(outcome Outcome, cause error) {
	l := p.lane
	p.cancel()
	l.Objects.release(p.Object)
	l.recorder.Record(p.Due, outcome, cause)
	l.mu.Lock()
	l.idle = append(l.idle, p)
	first := len(l.idle) == 1
	l.mu.Unlock()
	if first {
		select {
		case l.freed <- struct{}{}:
		default:
		}
	}
}

// A pipelinedLane is an equal share of a stream, whose calls one goroutine starts.
type pipelinedLane struct {
	Stream
	lanes    int
	recorder *Recorder
	scratch  *Scratch
	made     int
	spare    []*Pending // The lane has taken these from idle.

	mu    sync.Mutex
	idle  []*Pending
	freed chan struct{} // This says that idle is no longer empty.
}

func (s Stream) runPipelined(ctx context.Context, r *Recorder, inFlight int) {
	lanes := (runtime.GOMAXPROCS(0) + 1) / 2
	if s.Rate > 0 {
		lanes = min(lanes, int(math.Ceil(HighestRate(s.Rate, s.Changes)/laneRate)))
	}
	lanes = min(lanes, inFlight)
	var wg sync.WaitGroup
	for range lanes {
		l := &pipelinedLane{Stream: s.forLane(inFlight, lanes), lanes: lanes, recorder: r, scratch: NewScratch(), freed: make(chan struct{}, 1)}
		wg.Go(func() { l.run(ctx) })
	}
	wg.Wait()
}

func (l *pipelinedLane) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx) // Otherwise the calls of all lanes would contend for one context's lock.
	defer cancel()
	start := l.Pipeline()
	for due := range l.arrivals(ctx, l.recorder, l.lanes) {
		p := l.take()
		if ctx.Err() != nil {
			l.spare = append(l.spare, p)
			l.recorder.Record(due, NotStarted, nil)
			break
		}
		if l.Rate == 0 {
			due = time.Now()
		}
		object, found := l.Objects.acquire()
		if !found {
			l.spare = append(l.spare, p)
			l.recorder.Record(due, AllBusy, nil)
			continue
		}
		l.recorder.noteStart()
		callCtx, cancel := l.callContext(ctx, due)
		p.Job, p.cancel = Job{object, due, &p.scratch}, cancel
		start(callCtx, p)
	}
	l.InFlight = l.made
	for range l.made { // Every call has ended once all of them are back.
		l.take()
	}
}

// take returns a call that is not in flight, and waits for one if need be. The last to end is the first, since its memory is warm.
func (l *pipelinedLane) take() *Pending {
	for len(l.spare) == 0 {
		l.mu.Lock()
		l.spare, l.idle = l.idle, l.spare
		l.mu.Unlock()
		switch {
		case len(l.spare) > 0:
		case l.made < l.InFlight:
			l.made++
			return &Pending{lane: l, scratch: Scratch{random: l.scratch.random}}
		default:
			<-l.freed
		}
	}
	p := l.spare[len(l.spare)-1]
	l.spare = l.spare[:len(l.spare)-1]
	return p
}
