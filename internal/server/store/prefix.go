package store

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// The records before a damaged one, with heads that are remade from them, are the store as of an earlier entry.
// Only the values are of a later one. That does for a new epoch: no key is ever dropped, and a floor only rises.

// Prefix finds that entry, and cuts a copy's rows down to it.
type Prefix struct {
	// Last is the last record of the last entry whose records are all known.
	Last    proof.Statement
	lastAt  position
	unsure  []Found                     // The entry of these records may have more.
	heads   map[string]*pb.Transfer_Row // Each object has a placeholder for its head, until the contents begin.
	awaited []*pb.Transfer_Row          // These are placeholders for the heads that the contents have yet to reach, in order.
}

// NewPrefix starts before the first record.
func NewPrefix() *Prefix { return &Prefix{heads: map[string]*pb.Transfer_Row{}} }

// Survey takes the next rows of a first reading, which may leave out the contents.
func (p *Prefix) Survey(rows []*pb.Transfer_Row) error {
	for _, row := range rows {
		if !isPositioned(row, recordsRow) {
			continue
		}
		if len(p.unsure) > 0 && p.unsure[0].position.index() < positionIn(row.Key).index() {
			p.endEntry()
		}
		if err := eachRecord(row.Key, row.Value, func(r *Found) { p.unsure = append(p.unsure, *r) }); err != nil {
			return err
		}
		places := 0
		for in := wal.NewCursor(row.Value); in.More(); places++ {
			in.Number()
			in.Sized()
		}
		if places < chunkRecords { // A dropped record keeps its place, so only an entry's last row is short.
			p.endEntry()
		}
	}
	return nil
}

func (p *Prefix) endEntry() {
	for _, r := range p.unsure {
		if p.Last, p.lastAt = r.Statement, r.position; r.Kind == proof.Receipt {
			p.heads[r.Object] = &pb.Transfer_Row{Key: r.position.key(contentsRow), Value: placeholderOf(&r)}
		}
	}
	p.unsure = p.unsure[:0]
}

func isPositioned(row *pb.Transfer_Row, kind byte) bool {
	return len(row.Key) == len(position(0).key(0)) && row.Key[0] == kind
}

func compareRows(a, b *pb.Transfer_Row) int { return bytes.Compare(a.Key, b.Key) }

func (p *Prefix) end() position { return firstOf(p.Last.Index + 1) }

func (p *Prefix) keep(rows []*pb.Transfer_Row, kind byte) []*pb.Transfer_Row {
	return slices.DeleteFunc(rows, func(row *pb.Transfer_Row) bool { return !isPositioned(row, kind) || positionIn(row.Key) >= p.end() })
}

// Contents returns the prefix's among the rows with which a copy has got so far, and whether they are the last.
// A head gets a placeholder if a later version has replaced it, and a retention has dropped its contents.
func (p *Prefix) Contents(rows []*pb.Transfer_Row, reached *pb.Progress) (_ []*pb.Transfer_Row, done bool) {
	if p.heads != nil {
		p.awaited, p.heads = slices.SortedFunc(maps.Values(p.heads), compareRows), nil
	}
	rows = p.keep(rows, contentsRow)
	for ; len(p.awaited) > 0 && uint64(positionIn(p.awaited[0].Key)) < reached.GetContents(); p.awaited = p.awaited[1:] {
		rows = append(rows, p.awaited[0])
	}
	slices.SortStableFunc(rows, compareRows) // Contents then come before their placeholder.
	return slices.CompactFunc(rows, func(a, b *pb.Transfer_Row) bool { return compareRows(a, b) == 0 }), reached.GetContents() >= uint64(p.end())
}

// Records is the same for records.
func (p *Prefix) Records(rows []*pb.Transfer_Row, reached *pb.Progress) (_ []*pb.Transfer_Row, done bool) {
	return p.keep(rows, recordsRow), position(reached.GetRecords()) > p.lastAt
}

// Values dates the store's values no later than the prefix's entry. It fails if the history that a retention may have dropped reaches that far.
func (p *Prefix) Values(rows []*pb.Transfer_Row) (dated []*pb.Transfer_Row, _ error) {
	for _, row := range rows {
		if !AboutValues(row.Key) {
			return nil, ErrBadRow
		}
		name := string(row.Key[1:])
		if name == retentionName {
			if r, err := parseRetention(row.Value); err != nil || r.Horizon > p.Last.Index {
				return nil, cmp.Or(err, errors.New("a retention has dropped the history before the damaged record"))
			}
		}
		dated = append(dated, ValueRow(Point{Index: min(modifiedIn(row.Value), p.Last.Index)}, name, namedValue(row.Value)))
	}
	return dated, nil
}
