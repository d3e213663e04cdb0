package store

import (
	"github.com/cockroachdb/pebble/v2"
)

// Size estimates what the store takes on disk, with its part of the log, in bytes.
func (s *Store) Size() int64 {
	var tables uint64
	_ = s.db.use(func(p *pebble.DB) (err error) { // A store whose size can't be read counts as empty.
		tables, err = bytesBetween(p, []byte{0}, []byte{0xff})
		return err
	})
	return int64(tables) + s.log.Size()
}

// bytesBetween estimates what the rows from one key through another take in tables.
// Pebble's EstimateDiskUsage would race with its compactions, over the sums that both cache.
func bytesBetween(p *pebble.DB, first, last []byte) (size uint64, _ error) {
	levels, err := p.SSTables(pebble.WithKeyRangeFilter(first, keyAfter(last)), pebble.WithApproximateSpanBytes())
	for _, level := range levels {
		for i := range level {
			size += level[i].ApproximateSpanBytes
		}
	}
	return size, err
}

// Flush writes the rows that the import holds in memory, so that the disk's free space accounts for them.
func (im *Import) Flush() error { return im.store.db.write(0, true, im.writeGathered) }

// HasLeftovers reports whether copies have left contents beyond the store's last entry.
func (s *Store) HasLeftovers() (found bool) {
	from := firstOf(s.Stored().Index + 1).key(contentsRow)
	_ = s.db.use(func(p *pebble.DB) error { // What can't be read is left to the scrub.
		return scan(p, from, []byte{contentsRow + 1}, func(_, _ []byte) error {
			found = true
			return errStop
		})
	})
	return found
}

// Abandon deletes the contents that copies have brought beyond the store's last entry, and gives back their space.
// The progress of every import is void afterwards.
func (im *Import) Abandon() error {
	s := im.store
	from, to := firstOf(s.Stored().Index+1).key(contentsRow), []byte{contentsRow + 1}
	*im = *s.Import()
	err := s.db.write(0, true, func(_ *pebble.DB, b *pebble.Batch) error { return b.DeleteRange(from, to, nil) })
	if err != nil || s.db.options.DisableAutomaticCompactions {
		return err
	}
	return s.db.use(func(p *pebble.DB) error { return s.db.compact(p, from, to) })
}
