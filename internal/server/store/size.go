package store

import "github.com/cockroachdb/pebble/v2"

// Size estimates what the store takes on disk, with its part of the log, in bytes.
func (s *Store) Size() int64 {
	var tables uint64
	_ = s.db.use(func(p *pebble.DB) (err error) { // A store whose size can't be read counts as empty.
		tables, err = bytesBetween(p, []byte{0}, []byte{0xff})
		return err
	})
	return int64(tables) + s.log.Size()
}

// LeftoverBytes estimates what the contents take that copies have left beyond the store's last entry.
func (s *Store) LeftoverBytes() int64 {
	var size uint64
	from := firstOf(s.Stored().Index + 1).key(contentsRow)
	_ = s.db.use(func(p *pebble.DB) (err error) { // Those whose size can't be read count for nothing.
		size, err = bytesBetween(p, from, []byte{contentsRow + 1})
		return err
	})
	return int64(size)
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
