package store

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Planter fills a new store that no replica runs yet. It reads its rows once, so it takes in the contents that a Thinner leaves out,
// and deletes them when it learns of that. If it fails, the store must be deleted.
type Planter struct {
	store   *Store
	rows    *Import
	thinner *Thinner // This may be nil.
	// heads are written as they come. An Import holds them all until its end, since a replica may go on with its store.
	heads gatherer
	// gather bounds the contents that wait in memory, and the heads, in bytes.
	gather int
	// dropped are the rows that the thinner has named since the last Add.
	dropped []droppedRow
	// buried is the size of the deleted rows that still take space, and kept that of all other contents.
	buried, kept int64
	last         []byte // This is the highest key of any contents so far.
	contents     *pebble.Iterator
}

type droppedRow struct {
	at   position
	size int32
}

// A Planter compacts once its deleted rows take 1/buriedShare of the others' space. So that bounds the disk that it needs.
const buriedShare, leastBuried = 4, 32 << 20

// Plant makes a store that holds about so many bytes of rows in memory. The thinner may be nil.
func Plant(c Config, memory int, thinner *Thinner) (*Planter, error) {
	tune := c.Tune
	c.Objects, c.Tune = 1, func(o *pebble.Options) {
		o.MemTableSize = min(o.MemTableSize, uint64(memory/2))
		if tune != nil {
			tune(o)
		}
	}
	s, err := Open(c)
	if err != nil {
		return nil, err
	}
	if s.Stored().Index != 0 || s.HasLeftovers() {
		return nil, errors.Join(errors.New("a store is there already"), s.Close())
	}
	p := &Planter{store: s, rows: s.Import(), thinner: thinner, heads: gatherer{db: s.db}, gather: memory / 2}
	if thinner != nil {
		thinner.dropped = func(at position, size int32) { p.dropped = append(p.dropped, droppedRow{at, size}) }
	}
	return p, nil
}

// Add takes the next frame of a copy that ends with an entry. It keeps the frame's rows.
func (p *Planter) Add(frame *pb.Transfer, end Point) error {
	if err := p.rows.Add(frame.Rows); err != nil {
		return err
	}
	p.rows.Took(frame.Progress, end.Index)
	if err := p.takeHeads(); err != nil {
		return err
	}
	if p.thinner != nil {
		if err := p.thin(frame.Rows); err != nil {
			return err
		}
	}
	if p.rows.gathered.size < p.gather {
		return nil
	}
	return p.store.db.write(0, false, p.rows.gathered.write)
}

// takeHeads leaves only the state machine's values with the import. Heads come in the order of their keys, and so go into whole files.
func (p *Planter) takeHeads() error {
	isHead := func(row *pb.Transfer_Row) bool { return row.Key[0] == objectRow }
	if !slices.ContainsFunc(p.rows.pending, isHead) {
		return nil
	}
	err := p.store.db.write(0, false, func(db *pebble.DB, b *pebble.Batch) error {
		for _, row := range p.rows.pending {
			if !isHead(row) {
				continue
			}
			if err := p.heads.add(db, b, row); err != nil {
				return err
			}
		}
		if p.heads.size < p.gather/headOverhead {
			return nil
		}
		return p.heads.write(db, b)
	})
	p.rows.pending = slices.DeleteFunc(p.rows.pending, isHead)
	return err
}

// A head's row takes about headOverhead times its bytes in memory.
const headOverhead = 2

// thin deletes the contents that some rows replace. Those that still wait in memory never reach the disk.
func (p *Planter) thin(rows []*pb.Transfer_Row) error {
	for _, row := range rows {
		if isPositioned(row, contentsRow) {
			p.kept, p.last = p.kept+int64(len(row.Key)+len(row.Value)), row.Key
		}
	}
	p.dropped = p.dropped[:0]
	if err := p.thinner.Survey(rows); err != nil || len(p.dropped) == 0 {
		return err
	}
	slices.SortFunc(p.dropped, func(a, b droppedRow) int { return cmp.Compare(a.at, b.at) })
	waiting := &p.rows.gathered
	waiting.rows = slices.DeleteFunc(waiting.rows, func(row *pb.Transfer_Row) bool {
		i, found := slices.BinarySearchFunc(p.dropped, positionIn(row.Key), func(d droppedRow, at position) int { return cmp.Compare(d.at, at) })
		if found { // Its size stays in the gatherer's, since its page stays in memory.
			p.kept -= int64(p.dropped[i].size)
			p.dropped[i].size = 0
		}
		return found
	})
	err := p.store.db.write(0, false, func(_ *pebble.DB, b *pebble.Batch) error {
		for _, d := range p.dropped {
			if d.size > 0 {
				_ = b.Delete(d.at.key(contentsRow), nil) // It fails only on an indexed batch.
				p.kept, p.buried = p.kept-int64(d.size), p.buried+int64(d.size)
			}
		}
		return nil
	})
	if err != nil || p.buried < max(p.kept/buriedShare, leastBuried) {
		return err
	}
	return p.reclaim()
}

func (p *Planter) reclaim() error {
	d := p.store.db
	if p.buried == 0 || d.options.DisableAutomaticCompactions {
		return nil
	}
	p.buried = 0
	return d.use(func(db *pebble.DB) error { return d.compact(db, []byte{contentsRow}, keyAfter(p.last)) })
}

// Contents reads back those that have been added so far. It may be called once.
func (p *Planter) Contents() (Rows, error) {
	err := p.rows.Flush()
	if err == nil {
		err = p.store.db.use(func(db *pebble.DB) (err error) {
			p.contents, err = db.NewIter(&pebble.IterOptions{LowerBound: []byte{contentsRow}, UpperBound: []byte{contentsRow + 1}})
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	step := p.contents.First
	return func() (*pb.Transfer_Row, error) {
		found := step()
		if step = p.contents.Next; !found {
			return nil, cmp.Or(p.contents.Error(), io.EOF)
		}
		value, err := p.contents.ValueAndErr()
		return &pb.Transfer_Row{Key: bytes.Clone(p.contents.Key()), Value: bytes.Clone(value)}, err
	}, nil
}

// Finish makes the store durable as of an entry.
func (p *Planter) Finish(end Point) error {
	if end.Index == 0 {
		return nil
	}
	if err := p.reclaim(); err != nil {
		return err
	}
	if err := p.store.db.write(0, false, p.heads.write); err != nil {
		return err
	}
	return p.rows.Finish(end)
}

// Close closes the store, whether or not it is finished.
func (p *Planter) Close() error {
	if p.contents != nil {
		_ = p.contents.Close() // Its reader has had any error.
	}
	return p.store.Close()
}
