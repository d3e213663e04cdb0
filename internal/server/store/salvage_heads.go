package store

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// HeadMender brings the remade heads of a copy up to all else that the copy has. A head that was remade from records is behind
// if its last records are in a hole. But a store has only the requests that committed, and each has all that its version's hash covers.
// It is behind too once another copy has filled that hole. If it stays behind, a retention may have dropped its contents, and it gets a placeholder.
//
// It takes all the copy's frames (Note, Finish), and then those again (Edit). A Bridge has to follow, if any hole is left.
type HeadMender struct {
	holes, earlier Holes // The earlier ones are of salvages in the store's past.
	records        *Remaker
	linked         map[string]proof.Version // This has the last version of each object that has a record, by its head's key.
	unrecorded     []Found                  // These stand for the requests in the holes.
	keys           []string                 // Edit has yet to come to these heads.
	contents       map[position]bool        // The copy has these contents, whose receipts have yet to come.
	bare           map[string]bareVersion   // By its head's key, this has each object's last version so far, if that has no contents.
	placeholders   []*pb.Transfer_Row       // Edit has yet to come to these.
}

type bareVersion struct {
	version     proof.Version
	placeholder *pb.Transfer_Row
}

// NewHeadMender takes the copy's holes, if it has any.
func NewHeadMender(holes Holes) *HeadMender {
	return &HeadMender{holes: holes, records: NewRemaker(), linked: map[string]proof.Version{}, bare: map[string]bareVersion{}, contents: map[position]bool{}}
}

// Note takes the next frame.
func (m *HeadMender) Note(frame *pb.Transfer) error {
	err := m.records.Note(frame.Rows)
	for _, row := range frame.Rows {
		if isPositioned(row, contentsRow) {
			m.contents[positionIn(row.Key)] = true
		}
		switch {
		case err != nil:
		case isPositioned(row, recordsRow):
			err = eachRecord(row.Key, row.Value, m.record)
		case row.Key[0] == objectRow:
			var o Object
			o, err = parseObject(string(row.Key[1:]), namedValue(row.Value))
			m.reach(string(row.Key), o.Head.Version)
		case isPositioned(row, contentsRow) && m.holes.have(positionIn(row.Key)) && !isPlaceholder(row.Value):
			request := new(pb.Request)
			if err = request.UnmarshalVT(row.Value); err == nil && request.GetCommit() != nil {
				m.unrecorded = append(m.unrecorded, Found{Statement: versionMadeBy(request), position: positionIn(row.Key)})
			}
		case strings.HasPrefix(string(row.Key), string(namedKey(valueRow, holesPrefix))):
			m.earlier = append(m.earlier, parseHoles(row.Value)...)
		}
	}
	return err
}

func (m *HeadMender) record(r *Found) {
	if !r.isLink() {
		return
	}
	key := HeadKey(r.Object)
	m.linked[key] = r.Head.Version
	m.reach(key, r.Head.Version)
	if r.Kind == proof.Receipt && !m.contents[r.position] {
		m.bare[key] = bareVersion{r.Head.Version, &pb.Transfer_Row{Key: r.position.key(contentsRow), Value: placeholderOf(r)}}
	}
	delete(m.contents, r.position)
}

// reach notes that an object has a version, so that no earlier one is its head.
func (m *HeadMender) reach(key string, version proof.Version) {
	if m.bare[key].version < version {
		delete(m.bare, key)
	}
}

// versionMadeBy returns what a committed request tells of its receipt. That lacks the previous hash if the request expected only a number.
func versionMadeBy(request *pb.Request) proof.Statement {
	t := request.GetCommit()
	expected := proof.HeadOf(t.Expected)
	s := proof.Statement{Kind: proof.Receipt, Object: request.Object, Previous: expected.Hash, Binding: proof.HashOf(t.Binding), Digest: proof.HashOf(t.Digest)}
	s.Head.Version, s.Fence = expected.Version+1, proof.WriterOf(t.Writer)
	copy(s.ID[:], t.Id)
	for _, wrap := range t.Wraps {
		if len(wrap.DataKey) > 0 { // Only the wrap of the generation that was active is logged.
			s.KeyGeneration = proof.KeyGeneration(wrap.Generation)
		}
	}
	return s
}

// Finish follows the last frame.
func (m *HeadMender) Finish() {
	heads := m.records.objects
	slices.SortFunc(m.unrecorded, func(a, b Found) int { return cmp.Compare(a.position, b.position) })
	for _, made := range m.unrecorded {
		head := cmp.Or(heads[HeadKey(made.Object)], new(remade)).Head
		// A salvage of release 0.4 gave such versions up, and left their requests behind.
		givenUp := slices.ContainsFunc(m.earlier, func(hole *pb.Hole) bool { return Holes{hole}.have(made.position) })
		if made.Head.Version <= head.Version || givenUp {
			continue
		}
		if made.Head.Version == head.Version+1 {
			made.Previous = cmp.Or(made.Previous, head.Hash)
		}
		if !made.Previous.IsZero() || made.Head.Version == 1 {
			made.Head.Hash = made.Link()
		}
		heads.follow(&made)
		m.reach(HeadKey(made.Object), made.Head.Version)
	}
	for _, v := range m.bare {
		m.placeholders = append(m.placeholders, v.placeholder)
	}
	slices.SortFunc(m.placeholders, sendingOrder)
	m.keys = slices.Sorted(maps.Keys(heads))
}

// Edit mends the heads in the next frame, and adds those that it lacks.
func (m *HeadMender) Edit(frame *pb.Transfer) (err error) {
	var rows []*pb.Transfer_Row
	m.placeholders = insertRows(frame, m.placeholders)
	for _, row := range frame.Rows {
		for key := string(row.Key); changes(row.Key) && len(m.keys) > 0 && m.keys[0] <= key; m.keys = m.keys[1:] {
			if m.keys[0] < key {
				rows = append(rows, m.records.objects[m.keys[0]].row(m.keys[0]))
			} else if row, err = m.mend(key, row.Value); err != nil {
				return err
			}
		}
		rows = append(rows, row)
	}
	frame.Rows = rows
	return nil
}

func (m *HeadMender) mend(key string, row []byte) (*pb.Transfer_Row, error) {
	had, err := parseObject(key[1:], namedValue(row))
	mended, shown := remade{had, modifiedIn(row)}, m.records.objects[key]
	// A Bridge has given a head without a receipt any free position in its hole.
	misplaced := had.Head == shown.Head && had.headAt != shown.headAt && (m.linked[key] == had.Head.Version || !m.holes.have(had.headAt))
	if shown.Head.Version > had.Head.Version || misplaced {
		mended.Object, mended.modified = shown.Object, max(mended.modified, shown.modified)
	}
	mended.highestID = slices.MaxFunc([]proof.ID{had.highestID, shown.highestID}, proof.ID.Compare)
	return mended.row(key), err
}
