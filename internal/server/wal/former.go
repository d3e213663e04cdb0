package wal

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The log forgets a replica that is deleted, but a node may keep its store and the segments of that time.
// A salvage then needs the entries after the store's last checkpoint, so they are read again.

// searchedWhole is how many of the latest segments are read to their end in search of a former replica. In the others,
// the first batch has to name it, as it does unless the replica began and ended in that one segment.
const searchedWhole = 8

// WasCurrent reports whether a shard was in the log when that was opened. If not, Open may have found some of its
// records in segments that other shards need, and only FormerFragments finds all.
func (l *Log) WasCurrent(shard uint32) bool { return l.current[shard] }

// FormerFragments returns the fragments that Open would have found of a replica's log just before it was deleted.
// Is recognizes its promises, and it wrote in no segment after newest.
func (l *Log) FormerFragments(newest SegmentID, is func(*pb.Promise) bool) ([]*Record, error) {
	ids := slices.DeleteFunc(l.Segments(), func(id SegmentID) bool { return id.Compare(newest) > 0 })
	ids, err := l.untilLastWrite(ids, is)
	if err == nil {
		ids, err = l.live(ids)
	}
	if err != nil {
		return nil, err
	}
	found, shard := newFragmentFinder(), uint32(0)
	for _, id := range ids {
		first := true
		err := l.readIfPresent(id, func(b batch, afterGap bool) bool {
			if afterGap {
				found.gap()
			}
			for _, r := range b.records {
				if !is(r.Promise) {
					continue
				}
				if first && r.Kind != carry { // Only a promise that is carried over shows that no segment is missing before this one.
					found.gap()
				}
				found.add(r)
				first, shard = false, r.Promise.Shard
			}
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	return found.fragments[shard], nil
}

// untilLastWrite drops the segments after the last one that has a record of a replica.
func (l *Log) untilLastWrite(ids []SegmentID, is func(*pb.Promise) bool) ([]SegmentID, error) {
	for i, id := range slices.Backward(ids) {
		wrote := false
		err := l.readIfPresent(id, func(b batch, afterGap bool) bool {
			wrote = slices.ContainsFunc(b.records, func(r *Record) bool { return is(r.Promise) })
			return !wrote && (afterGap || len(ids)-i <= searchedWhole)
		})
		if wrote || err != nil {
			return ids[:i+1], err
		}
	}
	return nil, nil
}

// readIfPresent is readSegment for a segment that may have been collected meanwhile.
func (l *Log) readIfPresent(id SegmentID, visit func(b batch, afterGap bool) bool) error {
	if err := l.readSegment(id, visit); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
