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

// pinned reports whether a segment is, or has just become, the last of the pins.
func (s *Store) pinned(segment wal.SegmentID, at position) bool {
	if n := len(s.pins); n > 0 && s.pins[n-1].segment.Compare(segment) >= 0 {
		return s.pins[n-1].segment == segment
	}
	if !s.log.PinIfDense(segment) {
		return false
	}
	s.pins = append(s.pins, pin{segment, at, at})
	return true
}

// unpinReleased lets go of the segments that sweeps have released, once no reader can still follow a pointer into them.
// The log's current segment may have been pinned again since its release, for newer contents, and then it stays.
func (s *Store) unpinReleased() {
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
func (s *Store) loadPins(p *pebble.DB) error {
	return scan(p, []byte{pinRow}, []byte{pinRow + 1}, func(key, row []byte) error {
		if len(key) != len(pin{}.key()) || len(row) != 16 {
			return corrupt("a pin is malformed")
		}
		segment := wal.SegmentID{Incarnation: binary.BigEndian.Uint64(key[1:]), Number: binary.BigEndian.Uint64(key[9:])}
		s.pins = append(s.pins, pin{segment, positionIn(row[:8]), positionIn(row)})
		s.log.Pin(segment)
		return nil
	})
}
