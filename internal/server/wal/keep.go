package wal

import "math"

// KeepAfter keeps the segments with a shard's entries after an index, though its store may have them, so that a follower can be
// sent them. They are not replayed at a start. The largest index keeps none.
func (l *Log) KeepAfter(shard uint32, index uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.keptAfter[shard] = index; index == math.MaxUint64 {
		delete(l.keptAfter, shard)
	}
}

func (l *Log) kept(s *segment) bool {
	for shard, index := range l.keptAfter {
		if s.highest[shard] > index {
			return true
		}
	}
	return s.readers > 0
}

// ReadIfKept returns bytes of a segment, unchecked, or ErrMissing if the log has let that go.
func (l *Log) ReadIfKept(at Place, size int) ([]byte, error) {
	p := &Pins{log: l}
	if !p.with(at.Segment, func(s *segment) { s.readers++ }) {
		return nil, ErrMissing
	}
	defer p.with(at.Segment, func(s *segment) { s.readers-- })
	return p.Read(at, size)
}
