package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A contents retention drops a version's contents some time after the next version has replaced it.
// Heads keep theirs, and every receipt stays. No verdict depends on it, so each replica acts alone.
//
// Time is the store's age: the monotonic time for which it has been open, over all its starts.
// That never runs ahead of real time, so a wild clock can't drop anything early.

// A sweep copies each object's last contents in its range, and the next sweep drops most of them again.
// So the wider its range, the less is copied for each commit.
const (
	maxGather    = 30 * time.Second // A mark that is due may wait this long for those behind it.
	maxCopyBatch = 4 << 20
	// These bound the work of one sweep, since the next checkpoint waits for it.
	marksPerSweep, segmentsPerSweep, recordBytesPerSweep = 128, 16, 32 << 20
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
	var firstAge time.Duration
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
		case marks > marksPerSweep, !gathering && (!isDue || c.tooWide(p, due.from, at)):
			return errStop
		case !isDue:
			due.to = due.from
			return errStop
		}
		due.to = at
		return nil
	})
	return due, err
}

// tooWide reports whether sweeping a range would hold up the next checkpoint for long.
func (c *collector) tooWide(p *pebble.DB, from, to position) bool {
	if c.segments.pinsMoreThan(segmentsPerSweep, to) {
		return true
	}
	size, err := bytesBetween(p, from.key(recordsRow), to.key(recordsRow))
	return err != nil || size > recordBytesPerSweep
}

