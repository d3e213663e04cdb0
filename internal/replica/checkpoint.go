package replica

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
)

// checkpointEvery bounds how long an entry keeps its segment of the log, and so the work of a restart.
const checkpointEvery = 20 * time.Second

// A leader keeps up to so many times its usual log, for so many election time-outs after it has outrun a follower.
// The first few times don't count, since a long copy is usually followed by shorter ones.
const maxKeeps, outrunFor, usualRounds = 4, 100, 3

type checkpointer struct {
	unstored      int           // the weight of the entries applied since the last checkpoint began
	limit         int           // the weight at which the next begins,
	deadline      time.Duration // or the time
	compacted     int           // unstored, when the log was last compacted
	checkpointing bool
	outrun        int           // how often a follower has lately been found behind the log's start,
	outrunAt      time.Duration // and when last
}

// checkpoint is the outcome of one.
type checkpoint struct{ err error }

// checkpointIfDue moves what has been applied into the store, in the background, and then compacts the log.
func (m *member) checkpointIfDue() {
	now := m.Runtime.Elapsed()
	if m.unstored == 0 || m.limit == 0 {
		// At random, so that a node's replicas, and a shard's, take turns.
		m.limit = m.Sizes.Checkpoint/2 + int(host.Random()%uint64(m.Sizes.Checkpoint/2+1))
		m.deadline = now + host.Jitter(checkpointEvery)
	}
	if !m.checkpointing && m.unstored-m.compacted > m.Sizes.Keep/4 {
		m.compact()
	}
	if m.checkpointing || m.unstored == 0 || m.unstored < m.limit && now < m.deadline {
		return
	}
	m.checkpointing, m.unstored, m.limit = true, 0, 0
	write := m.state.Checkpoint()
	m.Runtime.Go(func() {
		err := write()
		if err == nil {
			m.Log.wal.Stored(m.shard, m.state.Stored().Index)
			err = m.Log.wal.Collect()
		}
		m.inbox.Put(event{checkpointed: &checkpoint{err}})
	})
}

func (m *member) checkpointed(c *checkpoint) error {
	m.checkpointing = false
	m.compact()
	return c.err
}

func (m *member) compact() {
	m.compacted = m.unstored
	m.tail.compact(m.state.Stored().Index, m.keep())
}

// noteOutrun notes that a follower must copy a store.
func (m *member) noteOutrun() {
	m.outrun, m.outrunAt = m.outrun+1, m.Runtime.Elapsed()
}

// keep is how much of the log stays in memory. A follower that is behind again as soon as it has copied
// a store would never rejoin, so for a while it gets more.
func (m *member) keep() int {
	if m.Runtime.Elapsed()-m.outrunAt > outrunFor*m.ElectionTimeout {
		m.outrun = 0
	}
	return m.Sizes.Keep * min(max(m.outrun-usualRounds, 1), maxKeeps)
}

// swamped reports whether entries are being applied much faster than the store takes them.
// The member then takes no more for a while, which bounds its memory.
func (m *member) swamped() bool { return m.checkpointing && m.unstored > 3*m.Sizes.Checkpoint }
