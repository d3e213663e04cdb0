package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// The heads of a complete store (fences.go) can be remade from its records, and then decide every request as the lost ones would have.
// They may lack an ID or a fence's epoch that only a dropped closure had, but such an ID is below the floor, and the ledger brings every fence up to its epoch.
//
// In any other store a fence may have moved since the last record. A head that is remade there will do only for a new epoch, which fences every session.

// HeadKey is the key of an object's row. All are below FirstValueKey.
func HeadKey(object string) string { return string(namedKey(objectRow, object)) }

// FirstValueKey is the key at which the values begin, and the heads have ended.
const FirstValueKey = string(valueRow)

// PastHeads and PastValues are the least keys above those kinds of row.
const PastHeads, PastValues = string(objectRow + 1), string(valueRow + 1)

type remade struct {
	Object
	modified uint64
}

// remadeHeads are objects as the records so far have left them, by key.
type remadeHeads map[string]*remade

// follow takes the next record, and returns its object. The live bytes of a new head are left to the caller.
func (h remadeHeads) follow(r *Found) *remade {
	key := HeadKey(r.Object)
	o := h[key]
	if o == nil {
		o = new(remade)
		h[key] = o
	}
	o.follow(r)
	return o
}

func (o *remade) follow(r *Found) {
	if o.Object.follow(&r.Statement, r.position); r.isLink() {
		o.setLivePart(partOf(&r.Statement, 1))
	}
	o.modified = r.position.index()
}

// setSize gives a head that counts toward live bytes the size of its request.
func (o *remade) setSize(size int) {
	if o.liveUnits != 0 {
		o.liveUnits = newLivePart("", size).units
	}
}

func (o *remade) row(key string) *pb.Transfer_Row {
	return &pb.Transfer_Row{Key: []byte(key), Value: o.appendTo(binary.AppendUvarint(nil, o.modified))}
}

// requestDecoders spare a restore the allocations for every version that it reads.
var requestDecoders = sync.Pool{New: func() any { return new(pb.RequestDecoder) }}

// requestSize is that of the request in a row of contents, without compression. A placeholder knows only the stored size, or gives 0.
func requestSize(key, contents []byte) int {
	if isPlaceholder(contents) {
		return parsePlaceholder(key, contents).size
	}
	decoder := requestDecoders.Get().(*pb.RequestDecoder)
	defer requestDecoders.Put(decoder)
	request, err := decoder.Decode(contents)
	if err != nil {
		return len(contents)
	}
	return len(contents) + seal.Saved(request.GetCommit())
}

// RemakeHeads gives an import, which has all the contents and records of a complete store at an entry, that store's heads.
// Those of the hashes above last are left out.
func (im *Import) RemakeHeads(ctx context.Context, at Point, last uint64) error {
	if err := im.Flush(); err != nil {
		return err
	}
	return im.store.db.use(func(p *pebble.DB) error {
		heads := remadeHeads{}
		err := scan(p, []byte{recordsRow}, firstOf(at.Index+1).key(recordsRow), func(key, row []byte) error {
			if ctx.Err() != nil {
				return ErrClosed
			}
			return eachRecord(key, row, func(r *Found) {
				if proof.Locate(r.Object) <= last {
					heads.follow(r)
				}
			})
		})
		if err != nil {
			return err
		}
		for _, key := range slices.Sorted(maps.Keys(heads)) {
			o := heads[key]
			contents, err := contentsAt(p, im.store.log, o.headAt, readPointedOrLost)
			if err != nil {
				return err
			}
			o.setSize(requestSize(o.headAt.key(contentsRow), contents))
			im.pending = append(im.pending, o.row(key))
		}
		return nil
	})
}

// Remaker follows the rows of a whole copy of a store, as far as they go.
type Remaker struct {
	// Next is the key at which the heads and values go on.
	Next    string
	sizes   map[position]int32 // These are the contents whose receipt has yet to come.
	objects remadeHeads
}

// NewRemaker starts before the first row.
func NewRemaker() *Remaker {
	return &Remaker{Next: HeadKey(""), sizes: map[position]int32{}, objects: remadeHeads{}}
}

// Note takes the next rows.
func (m *Remaker) Note(rows []*pb.Transfer_Row) error {
	for _, row := range rows {
		switch {
		case len(row.Key) == 0, !changes(row.Key) && len(row.Key) != len(position(0).key(0)):
			return ErrBadRow
		case changes(row.Key):
			m.Next = string(keyAfter(row.Key))
		case row.Key[0] == recordsRow:
			if err := eachRecord(row.Key, row.Value, m.record); err != nil {
				return err
			}
		default:
			m.sizes[positionIn(row.Key)] = int32(requestSize(row.Key, row.Value))
		}
	}
	return nil
}

func (m *Remaker) record(r *Found) {
	if o := m.objects.follow(r); r.Kind == proof.Receipt {
		o.setSize(int(m.sizes[r.position]))
		delete(m.sizes, r.position)
	}
}

// Wanted returns the keys, from Next on and in order, of the objects that have records.
func (m *Remaker) Wanted() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.objects)), func(key string) bool { return key < m.Next })
}

// Heads returns the rest of the heads: those that could be read, and remade ones for the others.
// It leaves out those of a range that was split off after the hash last, if the copy has left out their records.
func (m *Remaker) Heads(read map[string][]byte, last uint64) (rows []*pb.Transfer_Row) {
	for key, row := range read {
		o, _ := parseObject(key[1:], namedValue(row)) // A check of the copy finds a malformed one.
		if key >= m.Next && (m.objects[key] != nil || o.Head.Version == 0 || o.locator <= last) {
			rows = append(rows, &pb.Transfer_Row{Key: []byte(key), Value: row})
		}
	}
	for key, o := range m.objects {
		if key >= m.Next && read[key] == nil {
			rows = append(rows, o.row(key))
		}
	}
	slices.SortFunc(rows, func(a, b *pb.Transfer_Row) int { return bytes.Compare(a.Key, b.Key) })
	return rows
}
