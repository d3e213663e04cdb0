package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A follower that has been away under load lacks far more than its leader keeps in memory. If it had to copy a store, it would be
// out of its group for much longer than its fault lasted, and would burden the nodes that already do its work.
// So the leader reads the entries back from its node's segments (history.go), and Raft sends them as it does any others.
// The follower copies only if they are gone or damaged, or if it is short of space. See journal/failover-under-load.md.

// expectedFor is for how many election time-outs a leader keeps the segments that a silent follower lacks.
const expectedFor = 200

type catchUp struct {
	history  history
	joinedAt time.Duration
	decoded  Entry  // This is scratch space for the history.
	loading  bool   // A goroutine is reading entries back.
	keeping  bool   // The node's log keeps segments that this member's store no longer needs.
	keptFor  uint64 // It does so for a follower that has the entries up to this index.
}

// loadedEntries is the outcome of reading entries back.
type loadedEntries struct {
	follower, first uint64
	entries         []*raftpb.Entry
	err             error
}

// loadForFollowers begins to read the next entries for a follower that is waiting for them. It runs in every turn of the member.
func (m *member) loadForFollowers() {
	h := &m.history
	if m.loading || !h.wanted && len(h.loaded) == 0 {
		return
	}
	var needed [][]*raftpb.Entry
	var next loadedEntries
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		switch run := h.loadedFrom(p.Next); {
		case p.Next > h.base.Index || p.Next <= h.first || m.silent(id):
		case m.short[id]: // A copy waits for room, and leaves out what a retention has dropped.
			h.forgetThrough(p.Next)
		case p.State != tracker.StateReplicate:
		case run != nil:
			needed = append(needed, run)
		case p.Next > next.first: // The nearest goes first, since it will count towards a majority soonest.
			next = loadedEntries{follower: id, first: p.Next}
		}
	})
	if h.loaded, h.wanted = needed, next.first > h.first; !h.wanted {
		return
	}
	run := h.from(next.first)
	m.loading = true
	m.Runtime.Go(func() {
		next.entries, next.err = readBack(m.Log.WAL, next.first, run)
		m.inbox.Put(event{loaded: &next})
	})
}

// sendLoaded takes the entries that have been read back, and has Raft send them.
func (m *member) sendLoaded(l *loadedEntries) {
	if m.loading = false; l.err != nil {
		m.Logger.Info("a follower must copy a store, since the log can't be read back", "follower_replica", l.follower, "error", l.err)
		m.history.forgetThrough(l.first + uint64(len(l.entries)))
		return
	}
	m.history.loaded = append(m.history.loaded, l.entries)
	if m.heardLately(l.follower) { // Raft looks for entries to send whenever a follower answers a heartbeat.
		_ = m.raft.Step(Heartbeat{Answer: true, From: l.follower, To: m.id, Term: m.raft.BasicStatus().GetTerm()}.Message())
	}
}

// slowestHeardWithin returns the index up to which all followers have the log that were heard within a period,
// where none counts as heard before the time earliest.
// One that lacks even the history's start counts as having that much: it is copying a store, and will need what follows.
// The same goes for one that has been silent since before this leader's term.
func (m *member) slowestHeardWithin(period, earliest time.Duration) uint64 {
	slowest := uint64(math.MaxUint64)
	if m.raft.BasicStatus().RaftState != raft.StateLeader {
		return slowest
	}
	m.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if heardAt := max(m.heard[id], earliest); heardAt != 0 && m.Runtime.Elapsed()-heardAt < period && !m.short[id] {
			slowest = min(slowest, max(p.Match, m.history.start()))
		}
	})
	return slowest
}

// keepSegments tells the node's log which entries the followers lack, and reports whether that has freed any segments.
// A disk that has less than another reserve to spare keeps none for them.
func (m *member) keepSegments() (freed bool) {
	slowest := m.slowestHeardWithin(expectedFor*m.ElectionTimeout, m.joinedAt)
	if disk := m.Log.Disk(); slowest >= m.applied.Load() || disk.Spare() < disk.Reserve {
		slowest = math.MaxUint64
	}
	freed = m.keeping && slowest > m.keptFor
	m.keeping, m.keptFor = slowest != math.MaxUint64, slowest
	m.Log.WAL.KeepAfter(m.shard, slowest)
	return freed
}
