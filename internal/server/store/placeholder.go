package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Contents that can't be read must not hold up a repair or a salvage of all the rest. So their row can hold
// a placeholder: a zero byte, with which no request starts, and then their size and CRC-32C. If those are not known,
// a size of 0 and the binding of their receipt follow.
// Reading it is an error, like reading the damage itself, and Mend replaces it when a copy turns up.

var errLost = errors.New("no intact copy has been found")

// placeholder stands for the contents that a pointer should lead to. A pointer of size 0 knows only their position.
func (p pointer) placeholder() []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint([]byte{0}, uint64(p.size)), p.checksum)
}

// placeholderOf stands for the contents of a receipt, of which nothing else is known.
func placeholderOf(receipt *Found) []byte { return append([]byte{0, 0}, receipt.Binding[:]...) }

// isBoundBy reports whether a request is the one that a receipt with this binding is for.
func isBoundBy(request, binding []byte) bool {
	decoded, err := new(pb.RequestDecoder).Decode(request)
	return err == nil && len(binding) == len(proof.Hash{}) && bytes.Equal(decoded.GetCommit().GetBinding(), binding)
}

func isPlaceholder(contents []byte) bool { return len(contents) > 0 && contents[0] == 0 }

func parsePlaceholder(key, row []byte) pointer {
	in := wal.NewCursor(row[1:])
	p := pointer{position: positionIn(key), size: int(in.Number())}
	if len(in.Rest()) == crc32.Size {
		p.checksum = binary.BigEndian.Uint32(in.Rest())
	}
	return p
}

// lostAt is the error for reading a placeholder.
func lostAt(at position) error { return &ContentsError{Chunk: Chunk(at.chunk()), cause: errLost} }

// Lost reports whether a row of a transfer is a placeholder, and of which chunk.
func Lost(row *pb.Transfer_Row) (Chunk, bool) {
	if !isPositioned(row, contentsRow) || !isPlaceholder(row.Value) {
		return 0, false
	}
	return Chunk(positionIn(row.Key).chunk()), true
}

// Replace gives a placeholder's row its contents, if they are among another store's Contents, and reports whether they were.
func Replace(lost *pb.Transfer_Row, rows []*pb.Transfer_Row) bool {
	contents := parsePlaceholder(lost.Key, lost.Value).among(rows)
	if binding, sizeless := bytes.CutPrefix(lost.Value, []byte{0, 0}); sizeless && contents == nil {
		if i := slices.IndexFunc(rows, func(row *pb.Transfer_Row) bool { return isBoundBy(row.Value, binding) }); i >= 0 {
			contents = rows[i].Value
		}
	}
	if contents != nil {
		lost.Value = contents
	}
	return contents != nil
}

// among returns the contents that a pointer should lead to, or nil. A row without a key may be from any position
// of the pointer's entry, so it counts only by its checksum.
func (p pointer) among(rows []*pb.Transfer_Row) []byte {
	key := p.key(contentsRow)
	for _, row := range rows {
		here := bytes.Equal(row.Key, key)
		if p.size == 0 && here && !isPlaceholder(row.Value) || p.size > 0 && (here || row.Key == nil) && p.leadsTo(row.Value) {
			return row.Value
		}
	}
	return nil
}

// readPointedOrLost is readPointed, but passes on a placeholder for each request that is damaged.
func readPointedOrLost(log logReader, key, row []byte, want func(position) bool, visit func(position, []byte)) error {
	ps, err := parsePointers(positionIn(key), row)
	if err != nil {
		return err
	}
	return ps.readOrLost(log, want, visit)
}

func (ps *pointers) readOrLost(log logReader, want func(position) bool, visit func(position, []byte)) error {
	var next position // All before it have been passed on.
	err := ps.read(log, want, func(at position, request []byte) {
		visit(at, request)
		next = at + 1
	})
	if !errors.Is(err, ErrCorrupt) {
		return err
	}
	for _, one := range ps.list {
		if one.position < next || !want(one.position) {
			continue
		}
		if err := ps.read(log, func(at position) bool { return at == one.position }, visit); errors.Is(err, ErrCorrupt) {
			visit(one.position, one.placeholder())
		} else if err != nil {
			return err
		}
	}
	return nil
}

// readChunkOrLost passes on the contents of each receipt in a row of records, or a placeholder. It looks each one up
// alone, so it gets past a damaged block of Pebble's, where an iterator stops. It returns the positions at which it met damage.
func (s *Snapshot) readChunkOrLost(p *pebble.DB, key, records []byte, visit func(position, []byte)) (doubted []position, _ error) {
	var failure error
	err := eachRecord(key, records, func(found *Found) {
		if found.Kind != proof.Receipt || failure != nil {
			return
		}
		contents, err := contentsAt(s.snapshot, s.log, found.position, readPointedOrLost)
		if IsDamage(err) || isPlaceholder(contents) {
			doubted = append(doubted, found.position)
		}
		if IsDamage(err) {
			if contents, err = s.store.db.hiddenContents(p, found.position); contents == nil && err == nil {
				contents = placeholderOf(found)
			}
		}
		if failure = err; contents != nil {
			visit(found.position, contents)
		}
	})
	return doubted, errors.Join(err, failure)
}
