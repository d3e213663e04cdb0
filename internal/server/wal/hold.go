package wal

import (
	"fmt"
	"slices"
	"syscall"
)

// Hold keeps segments until a replica has searched them for contents that its store lacks. Unlike a pin, it is no store's.
type Hold struct {
	log      *Log
	segments []SegmentID // The oldest is first. The log's lock guards this.
}

// Hold keeps the segments that exist now, and lists them. It takes the place of the shard's last hold.
func (l *Log) Hold(shard uint32) (*Hold, []SegmentID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := &Hold{log: l}
	for _, s := range l.segments {
		h.segments = append(h.segments, s.id)
	}
	l.holds[shard] = h
	return h, slices.Clone(h.segments)
}

func (l *Log) held(s *segment) bool {
	for _, h := range l.holds {
		if _, ok := slices.BinarySearchFunc(h.segments, s.id, SegmentID.Compare); ok {
			return true
		}
	}
	return false
}

// Read returns every intact record of a segment, of any shard. With an error come those that it could read.
func (h *Hold) Read(id SegmentID) (records []*Record, _ error) {
	errorsBefore := h.log.ioErrors.Load()
	err := h.log.readIfPresent(id, func(b batch, _ bool) bool {
		records = append(records, b.records...)
		return true
	})
	if err == nil && h.log.ioErrors.Load() != errorsBefore {
		err = fmt.Errorf("%s/%s: %w", h.log.dir, id, syscall.EIO)
	}
	return records, err
}

// Release lets a segment go.
func (h *Hold) Release(id SegmentID) {
	h.log.mu.Lock()
	defer h.log.mu.Unlock()
	if i, held := slices.BinarySearchFunc(h.segments, id, SegmentID.Compare); held {
		h.segments = slices.Delete(h.segments, i, i+1)
	}
}

// ReleaseAll ends the hold.
func (h *Hold) ReleaseAll() {
	h.log.mu.Lock()
	defer h.log.mu.Unlock()
	h.segments = nil
}

// Guard keeps all segments up to one, for stores that are not open, and so can't say which of them they point into.
// Only its owner changes it. It costs the same however many segments it keeps.
type Guard struct {
	log     *Log
	through SegmentID // The log's lock guards this.
}

// Guard returns one that keeps nothing yet.
func (l *Log) Guard() *Guard { return &Guard{log: l} }

// KeepAll keeps the segments that exist now.
func (g *Guard) KeepAll() { g.KeepThrough(g.log.Newest()) }

// KeepThrough keeps the segments up to one, and no others.
func (g *Guard) KeepThrough(id SegmentID) {
	l := g.log
	l.mu.Lock()
	defer l.mu.Unlock()
	g.through = id
	l.guards = slices.DeleteFunc(l.guards, func(other *Guard) bool { return other == g })
	if id != (SegmentID{}) {
		l.guards = append(l.guards, g)
	}
}

// Release keeps none.
func (g *Guard) Release() { g.KeepThrough(SegmentID{}) }

// guarded returns the newest segment that any guard keeps, or the zero value.
func (l *Log) guarded() (newest SegmentID) {
	for _, g := range l.guards {
		if g.through.Compare(newest) > 0 {
			newest = g.through
		}
	}
	return newest
}
