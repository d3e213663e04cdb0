package store

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
)

// pin is a segment that pointers lead into. Its row holds the positions of the first and the last.
type pin struct {
	segment     wal.SegmentID
	first, last position
}

func (p pin) key() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{pinRow}, p.segment.Incarnation), p.segment.Number)
}

// pinSet is the segments that a store points into. It belongs to whoever writes a checkpoint.
type pinSet struct {
	db  *db
	log *wal.Pins

	pins     []pin // The oldest is first.
	released []pin // A sweep has released these, but a snapshot may still need them.
}

// pinned reports whether a segment is, or has just become, the last of the pins.
func (s *pinSet) pinned(segment wal.SegmentID, at position) bool {
	if n := len(s.pins); n > 0 && s.pins[n-1].segment.Compare(segment) >= 0 {
		return s.pins[n-1].segment == segment
	}
	if !s.log.PinIfDense(segment) {
		return false
	}
	s.pins = append(s.pins, pin{segment, at, at})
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
	}
	return c
}

// pinsMoreThan reports whether more than so many segments have pointers before a position.
func (s *pinSet) pinsMoreThan(count int, before position) bool {
	return len(s.pins) > count && s.pins[count].first < before
}

// deletePins deletes the rows of some pins.
func (s *pinSet) deletePins(b *pebble.Batch, done func(pin) bool) {
	for _, pin := range s.pins {
		if done(pin) {
			_ = b.Delete(pin.key(), nil)
		}
	}
}

// releasePins follows deletePins, once its batch is durable.
func (s *pinSet) releasePins(done func(pin) bool) {
	for _, pin := range s.pins {
		if done(pin) {
			s.released = append(s.released, pin)
		}
	}
	s.pins = slices.DeleteFunc(s.pins, done)
}

// unpinReleased lets go of the segments that sweeps have released, once no reader can still follow a pointer into them.
// The log's current segment may have been pinned again since its release, for newer contents, and then it stays.
func (s *pinSet) unpinReleased() {
	if len(s.released) == 0 || !s.db.quiet() {
		return
	}
	for _, released := range s.released {
		if !slices.ContainsFunc(s.pins, func(p pin) bool { return p.segment == released.segment }) {
			s.log.Unpin(released.segment)
		}
	}
	s.released = nil
}

// loadPins pins the segments that the store points into. One that is missing or damaged costs only its contents, which can be mended.
func (s *pinSet) loadPins(p *pebble.DB) error {
	pins, err := readPins(p)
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
		pins = append(pins, pin{segment, positionIn(row[:8]), positionIn(row)})
		return nil
	})
	return pins, err
}
