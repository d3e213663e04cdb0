package replica

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/background"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// checkpointEvery bounds how long an entry keeps its segment of the log, and so the work of a restart.
const checkpointEvery = 20 * time.Second

// maxStartsHeld is the number of a node's starts whose segments a replica holds before it makes a checkpoint at once.
// A node that keeps restarting might otherwise never run long enough for one.
const maxStartsHeld = 4

// collectEvery is how often a store with a retention looks for what has become due, in election time-outs.
const collectEvery = 3

// checkpointer decides when the store takes what has been applied, and when it collects.
type checkpointer struct {
	*group
	replica interface {
		Leader() uint32
		advise(s *store.Store) bool
		noteRetentionConfirmed(at time.Duration)
		splitIsNear() bool
		tidy(write func() error) error
		keepUp(s *store.Store, step store.UpkeepStep) (upkept, error)
	}
	applier interface {
		isOverfull() bool
		midEntry() bool
	}
	catchUp interface {
		keepSegments() (freed bool)
		limitHistory()
		releaseSegments() (freed bool)
	}
	throttle interface{ slowestInStep() uint64 }

	state      *store.Store
	collection *background.Job
	upkeep     upkeep
	retentionCheck

	unstored      int           // This is the weight of the entries applied since the last checkpoint began.
	limit         int           // The next checkpoint begins when unstored reaches this weight.
	deadline      time.Duration // The next checkpoint begins at this time, if the limit is not reached first.
	taken         int64         // This is the log's disk usage when the first unstored entry was applied.
	overdue       bool          // The next checkpoint begins as soon as there is anything to write.
	compacted     int           // This was the value of unstored when the log was last compacted.
	checkpointing bool          // A checkpoint, or a step of collection or upkeep, is running. They take turns.
	nextCollect   time.Duration // The next collection step is due at this time.
	contents      time.Duration // This is the retention of contents, as last seen.
}

// checkpoint is the outcome of one, or of a step of collection or upkeep.
type checkpoint struct {
	err    error
	took   time.Duration
	upkept *upkept // This is nil unless it is upkeep.
}

// busy reports whether a checkpoint or a step of collection is running.
func (c *checkpointer) busy() bool { return c.checkpointing }

// noteApplied counts an entry towards the next checkpoint.
func (c *checkpointer) noteApplied(e *raftpb.Entry) { c.unstored += weight(e) }

// checkpointNow is checkpointIfDue without waiting for more entries to gather.
func (c *checkpointer) checkpointNow() {
	c.deadline = 0
	c.checkpointIfDue()
}

// checkpointIfDue moves what has been applied into the store, in the background, and then compacts the log.
// Between checkpoints it collects, so that neither a backlog nor an idle shard waits for them.
func (c *checkpointer) checkpointIfDue() {
	now := c.Runtime.Elapsed()
	if c.unstored == 0 || c.limit == 0 {
		// At random, so that a node's replicas, and a shard's, take turns.
		c.limit = c.Sizes.Checkpoint/2 + int(host.Random()%uint64(c.Sizes.Checkpoint/2+1))
		c.deadline, c.taken = now+host.Jitter(checkpointEvery), c.Log.WAL.Taken()
	}
	if !c.checkpointing && c.unstored-c.compacted > c.Sizes.Keep/4 {
		c.compact()
	}
	switch {
	case c.checkpointing, c.applier.midEntry():
	case c.checkpointDue(now) && c.fitsCheckpoint(c.unstored):
		c.unstored, c.limit, c.overdue = 0, 0, false
		c.replica.advise(c.state)
		c.catchUp.keepSegments()
		write := c.state.Checkpoint()
		c.inBackground(write)
	case c.replica.splitIsNear() && !c.Log.NeedsSpace(): // The split's checkpoint would wait for any other step.
	case c.mayKeepUp(now) && c.beginUpkeep():
	case now >= c.nextCollect:
		// A store follows a retention only once that is durable, and whoever has just set one may be waiting for the space.
		if contents := c.state.Retention().Contents; contents != c.contents {
			c.contents, c.overdue = contents, c.overdue || c.unstored > 0
		}
		freed := c.catchUp.releaseSegments()
		if c.nextCollect = c.elections(collectEvery); c.replica.advise(c.state) && c.fitsCheckpoint(0) {
			c.inBackground(c.state.Collect)
		} else if freed {
			c.inBackground(func() error { return nil })
		}
	}
}

