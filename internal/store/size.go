package store

import "github.com/cockroachdb/pebble/v2"

// Size estimates what the store takes on disk, with its part of the log, in bytes.
func (s *Store) Size() int64 {
	var tables uint64
	_ = s.db.use(func(p *pebble.DB) (err error) { // a store that can't say counts as empty
		tables, err = p.EstimateDiskUsage([]byte{0}, []byte{0xff})
		return err
	})
	return int64(tables) + s.log.Size()
}

// Flush writes the rows that the import holds in memory, so that the disk's free space accounts for them.
func (im *Import) Flush() error { return im.store.db.write(0, true, im.writeGathered) }
