package store

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Holes are the ranges of positions, in order, in which a copy of a store may lack records.
type Holes []*pb.Hole

// With adds a later hole.
func (h Holes) With(hole *pb.Hole) Holes {
	if n := len(h); n > 0 && h[n-1].To == hole.From {
		return append(h[:n-1], &pb.Hole{From: h[n-1].From, To: hole.To})
	}
	return append(h, hole)
}

// without returns what is left of the holes outside a range.
func (h Holes) without(from, to position) (left Holes) {
	if from >= to {
		return h
	}
	for _, hole := range h {
		left = append(left, &pb.Hole{From: hole.From, To: min(hole.To, uint64(from))}, &pb.Hole{From: max(hole.From, uint64(to)), To: hole.To})
	}
	return slices.DeleteFunc(left, func(hole *pb.Hole) bool { return hole.From >= hole.To })
}

func (h Holes) have(at position) bool {
	i, _ := slices.BinarySearchFunc(h, uint64(at), func(hole *pb.Hole, at uint64) int { return cmp.Compare(hole.To-1, at) })
	return i < len(h) && h[i].From <= uint64(at)
}

// EntriesOf returns the first and the last entry whose records may be in a hole.
func EntriesOf(hole *pb.Hole) (first, last uint64) {
	return max(position(hole.From).index(), 1), position(hole.To - 1).index()
}

// Bridge closes the chains of a copy that has holes, with records of the kind Missing. Every receipt has the version, the hash and
// the position of the one before, and a head has those of its own. So the rows on both sides of a hole say exactly which versions it took.
//
// It takes the requests of the entries that follow the copy (Expect), then all its rows (Note, Finish), and then those again (Edit).
type Bridge struct {
	holes    Holes
	ends     map[string]*Found // Each object has its last link so far.
	gaps     []gap             // Finish puts these in the order of their positions.
	present  map[position]bool // The copy has records at these positions in the holes.
	unplaced []gap             // These are missing from remade heads, which do not know their receipts' positions.
	moved    map[string]position
	horizon  position
	logged   map[string]*loggedObject
}

type gap struct {
	Found
	next position // This is the position of the receipt that follows, or 0 if the last version is the head.
}

// loggedObject is what the copy has of an object that later entries are about.
type loggedObject struct {
	decided   map[proof.ID]bool // This has each ID in those entries, and whether the copy has its verdict.
	highestID proof.ID
	missing   []*Found
}

// NewBridge starts on a copy.
func NewBridge(holes Holes) *Bridge {
	return &Bridge{holes: holes, ends: map[string]*Found{}, present: map[position]bool{}, moved: map[string]position{}, logged: map[string]*loggedObject{}}
}

// IDIn returns the ID that a request would decide, if any.
func IDIn(request *pb.Request) (_ proof.ID, ok bool) {
	encoded := request.GetCommit().GetId()
	if encoded == nil {
		encoded = request.GetResolve().GetId()
	}
	id, err := proof.IDOf(encoded)
	return id, err == nil
}

// Expect takes a request that Changes will be asked about.
func (b *Bridge) Expect(request *pb.Request) {
	o := b.logged[request.Object]
	if o == nil {
		o = &loggedObject{decided: map[proof.ID]bool{}}
		b.logged[strings.Clone(request.Object)] = o
	}
	if id, ok := IDIn(request); ok {
		o.decided[id] = false
	}
}

