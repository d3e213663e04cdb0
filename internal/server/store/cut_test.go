package store

import (
	"errors"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestNoStoreIsCutBackToAVersionThatARetentionHasDropped(t *testing.T) {
	receipt := func(version uint64, contents pb.RecordPage_Record_Contents) *pb.RecordPage_Record {
		s := proof.Statement{Kind: proof.Receipt, Object: "o", ID: proof.ID{byte(version)}, Shard: 1, Index: version}
		s.Head = proof.Head{Version: proof.Version(version), Hash: proof.Hash{byte(version)}}
		return &pb.RecordPage_Record{Position: version * MaxRecords, Previous: (version - 1) * MaxRecords, Statement: s.AppendBody(nil), Request: []byte{8, 1}, Contents: contents}
	}
	const present, dropped = pb.RecordPage_Record_PRESENT, pb.RecordPage_Record_DROPPED
	for name, c := range map[string]struct {
		records []*pb.RecordPage_Record
		refused bool
	}{
		"all is there":                 {[]*pb.RecordPage_Record{receipt(1, present), receipt(2, present), receipt(3, present)}, false},
		"earlier contents are gone":    {[]*pb.RecordPage_Record{receipt(1, dropped), receipt(2, present), receipt(3, present)}, false},
		"earlier receipts are gone":    {[]*pb.RecordPage_Record{receipt(2, present), receipt(3, present)}, false},
		"the head's contents are gone": {[]*pb.RecordPage_Record{receipt(1, dropped), receipt(2, dropped), receipt(3, present)}, true},
		"the head's receipt is gone":   {[]*pb.RecordPage_Record{receipt(3, present)}, true},
	} {
		cutter, spill := NewCutter(func(_ string, _ uint32, index uint64) bool { return index <= 2 }), NewSpill(SpillAfter)
		defer spill.Close()
		a := NewAssembler(0, math.MaxUint64, spill, cutter.Survey)
		err := errors.Join(a.Add(&pb.RecordPage{Records: c.records}), a.Finish())
		if errors.Is(err, ErrCannotCut) != c.refused {
			t.Errorf("%s: %v", name, err)
		} else if !c.refused {
			must.Do(err)
		}
	}
}
