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
