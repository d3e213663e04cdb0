package store

import (
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// PassedOver gives a placeholder to each receipt whose contents a salvage has passed over, since those would read as dropped.
// Only receipts lead past damaged contents (salvage_scavenge.go), and a copy that has one may answer only later.
// It takes all the salvage's frames (Note, Finish), and then those again (Edit).
type PassedOver struct {
	ranges  Holes
	swept   position
	present map[position]bool // The salvage has contents at these positions in the ranges.
	lacking map[position][]byte
	rows    []*pb.Transfer_Row
}

// NewPassedOver takes the ranges in which contents were scavenged.
func NewPassedOver(ranges Holes) *PassedOver {
	return &PassedOver{ranges: ranges, present: map[position]bool{}, lacking: map[position][]byte{}}
}

// Note takes the next frame.
func (p *PassedOver) Note(frame *pb.Transfer) (err error) {
	p.swept = max(p.swept, position(frame.Progress.GetSwept()))
	for _, row := range frame.Rows {
		if isPositioned(row, contentsRow) && p.ranges.have(positionIn(row.Key)) {
			p.present[positionIn(row.Key)] = true
		} else if isPositioned(row, recordsRow) && err == nil {
			err = eachRecord(row.Key, row.Value, p.record)
		}
	}
	return err
}

func (p *PassedOver) record(r *Found) {
	if r.isLink() && r.position < p.swept { // A retention has dropped the contents that this version replaces.
		delete(p.lacking, r.previous)
	}
	if r.Kind == proof.Receipt && p.ranges.have(r.position) && !p.present[r.position] {
		p.lacking[r.position] = placeholderOf(r)
	}
}

// Finish reports whether Edit would add anything.
func (p *PassedOver) Finish() bool {
	for _, at := range slices.Sorted(maps.Keys(p.lacking)) {
		p.rows = append(p.rows, &pb.Transfer_Row{Key: at.key(contentsRow), Value: p.lacking[at]})
	}
	return len(p.rows) > 0
}

// Edit puts the placeholders in the next frame.
func (p *PassedOver) Edit(frame *pb.Transfer) { p.rows = insertRows(frame, p.rows) }

// insertRows puts those of some rows with positions in a frame that are sent before its last. It returns the others.
func insertRows(frame *pb.Transfer, more []*pb.Transfer_Row) (left []*pb.Transfer_Row) {
	var rows []*pb.Transfer_Row
	for _, row := range frame.Rows {
		for len(more) > 0 && sentBefore(more[0], row) {
			rows, more = append(rows, more[0]), more[1:]
		}
		rows = append(rows, row)
	}
	frame.Rows = rows
	return more
}
