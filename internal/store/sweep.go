package store

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/proof"
	"github.com/ledgerlock/ledgerlock/internal/wal"
)

// A contents retention drops a version's contents some time after the next version has replaced it.
// Heads keep theirs, and every receipt stays. No verdict depends on it, so each replica acts alone.
//
// Time is the store's age: the monotonic time for which it has been open, over all its starts.
// That never runs ahead of real time, so a wild clock can't drop anything early.

// A sweep copies each object's last contents in its range, and the next sweep drops most of them again.
// So the wider its range, the less is copied for each commit.
const (
	marksPerSweep = 128              // bounds the work of one sweep
	maxGather     = 30 * time.Second // how long a mark that is due may wait for those behind it
	maxCopyBatch  = 4 << 20
)

func (s *Store) age() time.Duration { return s.ageAtZero + s.elapsed() }

// writeMark notes the age at which the store first held an entry.
func (s *Store) writeMark(b *pebble.Batch, index uint64) {
	age := binary.AppendUvarint(nil, uint64(s.age()))
	_ = b.Set([]byte{ageRow}, age, nil)
	s.saveScrub(b)
	_ = b.Set(firstOf(index+1).key(markRow), age, nil)
}

// due returns the range for the next sweep, which is empty if it is too early for one.
// Contents go with their history, so a range is also due once it is behind the horizon.
func (s *Store) due(p *pebble.DB, r Retention) (from, to position, err error) {
	if from, err = getPosition(p, sweptRow); err != nil {
		return 0, 0, err
	}
	gather, horizon := maxGather, firstOf(r.Horizon)
	if r.Contents > 0 {
		gather = min(gather, r.Contents/2)
	}
	var ages []time.Duration
	err = scan(p, (from + 1).key(markRow), []byte{markRow + 1}, func(key, row []byte) error {
		age := time.Duration(wal.NewCursor(row).Number())
		if len(ages) == marksPerSweep || len(ages) > 0 && (age-ages[0] > gather || to <= horizon && horizon < positionIn(key)) {
			return errStop
		}
		to, ages = positionIn(key), append(ages, age)
		return nil
	})
	if len(ages) == 0 || to > horizon && (r.Contents == 0 || s.age()-slices.Max(ages) < r.Contents) {
		to = from
	}
	return from, to, err
}

// sweep drops the contents that were replaced longer ago than the retention.
func (s *Store) sweep(r Retention) error {
	var from, to position
	err := s.db.use(func(p *pebble.DB) (err error) {
		from, to, err = s.due(p, r)
		return err
	})
	if err != nil || from == to {
		return err
	}
	done := 0
	for done < len(s.pins) && s.pins[done].last < to {
		done++
	}
	err = s.db.write(0, true, func(p *pebble.DB, b *pebble.Batch) error {
		for _, pin := range s.pins[:done] {
			_ = b.Delete(pin.key(), nil)
		}
		_ = b.DeleteRange([]byte{markRow}, (to + 1).key(markRow), nil)
		setPosition(b, sweptRow, to)
		return s.dropReplaced(p, b, from, to)
	})
	if err != nil {
		return err
	}
	s.released, s.pins = append(s.released, s.pins[:done]...), slices.Delete(s.pins, 0, done)
	return nil
}

// dropReplaced drops the contents that the receipts in a range replace. Each object's last contents
// in the range stay, and move into Pebble, so that no pointer is left there.
func (s *Store) dropReplaced(p *pebble.DB, b *pebble.Batch, from, to position) error {
	stays := map[position]bool{}
	err := scan(p, from.key(recordsRow), to.key(recordsRow), func(key, row []byte) error {
		return eachRecord(key, row, func(r *Found) {
			if r.Kind != proof.Receipt {
				return
			}
			stays[r.position] = true
			if delete(stays, r.previous); r.previous != 0 && r.previous < from {
				_ = b.Delete(r.previous.key(contentsRow), nil)
			}
		})
	})
	if err != nil {
		return err
	}
	err = scan(p, from.key(contentsRow), to.key(contentsRow), func(key, _ []byte) error {
		if stays[positionIn(key)] {
			return nil
		}
		return b.Delete(key, nil)
	})
	if err != nil {
		return err
	}
	// Every segment before the range is released too. The first release could leave pointers there, in a split's child.
	_ = b.DeleteRange([]byte{pointersRow}, to.key(pointersRow), nil)
	return s.copyPointed(p, to, func(at position) bool { return at < from || stays[at] })
}

// copyPointed gives contents in the log a row of their own too. That changes no answer, so it need not be atomic.
func (s *Store) copyPointed(p *pebble.DB, to position, wanted func(position) bool) error {
	b := p.NewBatch()
	defer b.Close()
	err := scan(p, []byte{pointersRow}, to.key(pointersRow), func(key, row []byte) error {
		if b.Len() > maxCopyBatch {
			if err := b.Commit(pebble.NoSync); err != nil {
				return err
			}
			b.Reset()
		}
		return readPointed(s.log, key, row, wanted, func(at position, request []byte) {
			_ = b.Set(at.key(contentsRow), request, nil)
		})
	})
	if err != nil {
		return err
	}
	return b.Commit(pebble.NoSync)
}
