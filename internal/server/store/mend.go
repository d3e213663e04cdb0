package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Chunk names a row of records, which is the same on every replica.
type Chunk uint64

// Index is that of the entry that made the chunk's records.
func (c Chunk) Index() uint64 { return position(c).index() }

// ContentsError is damage to contents alone, which Mend can make good. It matches ErrCorrupt.
type ContentsError struct {
	Chunk Chunk
	cause error
}

var errChecksum = errors.New("the checksum is wrong")

func damagedIn(segment wal.SegmentID, at position, cause error) error {
	return &ContentsError{Chunk(at.chunk()), fmt.Errorf("segment %s: %w", segment, cause)}
}

func (e *ContentsError) Error() string {
	return fmt.Sprintf("%v: the contents of entry %d: %v", ErrCorrupt, e.Chunk.Index(), e.cause)
}

func (e *ContentsError) Unwrap() error { return ErrCorrupt }

// mender reads contents by the chunk, for peers, and replaces or forgets damaged ones with what peers have.
type mender struct {
	db      *db
	log     *wal.Pins
	records interface{ sweptAway(at, swept position) bool }
}

// chunkContents is what a store has of the contents of one chunk.
type chunkContents struct {
	pointers
	intact  frame
	damaged []pointer // These come from the chunk's pointers, and from its placeholders.
}

func (m *mender) contentsOf(p *pebble.DB, chunk position) (c chunkContents, err error) {
	sort := func(at position, contents []byte) {
		if key := at.key(contentsRow); !isPlaceholder(contents) {
			c.intact.add(key, contents)
		} else if !slices.ContainsFunc(c.damaged, func(p pointer) bool { return p.position == at }) {
			c.damaged = append(c.damaged, parsePlaceholder(key, contents))
		}
	}
	key := chunk.key(pointersRow)
	row, err := get(p, key)
	if row != nil {
		if c.pointers, err = parsePointers(chunk, row); err == nil {
			err = readPointedOrLost(m.log, key, row, everything, sort)
		}
	}
	// Each is looked up alone, since an iterator would stop at a damaged block, with intact contents behind it.
	for at := chunk; at < chunk+chunkRecords && (err == nil || IsDamage(err)); at++ {
		contents, failure := get(p, at.key(contentsRow))
		if IsDamage(failure) {
			var trouble error
			if contents, trouble = m.db.hiddenContents(p, at); trouble != nil {
				failure = trouble
			}
		}
		if contents != nil {
			sort(at, contents)
		}
		if err == nil || failure != nil && !IsDamage(failure) {
			err = failure
		}
	}
	return c, err
}

// Contents returns the intact contents of a chunk, for a peer's Mend. With an error come those that it could read.
func (m *mender) Contents(chunk Chunk) (rows []*pb.Transfer_Row, err error) {
	err = m.db.use(func(p *pebble.DB) error {
		c, err := m.contentsOf(p, position(chunk).chunk())
		rows = c.intact.rows
		return err
	})
	return rows, err
}

// Mend puts a peer's rows in place of a chunk's damaged contents, if they have the checksums that those should have.
// It counts the contents that it has mended, and those that are still damaged. SyncMended or the next checkpoint makes it durable.
func (m *mender) Mend(chunk Chunk, rows []*pb.Transfer_Row) (mended, left int, err error) {
	m.db.dropMu.Lock()
	defer m.db.dropMu.Unlock()
	err = m.db.use(func(p *pebble.DB) error {
		c, err := m.contentsOf(p, position(chunk))
		if err != nil {
			return err
		}
		b := p.NewBatch()
		defer b.Close()
		rows, pointed := slices.Concat(c.intact.rows, rows), len(c.list)
		for _, bad := range c.damaged {
			if contents := bad.among(rows); contents != nil {
				_ = b.Set(bad.key(contentsRow), contents, nil)
				c.list, mended = slices.DeleteFunc(c.list, func(p pointer) bool { return p.position == bad.position }), mended+1
			}
		}
		if left = len(c.damaged) - mended; mended == 0 {
			return nil
		}
		if len(c.list) < pointed {
			_ = b.Set(position(chunk).key(pointersRow), c.appendTo(nil), nil)
		}
		return b.Commit(pebble.NoSync)
	})
	return mended, left, err
}

// MendFromAncestor is Mend for the Contents of a shard that this one was split from. Since the split, that has put other requests
// at the same positions, and a placeholder may have no checksum. So a row counts only if it is the request of the receipt here.
func (m *mender) MendFromAncestor(chunk Chunk, rows []*pb.Transfer_Row) (mended int, err error) {
	bindings := map[string]proof.Hash{}
	err = m.db.use(func(p *pebble.DB) error {
		key := position(chunk).key(recordsRow)
		records, err := get(p, key)
		if records == nil {
			return err
		}
		return eachRecord(key, records, func(r *Found) { bindings[string(r.position.key(contentsRow))] = r.Binding })
	})
	rows = slices.DeleteFunc(rows, func(row *pb.Transfer_Row) bool {
		binding, known := bindings[string(row.Key)]
		return !known || !isBoundBy(row.Value, binding[:])
	})
	if err == nil && len(rows) > 0 {
		mended, _, err = m.Mend(chunk, rows)
	}
	return mended, err
}

// MendFromEntry is Mend for the requests of an entry in a log. That may be another shard's, or one that was never committed.
// So a request counts only if a receipt of the store's own entry with that index is for it.
func (m *mender) MendFromEntry(index uint64, requests []Request) (mended int, err error) {
	bound, decoder := map[proof.Hash][][]byte{}, new(pb.RequestDecoder)
	for _, request := range requests {
		if decoded, err := decoder.Decode(request.Data); err == nil && decoded.GetCommit() != nil {
			binding := proof.HashOf(decoded.GetCommit().Binding)
			bound[binding] = append(bound[binding], request.Data)
		}
	}
	rows := map[Chunk][]*pb.Transfer_Row{}
	err = m.db.lookUp(func(p *pebble.DB) error {
		return scan(p, firstOf(index).key(recordsRow), firstOf(index+1).key(recordsRow), func(key, records []byte) error {
			chunk := Chunk(positionIn(key))
			return eachRecord(key, records, func(r *Found) {
				for _, request := range bound[r.Binding] {
					rows[chunk] = append(rows[chunk], &pb.Transfer_Row{Key: r.position.key(contentsRow), Value: request})
				}
			})
		})
	})
	for _, chunk := range slices.Sorted(maps.Keys(rows)) {
		more, _, failure := m.Mend(chunk, rows[chunk])
		mended, err = mended+more, cmp.Or(err, failure)
	}
	return mended, err
}

// SyncMended makes all that has been mended durable. An idle shard has no next checkpoint.
func (m *mender) SyncMended() error {
	return m.db.use(func(p *pebble.DB) error {
		flushed, err := p.AsyncFlush()
		return errors.Join(err, m.db.await(flushed))
	})
}
