package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/wal"
)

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
