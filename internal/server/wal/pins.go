package wal

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// ErrMissing means that the log lacks bytes that it once held.
var ErrMissing = errors.New("a segment of the log is missing or cut short")

// Pins is one store's hold on segments. A store may leave contents where the log wrote them, so that
// they reach the disk once, and pins those segments. They then stay, but are no longer replayed.
type Pins struct {
	log   *Log
	shard uint32
}

// Pins returns a shard's hold. Every store must have pinned what it needs before the first Collect.
func (l *Log) Pins(shard uint32) *Pins { return &Pins{l, shard} }

// with runs f on a segment, if it exists.
func (p *Pins) with(id SegmentID, f func(*segment)) bool {
	p.log.mu.Lock()
	defer p.log.mu.Unlock()
	i, ok := p.log.segments.search(id)
	if ok {
		f(p.log.segments[i])
	}
	return ok
}

// PinIfDense pins a segment that is worth keeping. One written under a light load is mostly padding.
func (p *Pins) PinIfDense(id SegmentID) (pinned bool) {
	p.with(id, func(s *segment) {
		dense := len(s.pinnedBy) > 0 || (s.payload >= p.log.segmentSize/4 || p.log.isFilling(s)) && s.payload >= s.used/4*3
		if pinned = dense && !p.log.condemns(id); pinned {
			p.pin(s)
		}
	})
	return pinned
}

// isFilling reports whether a segment is the newest, and follows one that this process has filled, and that was worth keeping.
// The load that did so is likely to fill this one too. If it doesn't, the segment becomes an evacuee. The caller holds the lock.
func (l *Log) isFilling(s *segment) bool {
	n := len(l.segments)
	return n > 1 && s == l.segments[n-1] && s.used > 0 && len(l.segments[n-2].pinnedBy) > 0 &&
		l.segments[n-2].id == SegmentID{s.id.Incarnation, s.id.Number - 1} && l.segments[n-2].payload >= l.segmentSize/4*3
}

// Pin pins a segment that the store points into, and reports whether it exists.
func (p *Pins) Pin(id SegmentID) bool {
	return p.with(id, func(s *segment) {
		p.pin(s)
		s.stray = false
	})
}

// Has reports whether a segment exists.
func (p *Pins) Has(id SegmentID) bool { return p.with(id, func(*segment) {}) }

func (p *Pins) pin(s *segment) {
	if !slices.Contains(s.pinnedBy, p.shard) {
		s.pinnedBy = append(s.pinnedBy, p.shard)
		p.notePins(s, 1)
	}
}

// notePins follows the shard's pinning of a segment, with 1, or its unpinning, with -1.
func (p *Pins) notePins(s *segment, change int) {
	if _, weighed := s.weights[p.shard]; !weighed {
		s.unweighed += change
	}
	p.log.uncounted.put(s, true)
	p.log.reindex(s)
}

// Unpin lets a segment go.
func (p *Pins) Unpin(id SegmentID) { p.with(id, p.unpin) }

func (p *Pins) unpin(s *segment) {
	if i := slices.Index(s.pinnedBy, p.shard); i >= 0 {
		s.pinnedBy = slices.Delete(s.pinnedBy, i, i+1)
		p.notePins(s, -1)
	}
}

// PinAll pins the segments that exist now.
func (p *Pins) PinAll() {
	p.log.mu.Lock()
	defer p.log.mu.Unlock()
	for _, s := range p.log.segments {
		p.pin(s)
	}
}

// UnpinAllBut lets go of the segments that are not to be kept.
func (p *Pins) UnpinAllBut(keep func(SegmentID) bool) {
	p.log.mu.Lock()
	defer p.log.mu.Unlock()
	for _, s := range p.log.segments {
		if !keep(s.id) {
			p.unpin(s)
			p.unweigh(s)
		}
	}
}

// Read returns bytes of a pinned segment, unchecked.
func (p *Pins) Read(at Place, size int) ([]byte, error) {
	f, err := p.open(at.Segment)
	if err != nil {
		return nil, orMissing(err)
	}
	defer f.Close()
	data := make([]byte, size)
	_, err = f.ReadAt(data, at.Offset)
	return data, orMissing(err)
}

// BlankFrom reports whether a segment is missing, or has only zeros from a place on. It stops at the first block that has anything else.
func (p *Pins) BlankFrom(at Place) (bool, error) {
	f, err := p.open(at.Segment)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	defer f.Close()
	for block := make([]byte, host.BlockSize); err == nil; at.Offset += host.BlockSize {
		var n int
		if n, err = f.ReadAt(block, at.Offset); bytes.Count(block[:n], []byte{0}) < n {
			return false, nil
		}
	}
	if errors.Is(err, io.EOF) {
		return true, nil
	}
	return false, err
}

func orMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return ErrMissing
	}
	return err
}

func (p *Pins) open(segment SegmentID) (host.File, error) {
	f, err := p.log.dir.Open(segment.String())
	if err == nil {
		host.NoReadAhead(f)
	}
	return f, err
}
