package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// correctRecords is Correct for a bit in a receipt, whose chain shows that the bit was wrong.
func (s *Snapshot) correctRecords(size int) (rows []*pb.Transfer_Row, moved bool) {
	if s.contents >= firstOf(s.Index+1) {
		rows, s.records = s.confirmedRecords(s.records, size)
		return rows, len(rows) > 0
	}
	// Only their receipts lead past contents that are damaged as well.
	records := slices.DeleteFunc(s.corrected, func(row *pb.Transfer_Row) bool { return positionIn(row.Key) < s.contents })
	if len(records) == 0 {
		records, s.correctedTo = s.confirmedRecords(s.contents, size)
	}
	if s.corrected = records; len(records) == 0 {
		return nil, false
	}
	var f frame
	if err := s.store.db.use(func(p *pebble.DB) error {
		_, err := s.readChunkOrLost(p, records[0].Key, records[0].Value, func(at position, contents []byte) { f.add(at.key(contentsRow), contents) })
		return err
	}); err != nil {
		return nil, false
	}
	if s.contents = s.correctedTo; len(records) > 1 {
		s.contents = positionIn(records[1].Key)
	}
	return f.rows, true
}

// confirmedRecords returns rows of records from a position on, and the position that follows them. It returns none if it would have to guess.
func (s *Snapshot) confirmedRecords(from position, size int) (confirmed []*pb.Transfer_Row, next position) {
	next = from
	s.unflipped(func(view *Snapshot, u *unflipper) {
		var rows []*pb.Transfer_Row
		for view.contents, view.records = firstOf(s.Index+1), from; size > 0 && !view.AtNamed(); {
			more, err := view.Next(1)
			for _, row := range more {
				rows, size = append(rows, row), size-len(row.Value)
			}
			if _, damage := s.store.read(view.records); err != nil || damage == nil && len(rows) > 0 {
				break
			}
		}
		if u.allProved(rows, func(row *pb.Transfer_Row, bit undoneBit) bool {
			return bit.liesIn(row.Value) && view.store.chainConfirms(row, bit)
		}) {
			confirmed, next = rows, view.records
		}
	})
	return confirmed, next
}

// chainConfirms reports whether a bit lies in one of a row's receipts, which has its place in a chain with the bit undone, and none without.
func (s *Store) chainConfirms(row *pb.Transfer_Row, bit undoneBit) (confirmed bool) {
	err := eachRecord(row.Key, row.Value, func(r *Found) {
		stored, err := proof.ParseBody(bit.flippedIn(r.AppendBody(nil)))
		if err == nil && r.Kind == proof.Receipt && (stored.Head != r.Head || stored.Object != r.Object) {
			confirmed = s.isInChain(r)
		}
	})
	return confirmed && err == nil
}

// isInChain reports whether the head of a receipt's object, or the next receipt, has its hash and its position.
func (s *Store) isInChain(receipt *Found) bool {
	row, err := s.db.getNamed(objectRow, receipt.Object)
	if err != nil {
		return false
	}
	o, err := parseObject(receipt.Object, row)
	at, hash := o.headAt, o.Head.Hash
	for err == nil && at > receipt.position {
		var later Found
		if later, err = s.read(at); later.previous >= at {
			return false
		}
		at, hash = later.previous, later.Previous
	}
	return err == nil && at == receipt.position && hash == receipt.Head.Hash
}

// flippedIn returns some bytes of the block as the disk has them, or nil if the bit does not lie in them.
func (b undoneBit) flippedIn(part []byte) []byte {
	if !b.liesIn(part) {
		return nil
	}
	from := max(b.at-len(part)+1, 0)
	stored := bytes.Clone(part)
	stored[b.at-from-bytes.Index(b.block[from:], part)] = b.was
	return stored
}
