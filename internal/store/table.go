package store

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/proof"
	"github.com/ledgerlock/ledgerlock/internal/wal"
)

// table holds the changes made by a run of entries.
type table struct {
	after   uint64 // the run starts after this index
	through Point  // its last entry; zero if it has none

	records records
	holes   []position // records that later ones here have superseded
	*index
	changed []*cached
	states  []cached // the changed objects as they stood when the table was frozen
	values  map[string]value
	scratch []byte
}

type value struct {
	modified uint64
	data     []byte
}

func newTable(s seed) *table { return &table{index: newIndex(s), values: map[string]value{}} }

// add appends a record: how far back the object's last receipt is, if it is a receipt and has one, and its sized body.
func (t *table) add(o *cached, at position, st *proof.Statement, request Request) {
	var back position
	if st.Kind == proof.Receipt && o.headAt != 0 {
		back = at - o.headAt
	}
	t.scratch = st.AppendBody(t.scratch[:0])
	t.records.add(at, back, t.scratch, request)
	t.index.add(st, o.name, o.locator, at)
}

func parseRecord(in *wal.Cursor, at position) (found Found, err error) {
	if back := position(in.Number()); back != 0 {
		found.previous = at - back
	}
	found.position = at
	if body := in.Sized(); len(body) > 0 || !in.OK() { // otherwise it is a hole, where a record was dropped
		found.Statement, err = proof.ParseBody(body)
	}
	return found, err
}

// eachRecord visits the records of a row.
func eachRecord(key, row []byte, visit func(*Found)) (err error) {
	var found Found
	for in, at := wal.NewCursor(row), positionIn(key); in.More(); at++ {
		if found, err = parseRecord(in, at); err != nil {
			return err
		}
		if found.Kind != 0 {
			visit(&found)
		}
	}
	return nil
}

func (t *table) freeze() {
	t.states = slices.Grow(t.states, len(t.changed))
	for _, o := range t.changed {
		t.states = append(t.states, *o)
	}
}

// reset empties the table, and keeps its memory.
func (t *table) reset() {
	t.records.reset()
	clear(t.changed)
	clear(t.values)
	t.index.reset()
	*t = table{records: t.records, index: t.index, changed: t.changed[:0], states: t.states[:0], values: t.values}
}

func (t *table) writeRecords(set func(key, row []byte)) {
	slices.Sort(t.holes)
	holes := t.holes
	for chunk, row := range t.records.chunks {
		key := chunk[0].chunk().key(recordsRow)
		row, holes = punch(key, row, holes)
		set(key, row)
	}
}
