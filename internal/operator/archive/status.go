package archive

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Status is how a follower stands. The counts are those of this process.
type Status struct {
	// Lag is how long ago a restore would last have lost nothing, as far as the shards' quorums have confirmed.
	// It is UnknownLag until a sound base has been found in the store.
	Lag time.Duration
	// WholeUntil is the time that a restore would print, which nodes have signed. It is zero while the lag is unknown.
	WholeUntil time.Time
	// StandingBy says that another follower is writing.
	StandingBy bool
	// Building is nil unless a base is being made.
	Building *Building

	Segments, Bytes int64
	// MissedContents counts the replaced versions whose contents a retention dropped while the follower was behind.
	MissedContents int64
	// Failures counts the calls to the cluster or the store that it has had to make again.
	Failures int64
}

// UnknownLag is above every limit.
const UnknownLag time.Duration = math.MaxInt64

// Building is how far a new base has come.
type Building struct {
	Bytes             int64
	Shards, AllShards int
}

// complainEvery is the least time between two warnings.
const complainEvery = 10 * time.Second

// progress is what all of a follower's goroutines report to.
type progress struct {
	standingBy atomic.Int64
	// admitted is set once the store has taken the credentials for a write, even if another follower had got in first.
	admitted atomic.Bool

	mu     sync.Mutex
	status Status
	// ready is the newest base that is, as its writer claims. It had all that was decided at currentAt, by the monotonic clock.
	// Stored and storedAt are the last such claim that the store has borne out.
	ready, stored       *tip
	currentAt, storedAt time.Duration
	// begun is the base that is being made, as its writer claims, or nil.
	begun         *tip
	nextComplaint time.Duration
}

// Status may be called by any goroutine.
func (f *Follower) Status() Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.status
	s.Lag, s.StandingBy = UnknownLag, f.standingBy.Load() > 0
	if f.stored != nil {
		s.Lag, s.WholeUntil = f.Runtime.Elapsed()-f.storedAt, dateOf(wholeUntil(f.stored.state))
	}
	return s
}

func (f *Follower) publish(t *tip, current time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stored, f.storedAt = t, current
}

// report takes a writer's tip, which had all that was decided at some moment.
func (w *writer) report(t *tip, current time.Duration) {
	w.currentTo = current
	w.claim(t, current)
	w.changed.Notify()
	w.claimed.Notify()
}

func (f *Follower) claim(t *tip, current time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case !t.ready():
		f.begun, f.status.Building = t, &Building{t.BaseBytes, countCuts(t.state), len(t.state.Ranges)}
	case f.ready == nil || f.ready.base().String() < t.base().String():
		f.ready, f.currentAt, f.begun, f.status.Building = t, current, nil, nil
	case f.ready.base() == t.base():
		f.ready, f.currentAt = t, current
	}
}

func (f *Follower) newestReady() (_ *tip, current time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.ready, f.currentAt
}

func (f *Follower) newestBegun() *tip {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.begun
}

// isNewest reports whether no later base than a tip's has become ready. Otherwise that tip may have been dropped.
func (f *Follower) isNewest(t *tip) bool {
	newest, _ := f.newestReady()
	return newest.base() == t.base()
}

// forget takes back what has been reported of a base that is damaged.
func (f *Follower) forget(base baseID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.status.Failures++; f.ready != nil && f.ready.base() == base {
		f.ready, f.stored = nil, nil
	}
	f.begun = nil // Its writer claims it again, if it goes on.
}

func (f *Follower) countSegment(size int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.status.Segments++
	f.status.Bytes += int64(size)
}

// countMissed takes a page. What a retention had dropped before the range's first cut is not missed.
func (f *Follower) countMissed(p *pb.RecordPage, afterCut bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range p.Records {
		if afterCut && r.Contents == pb.RecordPage_Record_DROPPED {
			f.status.MissedContents++
		}
	}
}

// complain reports a failure, if any, after which the follower goes on.
func (f *Follower) complain(ctx context.Context, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	f.mu.Lock()
	now := f.Runtime.Elapsed()
	due := now >= f.nextComplaint
	if f.status.Failures++; due {
		f.nextComplaint = now + complainEvery
	}
	f.mu.Unlock()
	if due {
		f.Logger.Warn("trying again", "error", err)
	}
}
