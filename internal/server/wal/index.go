package wal

import "slices"

// A log may have a hundred thousand segments, and each write needs its lock. So nothing that runs again and again visits them all.
// Nearly all of them are pinned, dense, and have only entries that the stores hold. The index lists the others.

// segmentSet is some segments, the oldest first.
type segmentSet []*segment

// search returns where a segment is or would be, and whether it is there.
func (set segmentSet) search(id SegmentID) (int, bool) {
	return slices.BinarySearchFunc(set, id, func(s *segment, id SegmentID) int { return s.id.Compare(id) })
}

// after returns the segments that are newer than one.
func (set segmentSet) after(id SegmentID) segmentSet {
	i, found := set.search(id)
	if found {
		i++
	}
	return set[i:]
}

// put adds a segment or takes it out.
func (set *segmentSet) put(s *segment, belongs bool) {
	switch i, found := set.search(s.id); {
	case belongs && !found:
		*set = slices.Insert(*set, i, s)
	case !belongs && found && i < len(*set)/2: // The oldest go most often, so this moves the shorter side.
		copy((*set)[1:], (*set)[:i])
		(*set)[0] = nil
		*set = (*set)[1:]
	case !belongs && found:
		*set = slices.Delete(*set, i, i+1)
	}
}

// index is derived from the segments. The log's lock guards it.
type index struct {
	// unstored has every segment that is needed, and perhaps some that were until a store's last checkpoint.
	unstored segmentSet
	// unpinned has the segments that no store pins.
	unpinned segmentSet
	// evacuable has those that are sparse or condemned, and that all who pin them have weighed.
	evacuable segmentSet
	// parts is what Pins.Size returns for each shard, but for what has happened to the segments in uncounted.
	parts     map[uint32]int64
	uncounted segmentSet
}

// reindex follows a change to a segment's pins, weights or size.
func (l *Log) reindex(s *segment) {
	l.unpinned.put(s, len(s.pinnedBy) == 0)
	l.evacuable.put(s, l.isEvacuable(s))
}

// neededSegments returns the segments with entries that no store has yet.
func (l *Log) neededSegments() segmentSet {
	l.unstored = slices.DeleteFunc(l.unstored, func(s *segment) bool { return !l.needed(s) })
	return l.unstored
}

// count divides a segment's size among the shards that pin it now.
func (l *Log) count(s *segment) {
	for _, shard := range s.countedFor {
		l.parts[shard] -= s.part
	}
	s.countedFor, s.part = slices.Clone(s.pinnedBy), s.size/int64(max(len(s.pinnedBy), 1))
	for _, shard := range s.countedFor {
		l.parts[shard] += s.part
	}
}

// forget takes out a segment that nobody pins or needs.
func (l *Log) forget(s *segment) {
	l.count(s)
	for _, set := range [...]*segmentSet{&l.segments, &l.unstored, &l.unpinned, &l.uncounted} {
		set.put(s, false)
	}
}
