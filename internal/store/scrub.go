package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/wal"
)

// Old rows are rarely read, so damage could gather on every replica before any is noticed. A scrub reads them all.
// Damaged contents in the log are mended one by one, with a peer's. Damage within Pebble takes a new store.

// Chunk names a row of records, which is the same on every replica.
type Chunk uint64

// ContentsError is damage to contents in the log, which Mend can make good. It matches ErrCorrupt.
type ContentsError struct {
	Chunk   Chunk
	segment wal.SegmentID
	cause   error
}

var errChecksum = errors.New("the checksum is wrong")

func (e *ContentsError) Error() string {
	return fmt.Sprintf("%v: the contents of entry %d, in segment %s: %v", ErrCorrupt, position(e.Chunk).index(), e.segment, e.cause)
}

func (e *ContentsError) Unwrap() error { return ErrCorrupt }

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
			err := s.readPointed(key, row, everything, func(_ position, request []byte) { step.Bytes += len(request) })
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

// pointersOf returns a chunk's pointers, and those among them that lead to damage. It visits what the others lead to.
func (s *Store) pointersOf(p *pebble.DB, chunk position, visit func(position, []byte)) (ps pointers, damaged []pointer, err error) {
	row, err := get(p, chunk.key(pointersRow))
	if row == nil {
		return ps, nil, err
	}
	if ps, err = parsePointers(chunk, row); err != nil {
		return ps, nil, err
	}
	for _, one := range ps.list {
		if err := ps.read(s.log, func(at position) bool { return at == one.position }, visit); errors.Is(err, ErrCorrupt) {
			damaged = append(damaged, one)
		} else if err != nil {
			return ps, nil, err
		}
	}
	return ps, damaged, nil
}

// Holds reports whether a checkpoint has reached a chunk.
func (s *Store) Holds(chunk Chunk) bool { return position(chunk).index() <= s.Stored().Index }

// Contents returns the intact contents of a chunk, for a peer's Mend.
func (s *Store) Contents(chunk Chunk) ([]*pb.Transfer_Row, error) {
	var f frame
	from := position(chunk).chunk()
	err := s.db.use(func(p *pebble.DB) error {
		_, _, err := s.pointersOf(p, from, func(at position, request []byte) { f.add(at.key(contentsRow), request) })
		return errors.Join(err, scan(p, from.key(contentsRow), (from+chunkRecords).key(contentsRow), func(key, row []byte) error {
			f.add(bytes.Clone(key), bytes.Clone(row))
			return nil
		}))
	})
	return f.rows, err
}

// Mend puts a peer's rows in place of a chunk's damaged contents, if they have the checksums that those should have.
// It counts the contents that it has mended, and those that are still damaged. The next checkpoint makes it durable.
func (s *Store) Mend(chunk Chunk, rows []*pb.Transfer_Row) (mended, left int, err error) {
	s.tidying.Lock()
	defer s.tidying.Unlock()
	err = s.db.use(func(p *pebble.DB) error {
		ps, damaged, err := s.pointersOf(p, position(chunk), func(position, []byte) {})
		b := p.NewBatch()
		defer b.Close()
		for _, bad := range damaged {
			key := bad.key(contentsRow)
			if i := slices.IndexFunc(rows, func(r *pb.Transfer_Row) bool { return bytes.Equal(r.Key, key) && bad.leadsTo(r.Value) }); i >= 0 {
				_ = b.Set(key, rows[i].Value, nil)
				ps.list, mended = slices.DeleteFunc(ps.list, func(p pointer) bool { return p == bad }), mended+1
			}
		}
		if left = len(damaged) - mended; err != nil || mended == 0 {
			return err
		}
		_ = b.Set(position(chunk).key(pointersRow), ps.appendTo(nil), nil)
		return b.Commit(pebble.NoSync)
	})
	return mended, left, err
}
