package sim

import (
	"hash/crc32"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// point names an entry.
type point struct{ index, term uint64 }

func lastOf(p *pb.Promise) point { return point{p.GetLastIndex(), p.GetLastTerm()} }

// entry is what the frames have shown of one.
type entry struct {
	parent uint64 // the term of the entry before it
	sum    uint32
	leader uint64 // the latest term in which a leader has sent it
}

// shardLog is every entry of a shard that was ever sent, as a tree, and the path through it that is committed.
type shardLog struct {
	id        uint32
	parent    *shardLog // the shard that it is split from, if any
	born      uint64    // the index of the split that made it
	voters    []voters  // by rising index
	entries   map[point]*entry
	committed map[uint64]uint64      // terms, by index
	promises  map[uint64]*pb.Promise // the newest that each replica has anchored
	firstSent map[uint64]int         // for each index, the count of all shards' entries when the latest new one was sent
	highest   uint64                 // the highest index that is known to be committed
	readRound time.Duration          // when the latest round of heartbeats for reads began that a follower has answered
	// cancellations are the entries that would cancel a split of this shard, by child.
	cancellations map[uint32][]point
	// cancelled is set once a node has deleted its replica of this child, because its parent had committed one.
	cancelled bool
}

// sawEntry checks that an index and a term name one entry, with one log before it.
func (s *sim) sawEntry(l *shardLog, after, at point, kind raftpb.EntryType, data []byte) *entry {
	seen := entry{parent: after.term, sum: crc32.ChecksumIEEE(data)}
	e := l.entries[at]
	if e == nil {
		e = &seen
		s.entries++
		l.entries[at], l.firstSent[at.index] = e, s.entries
		if kind == raftpb.EntryNormal {
			s.sawRequests(l, at, data)
		} else {
			s.sawChange(l, at, kind, data)
		}
	} else if e.parent != seen.parent || e.sum != seen.sum {
		s.failf("shard %d has two entries %+v", l.id, at)
	}
	return e
}

// termAt follows a log back from its last entry to an index. An entry that was never sent hides the rest.
func (l *shardLog) termAt(last point, index uint64) (term uint64, known bool) {
	for last.index > index {
		if l.committed[last.index] == last.term && l.committed[index] != 0 {
			return l.committed[index], true
		}
		e := l.entries[last]
		if e == nil {
			return 0, false
		}
		last = point{last.index - 1, e.parent}
	}
	return last.term, last.index == index
}

// lacks reports whether the log that ends at last is known not to hold an entry.
func (l *shardLog) lacks(last, wanted point) bool {
	term, known := l.termAt(last, wanted.index)
	return last.index < wanted.index || known && term != wanted.term
}

// sawCommit takes someone's word that the log that ends at last is committed up to an index.
// Each index has one committed entry, and a majority has anchored a promise of it.
func (s *sim) sawCommit(l *shardLog, last point, index uint64) {
	term, known := l.termAt(last, index)
	if !known || index <= l.born || l.committed[index] == term {
		return
	}
	if !l.majority(point{index, term}, func(p *pb.Promise) bool { return !l.lacks(lastOf(p), point{index, term}) }) {
		s.failf("entry %d of term %d of shard %d is called committed, and the anchored promises are %v", index, term, l.id, l.promises)
	}
	l.highest = max(l.highest, index)
	for at := (point{index, term}); at.index > 0 && l.committed[at.index] != at.term; {
		if other := l.committed[at.index]; other != 0 {
			s.failf("shard %d has committed entry %d in term %d and in term %d", l.id, at.index, other, at.term)
			return
		}
		l.committed[at.index] = at.term
		e := l.entries[at]
		if e == nil {
			return
		}
		at = point{at.index - 1, e.parent}
	}
}

// promised checks a promise that has just been anchored against the one that it replaces, if any.
func (s *sim) promised(old, p *pb.Promise) {
	l := s.logOf(p)
	if p.Stamp.Compare(l.promises[p.Replica].GetStamp()) >= 0 {
		l.promises[p.Replica] = p
	}
	if old == nil {
		return
	}
	broken := ""
	switch last := lastOf(p); {
	case p.Term < old.Term:
		broken = "its term"
	case p.Term == old.Term && old.Vote != 0 && p.Vote != old.Vote:
		broken = "its vote"
	case p.Commit < old.Commit:
		broken = "its commit index"
	case !l.lacks(last, lastOf(old)) || p.Commit >= old.LastIndex:
	// Entries may go only where a leader of the promised term, or a later one, has others.
	case last.index == 0 || l.holds(lastOf(old), last) || last.term < old.Term && l.sentIn(last) < old.Term:
		broken = "its log"
	}
	if broken != "" {
		s.failf("a replica has forgotten %s: it promised {%v}, and now {%v}", broken, old, p)
	}
}

func (l *shardLog) holds(last, wanted point) bool {
	term, known := l.termAt(last, wanted.index)
	return known && term == wanted.term
}

func (l *shardLog) sentIn(at point) uint64 {
	if e := l.entries[at]; e != nil {
		return e.leader
	}
	return 0
}
