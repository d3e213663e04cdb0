package store

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
)

// pin is a segment that pointers lead into. Its row holds the positions of the first and the last.
type pin struct {
	segment     wal.SegmentID
	first, last position
	// weight is the size of the contents that they lead to, if it is weighed. Otherwise it is read again, but not before weighAt.
	weight   int64
	weighed  bool
	weighAt  time.Duration
	failures int // So many evacuations have met contents in it that they could not read.
}

func (p pin) key() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{pinRow}, p.segment.Incarnation), p.segment.Number)
}

// pinSet is the segments that a store points into. It belongs to whoever writes a checkpoint.
type pinSet struct {
	db      *db
	log     *wal.Pins
	elapsed func() time.Duration

	pins     []pin // The oldest is first.
	released []pin // An evacuation has released these, but a snapshot may still need them.
	// allWeighed says that every pin is known to be weighed, so that nobody has to look.
	allWeighed bool
}

// pinned reports whether a segment is, or has just become, the last of the pins.
func (s *pinSet) pinned(segment wal.SegmentID, at position) bool {
	if n := len(s.pins); n > 0 && s.pins[n-1].segment.Compare(segment) >= 0 {
		return s.pins[n-1].segment == segment
	}
	if !s.log.PinIfDense(segment) {
		return false
	}
	s.pins = append(s.pins, pin{segment: segment, first: at, last: at, weighed: true})
	return true
}

// pointTo puts pointers to the requests of some records in a batch, with their pins. It returns those that must be copied instead.
func (s *pinSet) pointTo(b *pebble.Batch, rs *records) (c copies) {
	var scratch pointers
	touched := max(len(s.pins)-1, 0)
	for chunk := range rs.chunks {
		c.add(s.writePointers(b, chunk, &scratch))
	}
	for _, p := range s.pins[touched:] {
		_ = b.Set(p.key(), p.last.appendTo(p.first.appendTo(nil)), nil)
		if p.weighed {
			s.log.Weigh(p.segment, p.weight)
		}
	}
	return c
}

// pinsMoreThan reports whether more than so many segments have pointers before a position.
func (s *pinSet) pinsMoreThan(count int, before position) bool {
	return len(s.pins) > count && s.pins[count].first < before
}

// find returns the number of a segment's pin.
func (s *pinSet) find(segment wal.SegmentID) (int, bool) {
	return slices.BinarySearchFunc(s.pins, segment, func(p pin, id wal.SegmentID) int { return p.segment.Compare(id) })
}

// release takes out pins whose rows have been deleted durably.
func (s *pinSet) release(pins []pin) {
	s.released = append(s.released, pins...)
	s.pins = slices.DeleteFunc(s.pins, func(p pin) bool { return slices.Contains(pins, p) })
}

// unpinReleased lets go of the segments that have been released, once no reader can still follow a pointer into them.
// The log's current segment may have been pinned again since its release, for newer contents, and then it stays.
func (s *pinSet) unpinReleased() {
	if len(s.released) == 0 || !s.db.quiet() {
		return
	}
	for _, released := range s.released {
		if _, pinnedAgain := s.find(released.segment); !pinnedAgain {
			s.log.Unpin(released.segment)
		}
	}
	s.released = nil
}

// loadPins pins the segments that the store points into. One that is missing or damaged costs only its contents, which can be mended.
func (s *pinSet) loadPins(p *pebble.DB) error {
	pins, err := readPins(p)
	if s.log != nil {
		s.log.UnweighAll() // The shard may still pin segments for an earlier store, which this one will never leave.
	}
	for _, pin := range pins {
		s.log.Pin(pin.segment)
	}
	s.pins = pins
	return err
}

// readPins returns a store's pins, the oldest first. With an error come those that it could read.
func readPins(p *pebble.DB) (pins []pin, err error) {
	err = scan(p, []byte{pinRow}, []byte{pinRow + 1}, func(key, row []byte) error {
		if len(key) != len(pin{}.key()) || len(row) != 16 {
			return corrupt("a pin is malformed")
		}
		segment := wal.SegmentID{Incarnation: binary.BigEndian.Uint64(key[1:]), Number: binary.BigEndian.Uint64(key[9:])}
		pins = append(pins, pin{segment: segment, first: positionIn(row[:8]), last: positionIn(row)})
		return nil
	})
	return pins, err
}
