package store

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// memtable holds the changes made by a run of entries.
type memtable struct {
	after   uint64 // The run starts after this index.
	through Point  // This is the run's last entry, or zero if it has none.

	records    records
	superseded []supersession // Later records in this memtable have superseded these.
	*index
	changed []ref
	// These are the changed objects, as they stood when the memtable was frozen.
	states  []cached
	names   names
	heads   []head // This is scratch space for sorting the changed objects.
	values  map[string]value
	scratch []byte
}

type value struct {
	modified uint64
	data     []byte
}

func newMemtable(s seed) *memtable { return &memtable{index: newIndex(s), values: map[string]value{}} }

// add appends a record: how far back the object's last receipt is, if it is a receipt and has one, and its sized body.
func (t *memtable) add(o *cached, name string, at position, st *proof.Statement, request Request) {
	var back position
	if st.Kind == proof.Receipt && o.headAt != 0 {
		back = at - o.headAt
	}
	t.scratch = appendRecord(t.scratch[:0], st)
	t.records.add(at, back, t.scratch, request)
	t.index.add(st, name, o.locator, at)
}

func parseRecord(in *wal.Cursor, at position) (found Found, err error) {
	if back := position(in.Number()); back != 0 {
		found.previous = at - back
	}
	found.position = at
	switch body := in.Sized(); {
	case len(body) > 0 && body[0] == byte(Missing):
		err = parseMissing(body, &found)
	case len(body) > 0 || !in.OK(): // Otherwise a record was dropped here.
		found.Statement, err = ParseRecord(body)
		found.First = found.Head.Version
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

func (t *memtable) freeze(objects *cache) {
	t.states, t.names = slices.Grow(t.states, len(t.changed)), slices.Clone(objects.names)
	for _, r := range t.changed {
		t.states = append(t.states, *objects.at(r))
	}
}

// reset empties the memtable, and keeps its memory.
func (t *memtable) reset() {
	t.records.reset()
	clear(t.values)
	t.index.reset()
	*t = memtable{records: t.records, index: t.index, changed: t.changed[:0], states: t.states[:0], heads: t.heads[:0], values: t.values, scratch: t.scratch}
}

// head is an object with its name.
type head struct {
	name  string
	state *cached
}

func sortHeads(heads []head) {
	slices.SortFunc(heads, func(a, b head) int { return strings.Compare(a.name, b.name) })
}

// writeHeads passes on the rows of the changed objects, in order. Pebble takes sorted rows much faster.
func (t *memtable) writeHeads(set func(key, row []byte)) {
	for i := range t.states {
		t.heads = append(t.heads, head{t.names.of(&t.states[i]), &t.states[i]})
	}
	sortHeads(t.heads)
	var key, row []byte
	for _, h := range t.heads {
		key, row = append(append(key[:0], objectRow), h.name...), h.state.appendTo(binary.AppendUvarint(row[:0], h.state.modified))
		set(key, row)
	}
	clear(t.heads)
	t.heads = t.heads[:0]
}

func (t *memtable) writeRecords(set func(key, row []byte)) {
	sortSupersessions(t.superseded)
	dead := t.superseded
	for chunk, row := range t.records.chunks {
		key := chunk.list[0].chunk().key(recordsRow)
		row, dead = withoutRefusals(key, row, dead)
		set(key, row)
	}
}

// valueRows returns the rows of the changed values, in order.
func (t *memtable) valueRows() (rows []*pb.Transfer_Row) {
	for _, name := range slices.Sorted(maps.Keys(t.values)) {
		rows = append(rows, ValueRow(Point{Index: t.values[name].modified}, name, t.values[name].data))
	}
	return rows
}
