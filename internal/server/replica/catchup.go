package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
)

// A follower that has been away under load lacks far more than its leader keeps in memory. If it had to copy a store, it would be
// out of its group for much longer than its fault lasted, and would burden the nodes that already do its work.
// So the leader reads the entries back from its node's segments (history.go), and Raft sends them as it does any others.
// The follower copies only if they are gone or damaged, or if it is short of space. See journal/failover-under-load.md.

// expectedFor is for how many election time-outs a leader keeps the segments that a silent follower lacks.
const expectedFor = 200

// catchUp owns the history, and decides which segments the node keeps for followers.
type catchUp struct {
	*group
	space interface{ isShort(follower uint64) bool }

	history  history
	joinedAt time.Duration
	decoded  Entry  // This is scratch space for the history.
	loading  bool   // A goroutine is reading entries back.
	keeping  bool   // The node's log keeps segments that this member's store no longer needs.
	keptFor  uint64 // It does so for a follower that has the entries up to this index.
	// longestHistory is how many entries the history may have while a follower lacks them. It is 0 until one has had to copy.
	longestHistory uint64
}

// loadedEntries is the outcome of reading entries back.
type loadedEntries struct {
	follower, first uint64
	entries         []*raftpb.Entry
	err             error
}

// busy reports whether a goroutine is reading entries back.
func (c *catchUp) busy() bool { return c.loading }

// noteWritten takes each write of the member once it is anchored.
func (c *catchUp) noteWritten(record *wal.Record) { c.history.note(record, &c.decoded) }

// limitHistory bounds the memory that describes the entries before the tail. Beyond its share of the node's,
// a leader remembers only what an expected follower lacks.
func (c *catchUp) limitHistory() {
	base := c.tail.base.Index
	lacking := base - min(c.slowestExpected(), base)
	c.history.limit(max(c.historyShare(), min(lacking, c.longestHistory)))
}

func (c *catchUp) historyShare() uint64 { return uint64(c.Sizes.Keep / entryOverhead) }

// noteCopy says that a follower has been told to copy a store. Its next stall may be as long, and it would then never stay in its group.
// So each copy lets the history grow longer, up to that of a whole node.
func (c *catchUp) noteCopy() {
	const growth, least = 4, 8
	c.longestHistory = min(growth*max(c.longestHistory, c.historyShare(), least), uint64(DefaultSizes.Keep/entryOverhead))
}

// loadForFollowers begins to read the next entries for a follower that is waiting for them. It runs in every turn of the member.
func (c *catchUp) loadForFollowers() {
	h := &c.history
	if c.loading || !h.wanted && len(h.loaded) == 0 {
		return
	}
	var needed [][]*raftpb.Entry
	var next loadedEntries
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		switch run := h.loadedFrom(p.Next); {
		case p.Next > h.base.Index || p.Next <= h.first || c.silent(id):
		case c.space.isShort(id): // A copy waits for room, and leaves out what a retention has dropped.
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
	c.loading = true
	c.Runtime.Go(func() {
		next.entries, next.err = readBack(c.Log.WAL, next.first, run)
		c.inbox.Put(event{loaded: &next})
	})
}

// sendLoaded takes the entries that have been read back, and has Raft send them.
func (c *catchUp) sendLoaded(l *loadedEntries) {
	if c.loading = false; l.err != nil {
		c.Logger.Info("a follower must copy a store, since the log can't be read back", "follower_replica", l.follower, "error", l.err)
		c.history.forgetThrough(l.first + uint64(len(l.entries)))
		return
	}
	c.history.loaded = append(c.history.loaded, l.entries)
	if c.heardLately(l.follower) { // Raft looks for entries to send whenever a follower answers a heartbeat.
		_ = c.raft.Step(Heartbeat{Answer: true, From: l.follower, To: c.id, Term: c.raft.BasicStatus().GetTerm()}.Message())
	}
}

// slowestHeardWithin returns the index up to which all followers have the log that were heard within a period,
// where none counts as heard before the time earliest.
// One that lacks even the history's start counts as having that much: it is copying a store, and will need what follows.
// The same goes for one that has been silent since before this leader's term.
func (c *catchUp) slowestHeardWithin(period, earliest time.Duration) uint64 {
	slowest := uint64(math.MaxUint64)
	if !c.isLeader() {
		return slowest
	}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if heardAt := max(c.heard[id], earliest); heardAt != 0 && c.Runtime.Elapsed()-heardAt < period && !c.space.isShort(id) {
			slowest = min(slowest, max(p.Match, c.history.start()))
		}
	})
	return slowest
}

func (c *catchUp) slowestExpected() uint64 {
	return c.slowestHeardWithin(expectedFor*c.ElectionTimeout, c.joinedAt)
}

// neededToCatchUp reports whether a follower may need the segments that only this leader keeps for it. A leader waits that long
// for a follower that is catching up, but not for one that has been silent for awaitedTimeouts.
func (c *catchUp) neededToCatchUp() bool {
	return c.tooFarBehind(c.slowestHeardWithin(awaitedTimeouts*c.ElectionTimeout, 0))
}

// keepSegments tells the node's log which entries the followers lack, and reports whether that has freed any segments.
// A disk that has less than another reserve to spare keeps none for them.
func (c *catchUp) keepSegments() (freed bool) {
	slowest := c.slowestExpected()
	if c.awaitsLead() {
		slowest = c.tail.base.Index // The group may come with a follower that lacks entries which would soon have left the memory.
	}
	if slowest >= c.applied.Load() || c.Log.NeedsSpace() {
		slowest = math.MaxUint64
	}
	freed = c.keeping && slowest > c.keptFor
	c.keeping, c.keptFor = slowest != math.MaxUint64, slowest
	c.Log.WAL.KeepAfter(c.shard, slowest)
	return freed
}

// awaitsLead reports whether this member is the preferred leader, has lately returned, and has yet to get its group back.
func (c *catchUp) awaitsLead() bool {
	return !c.isLeader() && c.preferred() == c.id && c.Runtime.Elapsed()-c.joinedAt < expectedFor*c.ElectionTimeout
}

// releaseSegments is keepSegments, if any segments are being kept.
func (c *catchUp) releaseSegments() (freed bool) { return c.keeping && c.keepSegments() }
