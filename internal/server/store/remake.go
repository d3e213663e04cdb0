package store

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An object's records tell all of its row, but for a fence that a session has moved since the last of them. So a head that
// is remade from them will do for a new epoch, which fences every session, and for nothing else.

// HeadKey is the key of an object's row. All are below FirstValueKey.
func HeadKey(object string) string { return string(namedKey(objectRow, object)) }

// FirstValueKey is the key at which the values begin, and the heads have ended.
const FirstValueKey = string(valueRow)

// PastHeads and PastValues are the least keys above those kinds of row.
const PastHeads, PastValues = string(objectRow + 1), string(valueRow + 1)

// Remaker follows the rows of a whole copy of a store, as far as they go.
type Remaker struct {
	// Next is the key at which the heads and values go on.
	Next    string
	sizes   map[position]int32 // These are the contents whose receipt has yet to come.
	objects map[string]*remade // These are by key.
}

type remade struct {
	Object
	modified uint64
}

// NewRemaker starts before the first row.
func NewRemaker() *Remaker {
	return &Remaker{Next: HeadKey(""), sizes: map[position]int32{}, objects: map[string]*remade{}}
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
		case isPlaceholder(row.Value):
			m.sizes[positionIn(row.Key)] = int32(parsePlaceholder(row.Key, row.Value).size)
		default:
			m.sizes[positionIn(row.Key)] = int32(len(row.Value))
		}
	}
	return nil
}

func (m *Remaker) record(r *Found) {
	key := HeadKey(r.Object)
	o := m.objects[key]
	if o == nil {
		o = new(remade)
		m.objects[key] = o
	}
	o.follow(&r.Statement, r.position)
	if o.modified = r.position.index(); r.Kind == proof.Receipt {
		o.setLivePart(partOf(&r.Statement, int(m.sizes[r.position])))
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
			rows = append(rows, &pb.Transfer_Row{Key: []byte(key), Value: o.appendTo(binary.AppendUvarint(nil, o.modified))})
		}
	}
	slices.SortFunc(rows, func(a, b *pb.Transfer_Row) int { return bytes.Compare(a.Key, b.Key) })
	return rows
}
