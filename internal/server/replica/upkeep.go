package replica

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/background"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
)

// This file gives a store's upkeep (store/upkeep.go) its turns between checkpoints, within the node's share for background work.

// upkeepAgainAfter is the rest after a step that has failed, in election time-outs.
const upkeepAgainAfter = 30

// upkeep is when the next step may begin.
type upkeep struct {
	// notBefore is when the store is next asked for one. A dormant member wakes for that only if the last one has advanced.
	notBefore time.Duration
	advanced  bool
}

// upkept is the outcome of a step.
type upkept struct{ advanced, failed bool }

// roomForUpkeep is how many bytes all of the node's stores may write before any space comes back.
// It leaves most of what is free, and the last eighth of the reserve, to the log and the checkpoints.
func (e *env) roomForUpkeep() int64 {
	disk := e.Log.Unowed()
	if disk.Free < disk.Reserve/8 || disk.Inodes.Exhausted() {
		return 0
	}
	return disk.Free / 4
}

// beginUpkeep reports whether a step was due.
func (c *checkpointer) beginUpkeep(now time.Duration) bool {
	if now < c.upkeep.notBefore {
		return false
	}
	c.upkeep.notBefore, c.upkeep.advanced = c.elections(1), false
	room := c.roomForUpkeep()
	if room == 0 {
		return false
	}
	step := c.state.NextUpkeep(room)
	if step == nil {
		return false
	}
	c.checkpointing = true
	c.Runtime.Go(func() {
		began := c.Runtime.Elapsed()
		outcome, err := c.replica.keepUp(c.state, step)
		c.inbox.Put(event{checkpointed: &checkpoint{err: err, took: c.Runtime.Elapsed() - began, upkept: &outcome}})
	})
	return true
}

// keepUp takes a step, and then deletes the segments that this has freed. Whatever the step meets is left to the scrubber,
// since no caller needs it, and the store is as good as it was.
func (r *Replica) keepUp(s *store.Store, step store.UpkeepStep) (upkept, error) {
	damaged, advanced, err := step()
	r.Scrubber.Note(s, err, false)
	r.Scrubber.Found(damaged)
	return upkept{advanced, err != nil}, r.Log.WAL.Collect()
}

func (c *checkpointer) noteUpkeep(outcome upkept, took time.Duration) {
	switch c.upkeep.advanced = outcome.advanced; {
	case outcome.failed:
		c.upkeep.notBefore = c.elections(upkeepAgainAfter)
	case outcome.advanced: // It takes half of the time at most, so that checkpoints seldom wait.
		c.upkeep.notBefore = c.Runtime.Elapsed() + max(c.collection.Charge(background.Routine, took), took)
	default:
		c.upkeep.notBefore = c.elections(collectEvery)
	}
}

// CurrentStore returns the store that is in use. A repair may replace it at any time.
func (r *Replica) CurrentStore() *store.Store { return r.store.Load() }
