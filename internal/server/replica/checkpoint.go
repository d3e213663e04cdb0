package replica

import (
	"context"
	"github.com/ledgerlock/ledgerlock/internal/shared/trial"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/background"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// checkpointEvery bounds how long an entry keeps its segment of the log, and so the work of a restart.
const checkpointEvery = 20 * time.Second

// maxStartsHeld is the number of a node's starts whose segments a replica holds before it makes a checkpoint at once.
// A node that keeps restarting might otherwise never run long enough for one.
const maxStartsHeld = 4

// collectEvery is how often a store with a retention looks for what has become due, in election time-outs.
const collectEvery = 3

type checkpointer struct {
	unstored      int           // This is the weight of the entries applied since the last checkpoint began.
	limit         int           // The next checkpoint begins when unstored reaches this weight.
	deadline      time.Duration // The next checkpoint begins at this time, if the limit is not reached first.
	taken         int64         // This is the log's disk usage when the first unstored entry was applied.
	overdue       bool          // The next checkpoint begins as soon as there is anything to write.
	compacted     int           // This was the value of unstored when the log was last compacted.
	checkpointing bool          // A checkpoint or a collection step is running. The two take turns.
	nextCollect   time.Duration // The next collection step is due at this time.
	contents      time.Duration // This is the retention of contents, as last seen.
}

// checkpoint is the outcome of one, or of a step of collection.
type checkpoint struct {
	err  error
	took time.Duration
}

// checkpointIfDue moves what has been applied into the store, in the background, and then compacts the log.
// Between checkpoints it collects, so that neither a backlog nor an idle shard waits for them.
func (m *member) checkpointIfDue() {
	now := m.Runtime.Elapsed()
	if m.unstored == 0 || m.limit == 0 {
		// At random, so that a node's replicas, and a shard's, take turns.
		m.limit = m.Sizes.Checkpoint/2 + int(host.Random()%uint64(m.Sizes.Checkpoint/2+1))
		m.deadline, m.taken = now+host.Jitter(checkpointEvery), m.Log.WAL.Taken()
	}
	if !m.checkpointing && m.unstored-m.compacted > m.Sizes.Keep/4 {
		m.compact()
	}
	switch {
	case m.checkpointing, m.midEntry():
	case m.checkpointDue(now) && m.fitsCheckpoint(m.unstored):
		m.unstored, m.limit, m.overdue = 0, 0, false
		m.advise(m.state)
		m.keepSegments()
		write := m.state.Checkpoint()
		m.inBackground(write)
	case now >= m.nextCollect:
		// A store follows a retention only once that is durable, and whoever has just set one may be waiting for the space.
		if contents := m.state.Retention().Contents; contents != m.contents {
			m.contents, m.overdue = contents, m.overdue || m.unstored > 0
		}
		freed := m.keeping && m.keepSegments()
		if m.nextCollect = m.elections(collectEvery); m.advise(m.state) && m.fitsCheckpoint(0) {
			m.inBackground(m.state.Collect)
		} else if freed {
			m.inBackground(func() error { return nil })
		}
	}
}

// nextChore is when a checkpoint or a step of collection may next be due, if no entry comes.
func (m *member) nextChore() time.Duration {
	if m.unstored > 0 {
		return min(m.deadline, m.nextCollect)
	}
	return m.nextCollect
}

// checkpointDue also counts what the whole log has taken of a disk with little room, since one small entry can hold a segment.
func (m *member) checkpointDue(now time.Duration) bool {
	return m.unstored > 0 && (m.unstored >= min(m.limit, m.Sizes.Checkpoint) || now >= m.deadline || m.overdue ||
		m.Log.WAL.Taken()-m.taken > m.Log.Disk().Batch())
}

func (m *member) inBackground(write func() error) {
	m.checkpointing, m.answered = true, false
	m.Runtime.Go(func() {
		began := m.Runtime.Elapsed()
		err := m.tidy(write)
		trial.Note("ckpt", m.Runtime.Elapsed()-began)
		m.inbox.Put(event{checkpointed: &checkpoint{err, m.Runtime.Elapsed() - began}})
	})
}

// tidy writes a checkpoint or takes a step of collection, and then deletes the segments that this has freed.
func (r *Replica) tidy(write func() error) error {
	// A sweep that meets damaged contents stops there until they are mended. That is no reason to give up the store.
	if err := write(); err != nil && !r.Scrubber.TakesOn(err) && !r.collectsInVain(err) {
		return err
	}
	r.Log.WAL.Stored(r.shard, r.store.Load().Stored().Index)
	return r.Log.WAL.Collect()
}

func (m *member) checkpointed(c *checkpoint) error {
	m.checkpointing, m.nextCollect = false, m.elections(collectEvery)
	if m.state.Collecting() {
		rest := max(m.collection.Charge(background.Routine, c.took), c.took) // Its steps are long.
		if disk := m.Log.Disk(); disk.Spare() < disk.Reserve {               // Commits will soon wait for this very space.
			rest = c.took
		}
		m.nextCollect = m.Runtime.Elapsed() + rest
	}
	m.compact()
	return c.err
}

func (m *member) compact() {
	m.compacted = m.unstored
	m.tail.compact(min(m.state.Stored().Index, m.slowestInStep()), m.Sizes.Keep)
	m.history.limit(m.Sizes.Keep / entryOverhead)
}

// swamped reports whether entries come much faster than they are applied, or than the store takes them.
// The member then takes no more for a while, which bounds its memory.
func (m *member) swamped() bool {
	if m.Log.Disk().Short && m.unstored <= m.Sizes.Keep { // A checkpoint may be waiting for room, while reads and resolves go on.
		return m.overfull
	}
	return m.overfull || m.checkpointing && m.unstored > 3*m.Sizes.Checkpoint
}

// CheckpointSoon has the store take what has been applied, without waiting for more to gather.
func (r *Replica) CheckpointSoon() { r.put(event{flush: true}) }

// flush waits a while for the store to take what has been applied, so that a transfer has few entries.
func (r *Replica) flush(ctx context.Context) {
	applied := r.applied.Load()
	r.poll(ctx, func() bool { return r.store.Load().Stored().Index >= applied || !r.put(event{flush: true}) })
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
