package wal

import "slices"

// A segment that a start does not replay, and that no store points into, is a stray. The node may have stopped just before
// it would have deleted that one. But an operator may also have put it there, because it has the last copy of something.
// So every replica searches the strays before they go.

// HasStrays reports whether there are any, as far as the stores that have been opened can tell.
func (l *Log) HasStrays() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.ContainsFunc(l.segments, func(s *segment) bool { return s.stray })
}

// Stray reports whether a segment is a stray, and whether a pin or a guard keeps it anyway.
func (l *Log) Stray(id SegmentID) (stray, pinned bool) {
	l.Pins(0).with(id, func(s *segment) { stray, pinned = s.stray, len(s.pinnedBy) > 0 || id.Compare(l.guarded()) <= 0 })
	return stray, pinned
}
