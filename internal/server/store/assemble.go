package store

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Assembler turns an archive's pages into the rows that an Import takes, for one range of hashes.
type Assembler struct {
	// KeepsHistory has the store show all the records that the pages have whole, though a history retention has passed them since.
	// The shard's own floor stays, so no ID that was too old can commit.
	KeepsHistory bool

	first, last uint64
	emit        func([]*pb.Transfer_Row) error

	contents, records []*pb.Transfer_Row // These are yet to be emitted.
	size              int
	// row is the row of records that is being filled, up to next.
	row  *pb.Transfer_Row
	next position

	// heads has, by key, what the records say since it was last moved to the spill. That happens once it has more than maxHeads.
	heads    map[string]*partialHead
	maxHeads int
	spill    *Spill
	spilled  bool

	values  map[string]*pb.Transfer_Row
	scratch []byte
	// With KeepsHistory, retention is the latest, which the entry retainedAt has set.
	// Whole is that of the first cut since which no retention has taken a record from the pages, or nil.
	retention  Retention
	retainedAt uint64
	whole      *Retention
}

// assembledFrame is about how many bytes of rows are emitted at once.
const assembledFrame = 1 << 20

// NewAssembler starts before the first page.
func NewAssembler(first, last uint64, spill *Spill, emit func([]*pb.Transfer_Row) error) *Assembler {
	return &Assembler{
		first: first, last: last, emit: emit, values: map[string]*pb.Transfer_Row{},
		heads: map[string]*partialHead{}, maxHeads: int(float64(spill.limit) * float64(last-first) / math.MaxUint64), spill: spill,
	}
}

func (a *Assembler) holds(object string) bool {
	at := proof.Locate(object)
	return a.first <= at && at <= a.last
}

// Add takes the next page whose range includes the Assembler's. It keeps no part of the page.
func (a *Assembler) Add(page *pb.RecordPage) error {
	missing := slices.DeleteFunc(slices.Clone(page.Gaps), func(gap *pb.RecordPage_Gap) bool { return gap.Link == nil || !a.holds(gap.Object) })
	for records := page.Records; len(records)+len(missing) > 0; {
		var err error
		if len(missing) > 0 && (len(records) == 0 || missing[0].Link.Position < records[0].Position) {
			err, missing = a.addMissing(missing[0]), missing[1:]
		} else {
			err, records = a.addRecord(records[0]), records[1:]
		}
		if err != nil {
			return err
		}
	}
	if err := a.addValues(page); err != nil {
		return err
	}
	if err := a.flush(); err != nil || len(a.heads) <= a.maxHeads {
		return err
	}
	return a.spillHeads()
}

func (a *Assembler) addValues(page *pb.RecordPage) (err error) {
	for _, v := range page.Archive.GetValues() {
		row := ValueRow(Point{Index: v.Modified}, v.Name, v.Data)
		a.values[string(row.Key)] = row
		if v.Name == retentionName && a.KeepsHistory {
			a.retainedAt = v.Modified
			if a.retention, err = decodeRetention(v.Data); err != nil {
				return err
			}
		}
	}
	if slices.ContainsFunc(page.Gaps, func(gap *pb.RecordPage_Gap) bool { return gap.Cause == pb.RecordPage_Gap_RETENTION }) {
		a.whole = nil
	}
	if a.whole == nil && page.Archive.GetCut() {
		a.whole = new(a.retention)
	}
	return nil
}

func (a *Assembler) spillHeads() error {
	heads := a.heads
	a.heads, a.spilled = map[string]*partialHead{}, true
	return a.spill.write(a.first, heads)
}

// follow gives a record to its object, and returns that.
func (a *Assembler) follow(r *Found) *partialHead {
	key := HeadKey(r.Object)
	h := a.heads[key]
	if h == nil {
		h = new(partialHead)
		a.heads[key] = h
	}
	h.follow(r)
	return h
}

