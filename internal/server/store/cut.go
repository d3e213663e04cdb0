package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Cutter takes the last records of some objects out of a whole copy of a store, and puts their heads back. Every other record keeps its position.
// The result will do only for a new epoch, which fences every session, and whose floor makes the IDs that have gone too old to tell.
// A head or an opener may keep a fence whose record has gone, so the result is not complete until it has restated them (fences.go).
// It must see all the rows twice: first in Survey, and then in Apply. Finish comes in between.
//
// A retention may have dropped the version that would be the head again. That head then has a placeholder for its contents,
// or a record of the kind Missing for its receipt, as after a salvage.
type Cutter struct {
	keeps   func(object string, shard uint32, index uint64) bool
	sizes   map[position]int32 // These are the contents whose receipt has yet to come.
	objects map[string]*cutObject
	dropped map[position]bool
	// missing has the records that take the place of receipts.
	missing map[position]*Found
	// emptied are the heads that get a placeholder. Finish puts them in the order of their positions.
	emptied []*Found
	// doubtful names the objects of both.
	doubtful []string
}

// cutObject is an object as the records that stay have left it.
type cutObject struct {
	remade
	// linked is the version of the last link that stays. Any other record has a head too.
	linked proof.Version
	// withoutContents is the head's receipt if its contents have been dropped, or else nil.
	withoutContents *Found
	shortened       bool // A version has gone, and so must all that follows it.
}

// NewCutter keeps the records for which a function holds. That gets the shard that made the record, or 0 if the record does not say.
func NewCutter(keeps func(object string, shard uint32, index uint64) bool) *Cutter {
	return &Cutter{keeps: keeps, sizes: map[position]int32{}, objects: map[string]*cutObject{}, dropped: map[position]bool{}, missing: map[position]*Found{}}
}

// Survey takes the next rows.
func (c *Cutter) Survey(rows []*pb.Transfer_Row) error {
	for _, row := range rows {
		switch {
		case isPositioned(row, contentsRow):
			c.sizes[positionIn(row.Key)] = int32(requestSize(row.Key, row.Value))
		case isPositioned(row, recordsRow):
			if err := eachRecord(row.Key, row.Value, c.judge); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cutter) judge(r *Found) {
	key := HeadKey(r.Object)
	o := c.objects[key]
	if o == nil {
		o = new(cutObject)
		c.objects[key] = o
	}
	size, hasContents := c.sizes[r.position]
	delete(c.sizes, r.position)
	if !o.shortened && c.keeps(r.Object, r.Shard, r.position.index()) {
		o.follow(r)
		if r.isLink() {
			o.setSize(int(size))
			o.linked, o.withoutContents = r.Head.Version, nil
		}
		if r.Kind == proof.Receipt && !hasContents {
			o.withoutContents = &Found{Statement: proof.Statement{Binding: r.Binding}, position: r.position}
		}
		return
	}
	c.dropped[r.position] = true
	if r.isLink() && !o.shortened {
		o.shortened = true
		c.putHeadBack(key[1:], o, r)
	}
}

// putHeadBack takes the first link of an object's chain that was given up.
func (c *Cutter) putHeadBack(object string, o *cutObject, r *Found) {
	head := proof.Head{Version: r.First - 1, Hash: r.Previous}
	if r.Kind == Missing { // It does not say where its earlier versions were, so some may have been kept.
		head = r.Head
	}
	switch {
	case head.Version > o.linked:
		stand := &Found{Statement: proof.Statement{Kind: Missing, Object: object, Head: head, Fence: o.Fence}, First: o.linked + 1, position: r.position, previous: o.headAt}
		c.missing[r.position] = stand
		o.follow(stand)
		o.setSize(0)
	case o.withoutContents != nil:
		c.emptied = append(c.emptied, o.withoutContents)
	default:
		return
	}
	c.doubtful = append(c.doubtful, object)
}

// Finish follows the survey. It returns the objects, in order, whose heads can't be put back whole.
func (c *Cutter) Finish() (doubtful []string) {
	slices.SortFunc(c.emptied, func(a, b *Found) int { return cmp.Compare(a.position, b.position) })
	slices.Sort(c.doubtful)
	return c.doubtful
}

// Apply returns the next rows as they are after the cut. Each of the state machine's values passes through a function.
func (c *Cutter) Apply(rows []*pb.Transfer_Row, value func(name string, data []byte) []byte) (kept []*pb.Transfer_Row) {
	for _, row := range rows {
		// The rows of contents come first, in the order of their chunks.
		for len(c.emptied) > 0 && (!isPositioned(row, contentsRow) || c.emptied[0].position < positionIn(row.Key)) {
			kept = append(kept, &pb.Transfer_Row{Key: c.emptied[0].position.key(contentsRow), Value: placeholderOf(c.emptied[0])})
			c.emptied = c.emptied[1:]
		}
		switch o := c.objects[string(row.Key)]; {
		case isPositioned(row, contentsRow) && c.dropped[positionIn(row.Key)]:
			row.Key = nil
		case isPositioned(row, recordsRow):
			if row.Value = c.keptRecords(row); len(row.Value) == 0 {
				row.Key = nil
			}
		case string(row.Key) == string(namedKey(valueRow, restatedName)) && len(c.dropped) > 0:
			row.Key = nil
		case row.Key[0] == valueRow:
			row.Value = append(binary.AppendUvarint(nil, modifiedIn(row.Value)), value(string(row.Key[1:]), namedValue(row.Value))...)
		case o == nil || !o.shortened:
		case o.modified == 0: // It has no record left.
			row.Key = nil
		default:
			row.Value = o.row(string(row.Key)).Value
		}
		if row.Key != nil {
			kept = append(kept, row)
		}
	}
	return kept
}

// keptRecords returns a row of records without the dropped ones, or nothing if none is left.
func (c *Cutter) keptRecords(row *pb.Transfer_Row) []byte {
	var kept []byte
	for in, at := wal.NewCursor(row.Value), positionIn(row.Key); in.More(); at++ {
		back, body := in.Number(), in.Sized()
		if stand := c.missing[at]; stand != nil {
			kept = appendMissing(kept, stand)
			continue
		} else if c.dropped[at] {
			back, body = 0, nil
		}
		kept = wal.AppendSized(binary.AppendUvarint(kept, back), body)
	}
	if len(bytes.Trim(kept, "\x00")) == 0 {
		return nil
	}
	return kept
}
