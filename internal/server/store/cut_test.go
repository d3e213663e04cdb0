package store

import (
	"io"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAHeadThatARetentionHasDroppedIsPutBackAsDoubtful(t *testing.T) {
	var hashes [4]proof.Hash
	receipt := func(version uint64, contents pb.RecordPage_Record_Contents) *pb.RecordPage_Record {
		s := proof.Statement{Kind: proof.Receipt, Object: "o", ID: proof.ID{byte(version)}, Shard: 1, Index: version}
		s.Head = proof.Head{Version: proof.Version(version), Hash: proof.Hash{byte(version)}}
		s.Previous = hashes[version-1]
		hashes[version] = must.Get(proof.ParseBody(s.AppendBody(nil))).Head.Hash
		return &pb.RecordPage_Record{Position: version * MaxRecords, Previous: (version - 1) * MaxRecords, Statement: s.AppendBody(nil), Request: []byte{8, 1}, Contents: contents}
	}
	const horizon = 4
	var floor proof.ID
	const present, dropped = pb.RecordPage_Record_PRESENT, pb.RecordPage_Record_DROPPED
	for name, c := range map[string]struct {
		records  []*pb.RecordPage_Record
		doubtful bool
	}{
		"all is there":                 {[]*pb.RecordPage_Record{receipt(1, present), receipt(2, present), receipt(3, present)}, false},
		"earlier contents are gone":    {[]*pb.RecordPage_Record{receipt(1, dropped), receipt(2, present), receipt(3, present)}, false},
		"earlier receipts are gone":    {[]*pb.RecordPage_Record{receipt(2, present), receipt(3, present)}, false},
		"the head's contents are gone": {[]*pb.RecordPage_Record{receipt(1, dropped), receipt(2, dropped), receipt(3, present)}, true},
		"the head's receipt is gone":   {[]*pb.RecordPage_Record{receipt(3, present)}, true},
	} {
		cutter, spill := NewCutter(func(_ string, _ uint32, index uint64) bool { return index <= 2 }), NewSpill(SpillAfter)
		defer spill.Close()
		var rows []*pb.Transfer_Row
		a := NewAssembler(0, math.MaxUint64, spill, func(more []*pb.Transfer_Row) error {
			rows = append(rows, (&pb.Transfer{Rows: more}).CloneVT().Rows...)
			return nil
		})
		must.Do(a.Add(&pb.RecordPage{Records: c.records}))
		must.Do(a.Finish())
		rows = append(rows, ValueRow(Point{Index: 3}, retentionName, append([]byte{0, horizon}, floor[:]...)))
		for round := range 2 { // A later restore may cut the result again.
			must.Do(cutter.Survey(rows))
			doubtful := cutter.Finish()
			rows = cutter.Apply(rows, func(_ string, data []byte) []byte { return data })
			census, err := Check(eachRowOf(rows), eachRowOf(rows), func(*proof.Statement, []byte) bool { return true })
			must.Do(err)
			if census.VersionOf("o") != 2 || (census.Lost+len(census.Missing) > 0) != c.doubtful || round == 0 && (len(doubtful) > 0) != c.doubtful {
				t.Errorf("%s: %v are doubtful, and the store has %+v", name, doubtful, census)
			}
			cutter = NewCutter(cutter.keeps)
		}
	}
}

func eachRowOf(rows []*pb.Transfer_Row) Rows {
	return func() (*pb.Transfer_Row, error) {
		if len(rows) == 0 {
			return nil, io.EOF
		}
		row := rows[0]
		rows = rows[1:]
		return row, nil
	}
}
