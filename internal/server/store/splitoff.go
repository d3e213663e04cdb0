package store

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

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
func (s *Store) dropSplitOff(swept position) (due bool, err error) {
	var index, lastOwned uint64
	from := []byte{objectRow}
	err = s.db.use(func(p *pebble.DB) (err error) {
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
	s.needsReclaim = true
	err = s.db.write(0, false, func(p *pebble.DB, b *pebble.Batch) error {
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