// affordable returns how far a sweep may go toward a position, if all the contents that it may copy are to fit in a size.
// Those that earlier sweeps could not read don't count, since they would keep it from ever making room.
func affordable(p *pebble.DB, from, to position, size int64) (position, error) {
	err := scan(p, from.key(pointersRow), to.key(pointersRow), func(key, row []byte) error {
		ps, err := parsePointers(positionIn(key), row)
		for _, one := range ps.list {
			size -= int64(one.size)
		}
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
	if err != nil {
		return false, err
	} else if from >= to {
		return c.dropSplitOff(from)
	}
	c.needsReclaim = c.needsReclaim || due.late || advice.Urgent
	var unread []wal.SegmentID
	done := func(p pin) bool { return p.last < to && !slices.Contains(unread, p.segment) }
	err = c.db.write(0, true, func(p *pebble.DB, b *pebble.Batch) (err error) {
		_ = b.DeleteRange([]byte{markRow}, to.key(markRow), nil) // The last mark always stays.
		setPosition(b, sweptRow, to)
		unread, err = c.dropReplaced(p, b, from, to)
		c.segments.deletePins(b, done)
		return err
	})
	if err != nil {
		return false, err
	}
	c.segments.releasePins(done)
	return true, nil
}

// dropReplaced drops the contents that the receipts in a range replace. Each object's last contents
// in the range stay, and move into Pebble, so that no pointer is left there. It returns the segments in which some could not be read.
func (c *collector) dropReplaced(p *pebble.DB, b *pebble.Batch, from, to position) (unread []wal.SegmentID, _ error) {
	stays, gone := map[position]bool{}, map[position]bool{}
	err := scan(p, from.key(recordsRow), to.key(recordsRow), func(key, row []byte) error {
		return eachRecord(key, row, func(r *Found) {
			if !r.isLink() {
				return
			}
			stays[r.position] = true
			if delete(stays, r.previous); r.previous != 0 && r.previous < from {
				gone[r.previous] = true
				_ = b.Delete(r.previous.key(contentsRow), nil)
			}
		})
	})
	if err != nil {
		return nil, err
	}
	err = scan(p, from.key(contentsRow), to.key(contentsRow), func(key, _ []byte) error {
		if stays[positionIn(key)] {
			return nil
		}
		return b.Delete(key, nil)
	})
	if err != nil {
		return nil, err
	}
	// Earlier sweeps leave pointers before the range to what they could not read. The first release could leave others, in a split's child.
	_ = b.DeleteRange([]byte{pointersRow}, to.key(pointersRow), nil)
	err = c.copyPointed(p, to, func(at position) bool { return at < from && !gone[at] || stays[at] }, func(key []byte, left pointers) {
		_ = b.Set(key, left.appendTo(nil), nil)
		unread = append(unread, left.segment)
	})
	return slices.Compact(unread), err
}

// copyPointed gives contents in the log a row of their own too. That changes no answer, so it need not be atomic.
// Those that it can't read keep their pointers, since the disk may read them again, and no replica may have another copy.
func (c *collector) copyPointed(p *pebble.DB, to position, wanted func(position) bool, keep func(key []byte, left pointers)) error {
	b := p.NewBatch()
	defer b.Close()
	err := scan(p, []byte{pointersRow}, to.key(pointersRow), func(key, row []byte) error {
		if b.Len() > maxCopyBatch {
			if err := b.Commit(pebble.NoSync); err != nil {
				return err
			}
			b.Reset()
		}
		var unread Positions
		err := readPointedOrLost(c.log, key, row, wanted, func(at position, request []byte) {
			if isPlaceholder(request) {
				unread |= bitOf(at)
			} else {
				_ = b.Set(at.key(contentsRow), request, nil)
			}
		})
		if err != nil || unread == 0 {
			return err
		}
		left, err := parsePointers(positionIn(key), row)
		left.list = slices.DeleteFunc(left.list, func(p pointer) bool { return unread&bitOf(p.position) == 0 })
		keep(key, left)
		return err
	})
	if err != nil {
		return err
	}
	return b.Commit(pebble.NoSync)
}

// No receipt in a parent ever replaces the heads that its child has taken over, so a sweep would keep their contents for good.
// To a retention, the end of the split replaces them. Once the sweep has passed that entry, they are
// all that is left of those objects' contents, and each is a row of its own.

// objectsPerStep bounds the work of one step in dropping them.
const objectsPerStep = 1 << 13

// spentBefore returns the latest entry before a position that has ended a split, or 0, and the last hash that was kept then.
func spentBefore(p *pebble.DB, swept position) (index, lastOwned uint64, err error) {
	lastOwned = math.MaxUint64
	err = eachSplitSnapshot(p, func(_ string, modified uint64, b *pb.Bequest) {
		if b.Spent && firstOf(modified+1) <= swept {
			index, lastOwned = max(index, modified), min(lastOwned, b.First-1)
		}
	})
	return index, lastOwned, err
}

// dropSplitOff takes one step through the objects, and reports whether one was due.
// It need not be durable, since its progress is in the same batch.
func (c *collector) dropSplitOff(swept position) (due bool, err error) {
	var index, lastOwned uint64
	from := []byte{objectRow}
	err = c.db.use(func(p *pebble.DB) (err error) {
		if index, lastOwned, err = spentBefore(p, swept); index == 0 || err != nil {
			return err
		}
		row, err := get(p, []byte{splitOffRow})
		if progress := wal.NewCursor(row); progress.Number() == index {
			from = progress.Rest()
		}
		return err
	})
	if err != nil || index == 0 || len(from) == 0 {
		return false, err
	}
	c.needsReclaim = true
	err = c.db.write(0, false, func(p *pebble.DB, b *pebble.Batch) error {
		var next []byte
		seen := 0
		err := scan(p, from, []byte{objectRow + 1}, func(key, row []byte) error {
			if seen++; seen > objectsPerStep {
				next = bytes.Clone(key)
				return errStop
			}
			o, err := parseObject(string(key[1:]), namedValue(row))
			if err == nil && o.locator > lastOwned && o.headAt != 0 {
				err = b.Delete(o.headAt.key(contentsRow), nil)
			}
			return err
		})
		_ = b.Set([]byte{splitOffRow}, append(binary.AppendUvarint(nil, index), next...), nil)
		return err
	})
	return err == nil, err
}
