package shard

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// recordWaiters are the calls that wait at a shard's leader for its next entry. They never reach the replica, so an idle one stays dormant.
// Their answer is only a hint to read a page. A leader that has been deposed unawares delays it, until it finds out.
type recordWaiters struct {
	news host.Signal
	// served is set while a goroutine looks after the calls. It changes only under the lock.
	served atomic.Bool

	mu    sync.Mutex
	calls []*call.Call
}

// wakeEvery is the least time between two answers to a shard's waiters. Under load it makes their pages fewer and larger.
const wakeEvery = 25 * time.Millisecond

// applied is called after each entry.
func (w *recordWaiters) applied() {
	if w.served.Load() {
		w.news.Notify()
	}
}

// awaitRecords takes over a call that waits.
func (g *Shard) awaitRecords(c *call.Call) {
	w, s := &g.waiters, g.set
	c.Replier.OnWithdrawal(w.news.Notify)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls = append(w.calls, c)
	if w.served.Swap(true) {
		w.news.Notify()
		return
	}
	s.Goroutines.Go(func() {
		for g.answerWaiters() && s.Sleep(wakeEvery) {
			w.news.Wait(s.Ctx, s.Election)
		}
	})
}

// answerWaiters ends the calls that have no more reason to wait, and reports whether it has found any call.
func (g *Shard) answerWaiters() bool {
	w, l, now := &g.waiters, g.ledger.Load(), g.set.Runtime.Elapsed()
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.calls) == 0 {
		w.served.Store(false)
		return false
	}
	leads, isEnd := g.LeadsWith(l), l.EndOfRecords()
	w.calls = slices.DeleteFunc(w.calls, func(c *call.Call) bool {
		switch {
		case !leads || !isEnd(c.Request.GetReadRecords().From):
			c.Answer(new(pb.Reply))
		case c.Replier.Withdrawn() || now-c.Arrived >= c.Request.Waits():
			c.Answer(&pb.Reply{NoNewRecords: true})
		default:
			return false
		}
		return true
	})
	return true
}
