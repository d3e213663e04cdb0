package store

import (
	"bytes"
	"encoding/binary"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A contents retention drops a version's contents some time after the next version has replaced it.
// Heads keep theirs, and every receipt stays. No verdict depends on it, so each replica acts alone.
//
// Time is the store's age: the monotonic time for which it has been open, over all its starts.
// That never runs ahead of real time, so a wild clock can't drop anything early.

// A sweep copies each object's last contents in its range, and the next sweep drops most of them again.
// So the wider its range, the less is copied for each commit.
const (
	maxGather = 30 * time.Second // A mark that is due may wait this long for those behind it.
	// These bound the work of one sweep, since the next checkpoint waits for it.
	marksPerSweep, segmentsPerSweep, recordBytesPerSweep = 128, 16, 32 << 20
	contentBytesPerSweep                                 = 512 << 20
)

func (c *collector) age() time.Duration { return c.ageAtZero + c.elapsed() }

func (c *collector) loadAge(p *pebble.DB) error {
	age, err := get(p, []byte{ageRow})
	c.ageAtZero = time.Duration(wal.NewCursor(age).Number()) - c.elapsed()
	return err
}

// writeMark notes the age at which the store first held an entry. The last mark must be of the entry in the applied row,
// and in the same batch, since it stands in for that row. Any other may have 0 for a term.
func (s *Store) writeMark(b *pebble.Batch, entry Point) {
	age := binary.AppendUvarint(nil, uint64(s.age()))
	_ = b.Set([]byte{ageRow}, age, nil)
	s.saveScrub(b)
	_ = b.Set(firstOf(entry.Index+1).key(markRow), binary.AppendUvarint(age, entry.Term), nil)
}

// sweepRange is the work of one sweep. It is empty if nothing is due.
type sweepRange struct {
	from, to position
	late     bool // The range is part of a backlog.
}

// due returns the range for the next sweep. Contents go with their history, so a mark is also due once it is behind the horizon.
// The first mark waits for those that follow it closely. Beyond them the range takes in all that are due, up to its bounds.
func (c *collector) due(p *pebble.DB, r Retention, confirmed *time.Duration) (due sweepRange, err error) {
	if due.from, err = getPosition(p, sweptRow); err != nil {
		return due, err
	}
	gather, horizon, now := maxGather, firstOf(r.Horizon), c.age()
	if r.Contents > 0 {
		gather = min(gather, r.Contents/2)
	}
	tooWide := c.widthLimit(p, due.from)
	var firstAge time.Duration
	var ends []position
	marks, gathering := 0, true
	due.to = due.from
	err = scan(p, (due.from + 1).key(markRow), []byte{markRow + 1}, func(key, row []byte) error {
		at, age := positionIn(key), time.Duration(wal.NewCursor(row).Number())
		if marks++; marks == 1 {
			firstAge, due.late = age, at <= horizon || now-age > 2*gather+r.Contents
		} else if age-firstAge > gather || due.to <= horizon && horizon < at {
			gathering = false
		}
		isDue := at <= horizon || r.Contents > 0 && now-age >= r.Contents
		if isDue && at > horizon && confirmed != nil && c.ageAtZero+*confirmed-age < r.Contents {
			isDue = false
			c.unconfirmed.Store(true)
		}
		switch {
		case marks > marksPerSweep, !gathering && (!isDue || tooWide(at)):
			return errStop
		case !isDue:
			due.to = due.from
			return errStop
		}
		due.to, ends = at, append(ends, at)
		return nil
	})
	if err == nil && due.to > due.from && len(ends) > 1 {
		due.to = endWithinContents(p, due.from, ends)
	}
	return due, err
}

// endWithinContents returns the last of some rising positions that a sweep may reach, given the contents in tables, or else the first.
// The marks of a copy all have one age, so they gather however much lies between them.
func endWithinContents(p *pebble.DB, from position, ends []position) position {
	limit, err := keyAtSize(p, from.key(contentsRow), contentBytesPerSweep)
	for len(ends) > 1 && (err != nil || bytes.Compare(ends[len(ends)-1].key(contentsRow), limit) > 0) {
		ends = ends[:len(ends)-1]
	}
	return ends[len(ends)-1]
}

// widthLimit returns a function that reports whether sweeping from one position to another would hold up the next checkpoint for long.
func (c *collector) widthLimit(p *pebble.DB, from position) func(to position) bool {
	furthest := sync.OnceValues(func() ([]byte, error) { return keyAtSize(p, from.key(recordsRow), recordBytesPerSweep) })
	return func(to position) bool {
		if c.segments.pinsMoreThan(segmentsPerSweep, to) {
			return true
		}
		limit, err := furthest()
		return err != nil || bytes.Compare(to.key(recordsRow), limit) > 0
	}
}

// affordable returns how far a sweep may go toward a position, if all the contents that it may copy are to fit in a size.
// Those that earlier sweeps could not read don't count, since they would keep it from ever making room.
func affordable(p *pebble.DB, from, to position, size int64) (position, error) {
	err := scan(p, from.key(pointersRow), to.key(pointersRow), func(key, row []byte) error {
		ps, err := parsePointers(positionIn(key), row)
		size -= ps.weight()
		if err == nil && size < 0 {
			to, err = positionIn(key), errStop
		}
		return err
	})
	return to, err
}

// sweep drops some of the contents that were replaced longer ago than the retention, and reports whether any were due.
func (c *collector) sweep(r Retention, advice Advice) (swept bool, _ error) {
	var due sweepRange
	err := c.db.use(func(p *pebble.DB) (err error) {
		if due, err = c.due(p, r, advice.Confirmed); err == nil && due.from < due.to && advice.Scarce {
			due.to, err = affordable(p, due.from, due.to, advice.Room)
		}
		return err
	})
	from, to := due.from, due.to
	if err != nil || from >= to {
		return false, err
	}
	c.needsReclaim = c.needsReclaim || due.late || advice.Urgent
	// Earlier sweeps leave pointers before the range to what they could not read. The first release could leave others, in a split's child.
	_, _, err = c.segments.evacuate(evacuation{
		stretches: []stretch{{0, to}},
		prepare: func(p *pebble.DB, b *pebble.Batch) (func(position) bool, error) {
			_ = b.DeleteRange([]byte{markRow}, to.key(markRow), nil) // The last mark always stays.
			setPosition(b, sweptRow, to)
			return dropReplaced(p, b, from, to)
		},
	})
	return err == nil, err
}

// dropReplaced drops the rows of the contents that the receipts in a range replace. It returns which contents before the range's end stay.
func dropReplaced(p *pebble.DB, b *pebble.Batch, from, to position) (func(position) bool, error) {
	// Stays has the receipts in the range that none in it replaces. Gone has the earlier ones that it replaces.
	stays, gone := positionSet{}, positionSet{}
	err := scan(p, from.key(recordsRow), to.key(recordsRow), func(key, row []byte) error {
		return eachLink(key, row, func(at, previous position) {
			stays.add(at)
			if previous >= from {
				stays.remove(previous)
			} else if previous != 0 {
				gone.add(previous)
			}
		})
	})
	if err != nil {
		return nil, err
	}
	for at := range gone.inOrder { // Pebble takes sorted rows much faster.
		_ = b.Delete(at.key(contentsRow), nil)
	}
	err = scan(p, from.key(contentsRow), to.key(contentsRow), func(key, _ []byte) error {
		if stays.has(positionIn(key)) {
			return nil
		}
		return b.Delete(key, nil)
	})
	return func(at position) bool { return at < from && !gone.has(at) || stays.has(at) }, err
}

// eachLink passes on the position of each link of a chain in a row of records, and that of the link before it, or 0.
// It parses no statement, which would take a third of a sweep's time.
func eachLink(key, row []byte, visit func(at, previous position)) error {
	for in, at := wal.NewCursor(row), positionIn(key); in.More(); at++ {
		back, body := position(in.Number()), in.Sized()
		if !in.OK() {
			return corrupt("a row of records is malformed")
		} else if len(body) == 0 {
			continue
		}
		if body[0] != byte(Missing) {
			if _, statement := splitRecord(body); len(statement) == 0 {
				return corrupt("a record is malformed")
			} else if proof.Kind(statement[0]) != proof.Receipt {
				continue
			}
		}
		if back == 0 {
			visit(at, 0)
		} else {
			visit(at, at-back)
		}
	}
	return nil
}
