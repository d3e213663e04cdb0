package store

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
)

// A store and a log that are from different times don't fit together: the store points into segments that are gone, or past what
// had been written to them. Such a pointer dangles. A segment is written from its start, so its last pointer shows whether any does.
// Zeros that anything follows are damage.

// Suspects are the chunks with unreadable contents that should not wait for a scrub to reach them, in order.
type Suspects struct {
	Damaged  []Chunk
	Dangling []Chunk // These are the damaged ones in the segments whose last pointer dangles.
}

// Suspect reads all contents in each segment whose last pointer dangles. It does so in the newest segment too,
// which a copy of a running directory may have caught half written. With an error of damage comes what it could find.
func (s *scrubber) Suspect() (found Suspects, err error) {
	err = s.db.use(func(p *pebble.DB) error {
		pins, damage := readPins(p)
		newest := len(pins) - 1
		for newest > 0 && !s.log.Has(pins[newest].segment) {
			newest--
		}
		for i, pin := range pins {
			cut, err := s.endsEarly(p, pin)
			if cut || err == nil && i >= newest || IsDamage(err) {
				err = s.readPinned(p, pin, cut, &found)
			}
			if IsDamage(err) {
				damage = err
			} else if err != nil {
				return err
			}
		}
		return damage
	})
	return found, err
}

func (p pin) pointerKeys() (from, to []byte) {
	return p.first.chunk().key(pointersRow), (p.last + 1).key(pointersRow)
}

func (s *scrubber) readPinned(p *pebble.DB, pin pin, cut bool, found *Suspects) error {
	from, to := pin.pointerKeys()
	return scan(p, from, to, func(key, row []byte) error {
		err := readPointed(s.log, key, row, everything, func(position, []byte) {})
		damage, ok := errors.AsType[*ContentsError](err)
		if !ok {
			return err
		}
		found.Damaged = append(found.Damaged, damage.Chunk)
		if cut {
			found.Dangling = append(found.Dangling, damage.Chunk)
		}
		return nil
	})
}

// endsEarly reports whether the last pointer into a segment dangles.
func (s *scrubber) endsEarly(p *pebble.DB, pin pin) (bool, error) {
	from, to := pin.pointerKeys()
	rows, err := p.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return false, err
	}
	defer rows.Close()
	for rows.Last(); rows.Valid(); rows.Prev() {
		row, err := rows.ValueAndErr()
		ps, malformed := parsePointers(positionIn(rows.Key()), row)
		if err = cmp.Or(err, malformed); err != nil {
			return false, err
		}
		if n := len(ps.list); n > 0 { // Mending may have emptied the row.
			const lastBytes = 8 // No request ends in so many zeros.
			return s.log.BlankFrom(wal.Place{Segment: ps.segment, Offset: int64(ps.list[n-1].offset + ps.list[n-1].size - lastBytes)})
		}
	}
	return false, rows.Error()
}