// Note takes the next rows.
func (b *Bridge) Note(rows []*pb.Transfer_Row) (err error) {
	for _, row := range rows {
		switch {
		case isPositioned(row, recordsRow):
			err = eachRecord(row.Key, row.Value, b.record)
		case len(row.Key) > 0 && row.Key[0] == objectRow:
			err = b.head(string(row.Key[1:]), row.Value)
		case string(row.Key) == string(namedKey(valueRow, retentionName)):
			var r Retention
			r, err = parseRetention(row.Value)
			b.horizon = firstOf(r.Horizon)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *Bridge) record(r *Found) {
	if b.holes.have(r.position) {
		b.present[r.position] = true
	}
	if o := b.logged[r.Object]; o != nil && r.IsVerdict() {
		if _, named := o.decided[r.ID]; named {
			o.decided[r.ID] = true
		}
	}
	if r.isLink() {
		end := b.reach(r.Object, proof.Head{Version: r.First - 1, Hash: r.Previous}, r.previous, r.position)
		end.Head, end.position = r.Head, r.position
	}
}

// reach notes a gap if an object's chain has yet to reach a version, whose receipt lay in a hole. It returns the chain's end.
func (b *Bridge) reach(object string, head proof.Head, at, next position) *Found {
	end := b.ends[object]
	if end == nil {
		end = &Found{Statement: proof.Statement{Object: strings.Clone(object)}}
		b.ends[end.Object] = end
	}
	if head.Version <= end.Head.Version {
		return end
	}
	g := gap{Found{Statement: proof.Statement{Kind: Missing, Object: end.Object, Head: head}, First: end.Head.Version + 1, position: at, previous: end.position}, next}
	if at == end.position && next == 0 {
		b.unplaced = append(b.unplaced, g)
	} else if b.holes.have(at) {
		b.gaps = append(b.gaps, g)
	}
	return end
}

func (b *Bridge) head(name string, row []byte) error {
	o, err := parseObject(name, namedValue(row))
	if logged := b.logged[name]; logged != nil {
		logged.highestID = o.highestID
	}
	b.reach(name, o.Head, o.headAt, 0)
	return err
}

// Finish follows the last row.
func (b *Bridge) Finish() {
	// A retention would have dropped a receipt whose successor is before the horizon.
	b.gaps = slices.DeleteFunc(b.gaps, func(g gap) bool { return g.next != 0 && g.next < b.horizon || b.present[g.position] })
	for _, g := range b.gaps {
		b.present[g.position] = true
	}
	free := position(b.holes[len(b.holes)-1].To)
	for _, g := range b.unplaced {
		for free--; free > g.previous && (b.present[free] || !b.holes.have(free)); {
			free--
		}
		if g.position = free; free > g.previous { // Otherwise the copy fails its check.
			b.gaps, b.moved[g.Object] = append(b.gaps, g), free
		}
	}
	slices.SortFunc(b.gaps, func(x, y gap) int { return cmp.Compare(x.position, y.position) })
	for i := range b.gaps {
		g := &b.gaps[i]
		if delete(b.present, g.position); b.logged[g.Object] != nil {
			b.logged[g.Object].missing = append(b.logged[g.Object].missing, &g.Found)
		}
	}
}

// Changes reports whether the holes might change how a logged request is decided. A retry whose receipt is missing
// would be closed, since its head has moved. So the entry of such a request, and all later ones, must be left out.
func (b *Bridge) Changes(request *pb.Request) bool {
	o := b.logged[request.Object]
	if id, ok := IDIn(request); ok && id.Compare(o.highestID) <= 0 && !o.decided[id] {
		return true
	}
	seen := proof.HeadOf(request.Seen)
	return slices.ContainsFunc(o.missing, func(m *Found) bool {
		return request.GetEvidence() != nil || m.First <= seen.Version && seen.Version <= m.Head.Version && seen != m.Head
	})
}

// Edit returns the next rows, with the records of the gaps in their places.
func (b *Bridge) Edit(rows []*pb.Transfer_Row) (edited []*pb.Transfer_Row) {
	for _, row := range rows {
		switch {
		case isPositioned(row, contentsRow):
			// No receipt would say what a placeholder stands for. Intact contents stay, so that they can be extracted.
			if at := positionIn(row.Key); isPlaceholder(row.Value) && b.holes.have(at) && !b.present[at] {
				continue
			}
		case isPositioned(row, recordsRow):
			edited = b.addRowsBefore(edited, positionIn(row.Key))
			row.Value = b.fill(positionIn(row.Key), row.Value)
		default:
			edited = b.addRowsBefore(edited, position(b.holes[len(b.holes)-1].To))
			b.moveHead(row)
		}
		edited = append(edited, row)
	}
	return edited
}

func (b *Bridge) addRowsBefore(rows []*pb.Transfer_Row, end position) []*pb.Transfer_Row {
	for len(b.gaps) > 0 && b.gaps[0].position < end {
		chunk := b.gaps[0].position.chunk()
		rows = append(rows, &pb.Transfer_Row{Key: chunk.key(recordsRow), Value: b.fill(chunk, nil)})
	}
	return rows
}

// fill puts the next gaps in a row of records, as far as they belong there.
func (b *Bridge) fill(chunk position, row []byte) (filled []byte) {
	due := func() bool { return len(b.gaps) > 0 && b.gaps[0].position.chunk() == chunk }
	if !due() {
		return row
	}
	for in, at := wal.NewCursor(row), chunk; in.More() || due(); at++ {
		back, body := in.Number(), in.Sized()
		if due() && b.gaps[0].position == at {
			filled, b.gaps = appendMissing(filled, &b.gaps[0].Found), b.gaps[1:]
		} else {
			filled = wal.AppendSized(binary.AppendUvarint(filled, back), body)
		}
	}
	return filled
}

// moveHead has a remade head lead to the record of its missing versions.
func (b *Bridge) moveHead(row *pb.Transfer_Row) {
	if len(row.Key) == 0 || row.Key[0] != objectRow || b.moved[string(row.Key[1:])] == 0 {
		return
	}
	name := string(row.Key[1:])
	o, _ := parseObject(name, namedValue(row.Value)) // Note has parsed it.
	o.headAt, o.Deleted = b.moved[name], false
	row.Value = o.appendTo(binary.AppendUvarint(nil, modifiedIn(row.Value)))
}
