package store

import (
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Counter takes the census of rows that need no Check, since an Assembler has made them.
type Counter struct {
	Census
	// placeholders has the positions of those whose receipts have yet to come.
	placeholders map[position]bool
}

// NewCounter returns one that has seen no row.
func NewCounter() *Counter {
	return &Counter{Census: Census{Values: map[string][]byte{}}, placeholders: map[position]bool{}}
}

// Count takes the next row. It keeps no part of that.
func (c *Counter) Count(row *pb.Transfer_Row) error {
	switch row.Key[0] {
	case contentsRow:
		if isPlaceholder(row.Value) {
			c.placeholders[positionIn(row.Key)] = true
		}
	case recordsRow:
		return eachRecord(row.Key, row.Value, c.countRecord)
	case objectRow:
		o, err := parseObject(string(row.Key[1:]), namedValue(row.Value))
		if err == nil && o.Head.Version > 0 {
			c.Objects++
		}
		return err
	default:
		NoteValue(c.Values, row)
	}
	return nil
}

func (c *Counter) countRecord(r *Found) {
	c.count(r, c.placeholders[r.position])
	delete(c.placeholders, r.position)
	if r.Kind == Missing {
		c.Missing = append(c.Missing, MissingVersions{strings.Clone(r.Object), r.First, r.Head.Version})
	}
}

// count adds a record. If it is lost, it has a placeholder for contents.
func (c *Census) count(r *Found, lost bool) {
	if r.Kind != Missing {
		c.NewestMillis = r.TimeMillis
	}
	if r.Kind == proof.Closure {
		c.Closures++
	}
	if r.Kind != proof.Receipt {
		return
	}
	if c.Receipts++; lost {
		c.Lost++
		c.Gaps = append(c.Gaps, Gap{string(r.position.key(contentsRow)), strings.Clone(r.Object), r.position.index(), Chunk(r.position.chunk()), r.Binding})
	}
}
