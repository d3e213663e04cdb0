package replica

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/background"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
)

// This file gives a store's upkeep (store/upkeep.go) its turns between checkpoints, or while a copy waits for room, within the node's share for background work.

// upkeepAgainAfter is the rest after a step that has failed, in election time-outs.
const upkeepAgainAfter = 30

// upkeep is when the next step may begin. It belongs to the replica's goroutine, whether that is a member's or a repair's.
type upkeep struct {
	job *background.Job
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

// next returns the step that is due in a store, or nil.
func (u *upkeep) next(e *env, s *store.Store) store.UpkeepStep {
	if e.Runtime.Elapsed() < u.notBefore {
		return nil
	}
	u.notBefore, u.advanced = e.elections(1), false
	room := e.roomForUpkeep()
	if room == 0 {
		return nil
	}
	return s.NextUpkeep(room)
}

// beginUpkeep reports whether a step was due.
func (c *checkpointer) beginUpkeep() bool {
	step := c.upkeep.next(c.env, c.state)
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
	return upkept{advanced, err != nil}, r.CollectLog()
}

// note takes the outcome of a step.
func (u *upkeep) note(e *env, outcome upkept, took time.Duration) {
	u.advanced = outcome.advanced
	switch {
	case outcome.failed:
		u.notBefore = e.elections(upkeepAgainAfter)
	case outcome.advanced: // It takes half of the time at most, so that checkpoints seldom wait.
		u.notBefore = e.Runtime.Elapsed() + max(u.job.Charge(background.Routine, took), took)
	default:
		u.notBefore = e.elections(collectEvery)
	}
}

// choresMeanwhile gives the store of a replica whose copy waits for room the steps of collection and upkeep that a member would.
// Shards share segments, so this store may be all that keeps the space which it waits for. It reports whether more collection may be due.
func (r *Replica) choresMeanwhile(u *upkeep) (more bool, _ error) {
	s := r.store.Load()
	if r.retained != retainsNothing { // Either would let go of segments that a replica with a damaged disk still holds.
		return false, nil
	}
	if r.advise(s) && r.fitsCheckpoint(0) {
		if err := r.tidy(s.Collect); err != nil {
			return false, err
		}
		more = s.Collecting()
	}
	step := u.next(&r.env, s)
	if step == nil {
		return more, nil
	}
	began := r.Runtime.Elapsed()
	outcome, err := r.keepUp(s, step)
	u.note(&r.env, outcome, r.Runtime.Elapsed()-began)
	return more, err
}

// CurrentStore returns the store that is in use. A repair may replace it at any time.
func (r *Replica) CurrentStore() *store.Store { return r.store.Load() }
