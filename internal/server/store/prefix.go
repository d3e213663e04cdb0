package store

import (
	"cmp"
	"errors"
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
	Last   proof.Statement
	lastAt position
	unsure []Found // The entry of these records may have more.
}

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
		p.Last, p.lastAt = r.Statement, r.position
	}
	p.unsure = p.unsure[:0]
}

func isPositioned(row *pb.Transfer_Row, kind byte) bool {
	return len(row.Key) == len(position(0).key(0)) && row.Key[0] == kind
}

func (p *Prefix) end() position { return firstOf(p.Last.Index + 1) }

func (p *Prefix) keep(rows []*pb.Transfer_Row, kind byte) []*pb.Transfer_Row {
	return slices.DeleteFunc(rows, func(row *pb.Transfer_Row) bool { return !isPositioned(row, kind) || positionIn(row.Key) >= p.end() })
}

// Contents returns the prefix's among the rows with which a copy has got so far, and whether they are the last.
// If a retention has dropped those of a head of that time, the prefix fails its check. It would displace older copies that can read the object.
func (p *Prefix) Contents(rows []*pb.Transfer_Row, reached *pb.Progress) (_ []*pb.Transfer_Row, done bool) {
	return p.keep(rows, contentsRow), reached.GetContents() >= uint64(p.end())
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