// nextChore is when a checkpoint or a step of collection may next be due, if no entry comes.
func (c *checkpointer) nextChore() time.Duration {
	next := c.nextCollect
	if c.unstored > 0 {
		next = min(next, c.deadline)
	}
	if c.upkeep.advanced {
		next = min(next, c.upkeep.notBefore)
	}
	return next
}

// mayKeepUp is false while a step of collection has waited for one of upkeep.
func (c *checkpointer) mayKeepUp(now time.Duration) bool {
	return !c.upkeep.advanced || now < c.nextCollect
}

// checkpointDue also counts what the whole log has taken of a disk with little room, since one small entry can hold a segment.
func (c *checkpointer) checkpointDue(now time.Duration) bool {
	return c.unstored > 0 && (c.unstored >= min(c.limit, c.Sizes.Checkpoint) || now >= c.deadline || c.overdue ||
		c.Log.WAL.Taken()-c.taken > c.Log.Disk().Batch())
}

func (c *checkpointer) inBackground(write func() error) {
	c.checkpointing, c.answered = true, false
	c.Runtime.Go(func() {
		began := c.Runtime.Elapsed()
		err := c.replica.tidy(write)
		c.inbox.Put(event{checkpointed: &checkpoint{err: err, took: c.Runtime.Elapsed() - began}})
	})
}

// tidy writes a checkpoint or takes a step of collection, and then deletes the segments that this has freed.
func (r *Replica) tidy(write func() error) error {
	// A sweep that meets damaged contents stops there until they are mended. That is no reason to give up the store.
	if err := write(); err != nil && !r.Scrubber.TakesOn(err) && !r.collectsInVain(err) {
		return err
	}
	r.noteStored()
	return r.CollectLog()
}

func (c *checkpointer) checkpointed(done *checkpoint) error {
	c.checkpointing = false
	if done.upkept != nil {
		c.upkeep.note(c.env, *done.upkept, done.took)
		return done.err
	}
	c.nextCollect = c.elections(collectEvery)
	if c.state.Collecting() {
		rest := max(c.collection.Charge(background.Routine, done.took), done.took) // Its steps are long.
		if c.Log.NeedsSpace() {                                                    // Commits will soon wait for this very space.
			rest = done.took
		}
		c.nextCollect = c.Runtime.Elapsed() + rest
	}
	c.compact()
	return done.err
}

func (c *checkpointer) compact() {
	c.compacted = c.unstored
	c.tail.compact(min(c.state.Stored().Index, c.throttle.slowestInStep()), c.Sizes.Keep)
	c.catchUp.limitHistory()
}

// swamped reports whether entries come much faster than they are applied, or than the store takes them.
// The member then takes no more for a while, which bounds its memory.
func (c *checkpointer) swamped() bool {
	if c.Log.Disk().Short && c.unstored <= c.Sizes.Keep { // A checkpoint may be waiting for room, while reads and resolves go on.
		return c.applier.isOverfull()
	}
	return c.applier.isOverfull() || c.checkpointing && c.unstored > 3*c.Sizes.Checkpoint
}

// CheckpointSoon has the store take what has been applied, without waiting for more to gather.
func (r *Replica) CheckpointSoon() { r.put(event{flush: true}) }

// flush waits a while for the store to take what has been applied, so that a transfer has few entries.
func (r *Replica) flush(ctx context.Context) {
	applied := r.applied.Load()
	r.poll(ctx, func() bool {
		s := r.store.Load()
		return s.Stored().Index >= applied || s.Checkpointing() < applied && !r.put(event{flush: true})
	})
}

// unstoredAfter is the weight of the entries after an index that only the log has.
func (r *Replica) unstoredAfter(index uint64) (total int) {
	_, entries, _ := r.tail.after(r.store.Load().Stored())
	for _, e := range entries {
		if e.GetIndex() > index {
			total += weight(e)
		}
	}
	return total
}
