package shard

import (
	"runtime"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// workers are goroutines that are given jobs in turn.
type workers struct {
	queues  []*host.Mailbox[func()]
	next    atomic.Uint64
	waiting atomic.Int64 // This many jobs have not ended.
}

func (w *workers) start(s *Set, count int) {
	for range count {
		queue := host.NewMailbox[func()](s.Runtime)
		w.queues = append(w.queues, queue)
		s.Goroutines.Go(func() {
			for queue.Wait(s.Ctx, host.Forever) && s.Ctx.Err() == nil {
				for _, job := range queue.Take() {
					job()
					w.waiting.Add(-1)
				}
			}
		})
	}
}

func (w *workers) run(job func()) {
	w.waiting.Add(1)
	w.queues[w.next.Add(1)%uint64(len(w.queues))].Put(job)
}

// fairWorkers are for work that is far more than its request's size. Callers take turns, so one name's jobs delay another's by one each.
type fairWorkers struct {
	workers

	mu     sync.Mutex
	jobs   map[asker][]func()
	askers []asker // Invariant: these are the keys of jobs, in the order of their turns.
}

// asker is a client's name or, for the reads that nodes make for watchers, an object.
type asker struct{ name, object string }

func askerOf(request *pb.Request) asker {
	if request.Caller == "" {
		return asker{object: strings.Clone(request.Object)}
	}
	return asker{name: strings.Clone(request.Caller)}
}

// add takes a call over. The job has to answer it, or pass it on.
func (f *fairWorkers) add(s *Set, c *call.Call, job func()) {
	if f.waiting.Load() >= s.maxReads() {
		c.Busy("too many calls are waiting for a processor or the disk")
		return
	}
	f.push(askerOf(c.Request), job)
	f.run(func() {
		f.pop()()
		runtime.Gosched() // A node may have only one processor.
	})
}

func (f *fairWorkers) push(who asker, job func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.askers) == 0 {
		f.jobs = map[asker][]func(){}
	}
	if f.jobs[who] = append(f.jobs[who], job); len(f.jobs[who]) == 1 {
		f.askers = append(f.askers, who)
	}
}

// pop returns the oldest job of the asker whose turn it is. There must be one.
func (f *fairWorkers) pop() func() {
	f.mu.Lock()
	defer f.mu.Unlock()
	who := f.askers[0]
	jobs := f.jobs[who]
	job := jobs[0]
	if f.askers, jobs[0] = f.askers[1:], nil; len(jobs) == 1 {
		delete(f.jobs, who)
	} else {
		f.jobs[who], f.askers = jobs[1:], append(f.askers, who)
	}
	return job
}