// eachHead visits them by rising key.
func (a *Assembler) eachHead(visit func(key string, h *partialHead) error) error {
	if a.spilled {
		if err := a.spillHeads(); err != nil {
			return err
		}
		return a.spill.read(a.first, visit)
	}
	for _, key := range slices.Sorted(maps.Keys(a.heads)) {
		if err := visit(key, a.heads[key]); err != nil {
			return err
		}
	}
	return nil
}

func (a *Assembler) addRecord(r *pb.RecordPage_Record) error {
	statement, err := proof.ParseBody(r.Statement)
	if err != nil || !a.holds(statement.Object) {
		return err
	}
	found := Found{Statement: statement, position: position(r.Position)}
	found.Author = r.Author
	if err := a.moveTo(found.position); err != nil {
		return err
	}
	var back uint64
	if r.Previous != 0 {
		back = r.Position - r.Previous
	}
	a.scratch = appendRecord(a.scratch[:0], &found.Statement)
	a.row.Value = wal.AppendSized(binary.AppendUvarint(a.row.Value, back), a.scratch)
	o := a.follow(&found)
	if found.Kind != proof.Receipt {
		return nil
	}
	key, request := found.position.key(contentsRow), r.Request
	switch r.Contents {
	case pb.RecordPage_Record_DROPPED:
		o.flags |= lacksContents
		return nil
	case pb.RecordPage_Record_DAMAGED:
		request = placeholderOf(&found)
	}
	o.setSize(requestSize(key, request))
	a.contents = append(a.contents, &pb.Transfer_Row{Key: key, Value: request})
	return nil
}

func (a *Assembler) addMissing(gap *pb.RecordPage_Gap) error {
	found := Found{First: proof.Version(gap.First), position: position(gap.Link.Position), previous: position(gap.Link.Previous)}
	found.Kind, found.Object, found.Head.Version = Missing, gap.Object, proof.Version(gap.Last)
	copy(found.Head.Hash[:], gap.Link.Hash)
	if err := a.moveTo(found.position); err != nil {
		return err
	}
	a.row.Value = appendMissing(a.row.Value, &found)
	a.follow(&found).setSize(0)
	return nil
}

// moveTo prepares the row for the record at a position. The records that it passes over keep their places.
func (a *Assembler) moveTo(at position) error {
	if at < a.next {
		return fmt.Errorf("%w: the records of entry %d are out of order", ErrBadRow, at.index())
	}
	if a.row == nil || positionIn(a.row.Key) != at.chunk() {
		a.endRow()
		a.row, a.next = &pb.Transfer_Row{Key: at.chunk().key(recordsRow)}, at.chunk()
	}
	for ; a.next < at; a.next++ {
		a.row.Value = append(a.row.Value, 0, 0) // It has no link and no body.
	}
	a.next++
	return nil
}

func (a *Assembler) endRow() {
	if a.row != nil {
		a.records, a.row = append(a.records, a.row), nil
	}
}

func (a *Assembler) flush() error {
	rows := slices.Concat(a.contents, a.records)
	if a.contents, a.records, a.size = nil, nil, 0; len(rows) == 0 {
		return nil
	}
	return a.emit(rows)
}

// Finish emits the last records, the heads and the values. The last page must have been a cut.
func (a *Assembler) Finish() error {
	a.endRow()
	add := func(row *pb.Transfer_Row) error {
		if a.records, a.size = append(a.records, row), a.size+len(row.Key)+len(row.Value); a.size < assembledFrame {
			return nil
		}
		return a.flush()
	}
	err := a.eachHead(func(key string, h *partialHead) error {
		if h.flags&lacksContents != 0 {
			return fmt.Errorf("the head of %q lacks its contents", key[1:])
		}
		return add(h.row(key))
	})
	if err != nil {
		return err
	}
	if a.retention.Horizon > 0 && a.whole != nil {
		row := ValueRow(Point{Index: a.retainedAt}, retentionName, Retention{a.retention.Contents, a.whole.Floor, a.whole.Horizon}.encode())
		a.values[string(row.Key)] = row
	}
	for _, key := range slices.Sorted(maps.Keys(a.values)) {
		if err := add(a.values[key]); err != nil {
			return err
		}
	}
	return a.flush()
}
