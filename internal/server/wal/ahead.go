package wal

import "bytes"

// ahead is how much a Scanner reads at once. A shard's entries lie apart, in files that were written past
// the page cache, so reading each alone would wait for the disk each time.
const ahead = 1 << 20

// Scanner is for one goroutine that reads, in order, much of what a shard had written when it began.
type Scanner struct {
	pins   *Pins
	start  Place // The window starts here.
	window []byte
}

// Scanner returns a new one.
func (p *Pins) Scanner() *Scanner { return &Scanner{pins: p} }

// Read is Pins.Read.
func (s *Scanner) Read(at Place, size int) ([]byte, error) {
	if !s.holds(at, size) && size < ahead {
		s.fill(at)
	}
	if !s.holds(at, size) { // The fill may have failed on a bad block that this read does not need.
		return s.pins.Read(at, size)
	}
	return bytes.Clone(s.window[at.Offset-s.start.Offset:][:size]), nil
}

func (s *Scanner) holds(at Place, size int) bool {
	skip := at.Offset - s.start.Offset
	return at.Segment == s.start.Segment && skip >= 0 && skip+int64(size) <= int64(len(s.window))
}

// fill reads as much as it can, but stays clear of the writer.
func (s *Scanner) fill(at Place) {
	size := ahead
	s.pins.with(at.Segment, func(written *segment) {
		if written.used > 0 {
			size = max(min(size, written.used-int(at.Offset)), 0)
		}
	})
	if cap(s.window) < size {
		s.window = make([]byte, size)
	}
	n, _ := s.pins.readAt(s.window[:size], at)
	s.start, s.window = at, s.window[:n]
}
