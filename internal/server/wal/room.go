package wal

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// ErrNoRoom means that the disk has no space for a new segment. Nothing was written, and the write may be tried again.
var ErrNoRoom = errors.New("there is no room for a new segment")

// A segment's space is set aside when it is made, and what a process leaves unused stays so until the segment goes.
// So the first segment of each start is small, and each next one is twice as large, up to the log's segment size.
const firstSegment = 512 << 10

// growth is how a log takes space.
type growth struct {
	last    int          // This is the size of the last segment that this process made. It belongs to the writer.
	limit   atomic.Int64 // This limits the size of new segments, unless it is 0.
	written atomic.Int64 // This process has made this many bytes of segments.
}

// LimitSegments keeps new segments within a size, unless one write needs more.
func (l *Log) LimitSegments(size int64) { l.growth.limit.Store(max(size, 1)) }

// Taken is the size of all the segments that this process has made, those that have gone included.
func (l *Log) Taken() int64 { return l.growth.written.Load() }

// Unstored is the size of the entries in the segments that a store has yet to take in. It looks at those that this process
// has written, newest first, up to some bytes of them.
func (l *Log) Unstored(within int64) (total int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range slices.Backward(l.segments) {
		if s.used == 0 || within <= 0 {
			break
		}
		if l.needed(s) {
			total += int64(s.payload)
		}
		within -= int64(s.used)
	}
	return total
}

// startSegment makes the next segment, with room for at least a batch of some size.
func (l *Log) startSegment(incarnation uint64, batch int) error {
	size := min(max(firstSegment, 2*l.growth.last), l.segmentSize)
	if limit := l.growth.limit.Load(); limit > 0 {
		size = int(min(int64(size), limit))
	}
	size = max(batch, wholeBlocks(size))
	before := l.next
	err := l.createSegment(incarnation, size)
	if host.NoRoom(err) && l.next == before {
		return fmt.Errorf("%w: %w", ErrNoRoom, err)
	}
	l.growth.last = size
	l.growth.written.Add(int64(size))
	return err
}

// StartsHeld counts the starts of the node that have left segments which the shard's store still has to take in.
func (p *Pins) StartsHeld() int {
	p.log.mu.Lock()
	defer p.log.mu.Unlock()
	starts := map[uint64]bool{}
	for _, s := range p.log.neededSegments() {
		if s.highest[p.shard] > p.log.stored[p.shard] {
			starts[s.id.Incarnation] = true
		}
	}
	return len(starts)
}

// HoldsOldest reports whether the shard pins the oldest of all the segments that are pinned.
func (p *Pins) HoldsOldest() bool {
	p.log.mu.Lock()
	defer p.log.mu.Unlock()
	i := slices.IndexFunc(p.log.segments, func(s *segment) bool { return len(s.pinnedBy) > 0 })
	return i >= 0 && slices.Contains(p.log.segments[i].pinnedBy, p.shard)
}

// Size estimates the shard's part of the segments that it pins, in bytes. Those that pin one count for equal parts of it.
func (p *Pins) Size() int64 {
	l := p.log
	l.mu.Lock()
	changed := l.uncounted
	l.uncounted = nil
	l.mu.Unlock()
	for _, s := range changed {
		l.measure(s.id)
		p.with(s.id, l.count)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.parts[p.shard]
}

// measure looks up the size of a segment's file, which never changes. That stays 0 if it can't be had.
func (l *Log) measure(id SegmentID) {
	p, known := l.Pins(0), true
	p.with(id, func(s *segment) { known = s.size > 0 })
	if known {
		return
	}
	f, err := l.dir.Open(id.String())
	if err != nil {
		return
	}
	defer f.Close()
	size, _ := f.Size()
	p.with(id, func(s *segment) {
		s.size = max(s.size, size)
		l.count(s)
		l.reindex(s)
	})
}
