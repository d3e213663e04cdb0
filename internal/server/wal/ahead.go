package wal

import "github.com/ledgerlock/ledgerlock/internal/shared/host"

// ahead is the most that a Scanner fetches into the page cache at once. A shard's entries lie apart, in files that were written past
// that cache, so reading each alone would wait for the disk each time. It copies only its own, which may be a hundredth of them.
const ahead = 1 << 20

// Scanner is for one goroutine that reads, in order, much of what a shard had written when it began. It must be closed.
type Scanner struct {
	pins *Pins
	file host.File // This is the segment of the last read, or nil.
	// So many bytes from this place have been fetched.
	start   Place
	fetched int64
	step    int64 // It fetches this many bytes at once.
}

// Scanner returns a new one.
func (p *Pins) Scanner() *Scanner { return &Scanner{pins: p, step: ahead} }

// Limit bounds what it fetches at once, and so what the log's next write may have to wait for.
func (s *Scanner) Limit(size int) { s.step = int64(min(size, ahead)) }

// Read is Pins.Read.
func (s *Scanner) Read(at Place, size int) ([]byte, error) {
	if s.file == nil || at.Segment != s.start.Segment {
		s.Close()
		file, err := s.pins.open(at.Segment)
		if err != nil {
			return nil, orMissing(err)
		}
		s.file, s.start, s.fetched = file, at, 0
	}
	if at.Offset < s.start.Offset || at.Offset+int64(size) > s.start.Offset+s.fetched {
		s.fetch(at)
	}
	data := make([]byte, size)
	_, err := s.file.ReadAt(data, at.Offset)
	return data, orMissing(err)
}

// fetch takes as much as it can, but stays clear of the writer.
func (s *Scanner) fetch(at Place) {
	s.start, s.fetched = at, s.step
	s.pins.with(at.Segment, func(written *segment) {
		if written.used > 0 {
			s.fetched = max(min(s.step, int64(written.used)-at.Offset), 0)
		}
	})
	host.ReadAhead(s.file, at.Offset, s.fetched)
}

// Close releases the segment. The Scanner may be used again.
func (s *Scanner) Close() {
	if s.file != nil {
		_ = s.file.Close() // It was only read.
		s.file = nil
	}
}
