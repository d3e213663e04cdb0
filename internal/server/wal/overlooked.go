package wal

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A start goes on without a segment that is missing or can't be read, and what it then writes doesn't list that one. So no later start
// replays it, though it may be whole again. A replica that is stale for lack of it keeps it on the disk, and looks for it here.

type overlooked struct {
	opened       []SegmentID     // Open found these segments. This is never changed.
	openedInPart bool            // Open met an I/O error.
	ioErrors     atomic.Int64    // This counts the reads that have met one.
	searched     map[uint32]bool // There is no more to find for these shards. The log's lock guards this.
}

// FindOverlooked adds to a replica's Fragments those that Open would have found just after the start in which the replica made a promise,
// or after the next one. It reads the disk only once, unless it meets an I/O error.
func (l *Log) FindOverlooked(p *pb.Promise) error {
	l.mu.Lock()
	searched, errorsBefore := l.searched[p.Shard], l.ioErrors.Load()
	l.mu.Unlock()
	if searched {
		return nil
	}
	next := slices.IndexFunc(l.opened, func(id SegmentID) bool { return id.Incarnation > p.Stamp.GetIncarnation() })
	if next < 0 {
		next = len(l.opened)
	}
	var found []*Record
	for _, id := range l.opened[max(next-1, 0):min(next+1, len(l.opened))] {
		if id.Incarnation == l.opened[len(l.opened)-1].Incarnation && !l.openedInPart { // Open has read just that.
			continue
		}
		more, err := l.FormerFragments(SegmentID{id.Incarnation, math.MaxUint64}, func(other *pb.Promise) bool {
			return other.Shard == p.Shard && other.Replica == p.Replica
		})
		if err != nil {
			return err
		}
		found = append(found, more...)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.searched[p.Shard] {
		l.fragments[p.Shard], l.searched[p.Shard] = withFragments(l.fragments[p.Shard], found), l.ioErrors.Load() == errorsBefore
	}
	return nil
}

// withFragments returns some fragments with those others that add anything, oldest first. It changes neither list.
func withFragments(known, others []*Record) []*Record {
	for _, f := range others {
		covers := func(k *Record) bool { return k.Promise.EqualVT(f.Promise) && len(k.Entries) >= len(f.Entries) }
		if !slices.ContainsFunc(known, covers) {
			at := slices.IndexFunc(known, func(k *Record) bool { return k.Promise.Stamp.Compare(f.Promise.Stamp) > 0 })
			if at < 0 {
				at = len(known)
			}
			known = slices.Insert(slices.Clone(known), at, f)
		}
	}
	return known
}
