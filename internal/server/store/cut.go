package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// ErrCannotCut means that a retention has dropped a version that a cut would make an object's head again.
var ErrCannotCut = errors.New("a retention has dropped the version that came before them")

// Cutter takes the last records of some objects out of a whole copy of a store, and puts their heads back. Every other record keeps its position.
// The result will do only for a new epoch, which fences every session, and whose floor makes the IDs that have gone too old to tell.
// It must see all the rows twice: first in Survey, and then in Apply.
type Cutter struct {
	keeps   func(object string, shard uint32, index uint64) bool
	sizes   map[position]int32 // These are the contents whose receipt has yet to come.
	objects map[string]*cutObject
	dropped map[position]bool
}

// cutObject is an object as the records that stay have left it.
type cutObject struct {
	remade
	lacksContents bool
	shortened     bool // A version has gone, and so must all that follows it.
}

// NewCutter keeps the records for which a function holds. That gets the shard that made the record, or 0 if the record does not say.
func NewCutter(keeps func(object string, shard uint32, index uint64) bool) *Cutter {
	return &Cutter{keeps: keeps, sizes: map[position]int32{}, objects: map[string]*cutObject{}, dropped: map[position]bool{}}
}

// Survey takes the next rows.
func (c *Cutter) Survey(rows []*pb.Transfer_Row) (err error) {
	for _, row := range rows {
		switch {
		case isPositioned(row, contentsRow):
			c.sizes[positionIn(row.Key)] = int32(requestSize(row.Key, row.Value))
		case isPositioned(row, recordsRow):
			unread := eachRecord(row.Key, row.Value, func(r *Found) { err = errors.Join(err, c.judge(r)) })
			if err = errors.Join(err, unread); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cutter) judge(r *Found) error {
	key := HeadKey(r.Object)
	o := c.objects[key]
	if o == nil {
		o = new(cutObject)
		c.objects[key] = o
	}
	size, hasContents := c.sizes[r.position]
	delete(c.sizes, r.position)
	if !o.shortened && c.keeps(r.Object, r.Shard, r.position.index()) {
		if o.follow(r); r.isLink() {
			o.setSize(int(size))
			o.lacksContents = r.Kind == proof.Receipt && !hasContents
		}
		return nil
	}
	c.dropped[r.position] = true
	if !r.isLink() || o.shortened {
		return nil
	}
	o.shortened = true
	if r.previous != o.headAt || r.First != o.Head.Version+1 || o.lacksContents {
		return fmt.Errorf("the versions of %q from %d on were given up, and %w", r.Object, r.First, ErrCannotCut)
	}
	return nil
}

// Apply returns the next rows as they are after the cut. Each of the state machine's values passes through a function.
func (c *Cutter) Apply(rows []*pb.Transfer_Row, value func(name string, data []byte) []byte) []*pb.Transfer_Row {
	for _, row := range rows {
		switch o := c.objects[string(row.Key)]; {
		case isPositioned(row, contentsRow) && c.dropped[positionIn(row.Key)]:
			row.Key = nil
		case isPositioned(row, recordsRow):
			if row.Value = c.keptRecords(row); len(row.Value) == 0 {
				row.Key = nil
			}
		case row.Key[0] == valueRow:
			row.Value = append(binary.AppendUvarint(nil, modifiedIn(row.Value)), value(string(row.Key[1:]), namedValue(row.Value))...)
		case o == nil || !o.shortened:
		case o.modified == 0: // It has no record left.
			row.Key = nil
		default:
			row.Value = o.row(string(row.Key)).Value
		}
	}
	return slices.DeleteFunc(rows, func(row *pb.Transfer_Row) bool { return row.Key == nil })
}

// keptRecords returns a row of records without the dropped ones, or nothing if none is left.
func (c *Cutter) keptRecords(row *pb.Transfer_Row) []byte {
	var kept []byte
	for in, at := wal.NewCursor(row.Value), positionIn(row.Key); in.More(); at++ {
		back, body := in.Number(), in.Sized()
		if c.dropped[at] {
			back, body = 0, nil
		}
		kept = wal.AppendSized(binary.AppendUvarint(kept, back), body)
	}
	if len(bytes.Trim(kept, "\x00")) == 0 {
		return nil
	}
	return kept
}
