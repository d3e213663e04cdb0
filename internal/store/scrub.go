package store

import (
	"bytes"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// Old rows are rarely read, so damage could gather on every replica before any is noticed. A scrub reads them all.
// Damaged contents in the log are mended one by one, with a peer's (mend.go). Damage within Pebble takes a new store.

// Scrubbed is the outcome of one step of a scrub.
type Scrubbed struct {
	Bytes    int
	Damaged  []Chunk
	Finished bool // the next step starts again
}

// Scrub reads about size bytes, from where it left off. After damage in Pebble it goes on with the next kind of row.
func (s *Store) Scrub(size int) (step Scrubbed, err error) {
	err = s.db.use(func(p *pebble.DB) (err error) {
		var from, next []byte
		if at := s.scrubbed.Load(); at != nil {
			from = *at
		} else {
			from, _ = get(p, []byte{scrubRow}) // if that is damaged, the scan will say so
		}
		if len(from) == 0 {
			from = []byte{appliedRow}
		}
		kind := from[0]
		err = scan(p, from, nil, func(key, row []byte) error {
			if step.Bytes >= size {
				next = bytes.Clone(key)
				return errStop
			}
			if kind, step.Bytes = key[0], step.Bytes+len(key)+len(row); kind != pointersRow {
				return nil
			}
			err := readPointed(s.log, key, row, everything, func(_ position, request []byte) { step.Bytes += len(request) })
			if damage, ok := errors.AsType[*ContentsError](err); ok {
				step.Damaged, step.Bytes, err = append(step.Damaged, damage.Chunk), step.Bytes+size/16, nil
			}
			return err
		})
		if errors.Is(err, syscall.EIO) { // here that is a bad sector
			err = fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		if err != nil && kind < versionRow {
			next = []byte{kind + 1}
		}
		s.scrubbed.Store(&next)
		step.Finished = next == nil
		return err
	})
	return step, err
}

func (s *Store) saveScrub(b *pebble.Batch) {
	if at := s.scrubbed.Load(); at != nil {
		_ = b.Set([]byte{scrubRow}, *at, nil)
	}
}
