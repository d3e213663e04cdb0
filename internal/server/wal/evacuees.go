package wal

import "slices"

// Shards share segments, so one stays for as long as any store points into it. Each store tells the log how many bytes
// it points to, which is its weight there. From those the log names the evacuees: the segments that all stores should copy
// their contents out of (store/evacuate.go). Weights are only advice. A segment still goes only once nobody pins it.

const (
	// A segment is sparse once the stores' weights are below so many tenths of its size. One is pinned only
	// if three quarters of it are entries, so that takes a loss. A store copies at most 2.4 bytes for each that this frees.
	sparseTenths = 7
	// leastGain is what a sparse segment must give back, in bytes. The tables of a step take some blocks too.
	leastGain = 32 << 10
	// maxEvacuees keeps the stores in step, since a segment's space comes back only when the last of them has left it.
	maxEvacuees = 16
)

// Weigh tells the log how many bytes of a segment the store points to. That still counts after Unpin,
// since the other stores will soon follow a retention out of the segment, and copy far less that way.
func (p *Pins) Weigh(id SegmentID, bytes int64) {
	if p.with(id, func(s *segment) { p.weigh(s, bytes) }) {
		p.log.measure(id) // Evacuees needs this, and can't wait for the disk.
	}
}

func (p *Pins) weigh(s *segment, bytes int64) {
	before, weighed := s.weights[p.shard]
	if !weighed && slices.Contains(s.pinnedBy, p.shard) {
		s.unweighed--
	}
	if s.weights == nil {
		s.weights = map[uint32]int64{}
	}
	s.weights[p.shard] = bytes
	s.weight += bytes - before
	p.log.reindex(s)
}

func (p *Pins) unweigh(s *segment) {
	before, weighed := s.weights[p.shard]
	if !weighed {
		return
	}
	if slices.Contains(s.pinnedBy, p.shard) {
		s.unweighed++
	}
	delete(s.weights, p.shard)
	s.weight -= before
	p.log.reindex(s)
}

// Unweigh takes that back. The segment is no evacuee while a shard pins it without a weight, since that one may not be able to leave.
func (p *Pins) Unweigh(id SegmentID) { p.with(id, p.unweigh) }

// UnweighAll is Unweigh for every segment.
func (p *Pins) UnweighAll() {
	p.log.mu.Lock()
	defer p.log.mu.Unlock()
	for _, s := range p.log.segments {
		p.unweigh(s)
	}
}

// Evacuees returns the segments that the store should leave next, oldest first.
// All stores together copy at most room bytes before any of these can go.
func (p *Pins) Evacuees(room int64) (own []SegmentID) {
	l := p.log
	l.mu.Lock()
	defer l.mu.Unlock()
	chosen, taken := 0, int64(0)
	for _, s := range l.evacuable.after(l.guarded()) {
		mayGrow := s == l.segments[len(l.segments)-1]
		if mayGrow || s.weight > room || l.needed(s) || l.held(s) {
			continue
		}
		// It counts with its size, so that a store which is ahead of the others gets no more room by having copied.
		if taken += s.size; chosen == maxEvacuees || chosen > 0 && taken > room {
			break
		}
		if chosen++; slices.Contains(s.pinnedBy, p.shard) {
			own = append(own, s.id)
		}
	}
	return own
}

// isEvacuable reports whether a segment is worth leaving, and all who pin it can.
func (l *Log) isEvacuable(s *segment) bool {
	sparse := 10*s.weight < sparseTenths*s.size && s.size-s.weight >= leastGain
	return len(s.pinnedBy) > 0 && s.unweighed == 0 && (sparse || l.condemns(s.id))
}

// Condemn makes evacuees of all segments up to one, however dense they are. If that is the current one, the next write starts another.
func (l *Log) Condemn(through SegmentID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if through == l.condemned {
		return
	}
	l.condemned = through
	l.evacuable = slices.DeleteFunc(slices.Clone(l.segments), func(s *segment) bool { return !l.isEvacuable(s) })
}

// condemns needs the lock.
func (l *Log) condemns(id SegmentID) bool { return id.Compare(l.condemned) <= 0 }

// MustMoveOn reports whether a condemned segment can go only after a write. Even a Write without records then starts another.
// That holds for the newest, and for all until this process has written, which a node without replicas has no other reason to do.
func (l *Log) MustMoveOn() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return false
	}
	newest := l.segments[len(l.segments)-1]
	return l.condemns(newest.id) || newest.used == 0 && l.condemns(l.segments[0].id)
}

// Unstoring returns the shards whose stores have yet to take entries from the segments up to one, in order.
func (l *Log) Unstoring(through SegmentID) (shards []uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.neededSegments() {
		for shard, highest := range s.highest {
			if highest > l.stored[shard] && s.id.Compare(through) <= 0 && !slices.Contains(shards, shard) {
				shards = append(shards, shard)
			}
		}
	}
	slices.Sort(shards)
	return shards
}

// Newest returns the segment that has the last write that has returned, or the zero value if there is none.
func (l *Log) Newest() SegmentID {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.segments) == 0 {
		return SegmentID{}
	}
	return l.segments[len(l.segments)-1].id
}
