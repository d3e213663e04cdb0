package deploy

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestTheRecordProvesARollbackOnlyIfEverySetAnswers(t *testing.T) {
	state := must.Get(adminrecord.Fold([]*adminrecord.Entry{{RecordEntry: &pb.RecordEntry{Number: 1, Origin: pb.RecordEntry_INIT}}}))
	state.MapVersion = 9
	record := must.Get(adminrecord.Open(t.TempDir(), nil, adminrecord.DefaultTimeout))
	for _, c := range []struct {
		known                         *pb.ResumePlan_Reach
		vetoed, unconfirmed, caughtUp bool
	}{
		{known: nil},
		{known: &pb.ResumePlan_Reach{MapVersion: 9}, caughtUp: true},
		{known: &pb.ResumePlan_Reach{MapVersion: 9, Partial: true}, caughtUp: true},
		{known: &pb.ResumePlan_Reach{MapVersion: 8}, vetoed: true},
		{known: &pb.ResumePlan_Reach{MapVersion: 8, Partial: true}, unconfirmed: true},
	} {
		plan := &pb.ResumePlan{Known: c.known, Anchors: []*pb.ResumePlan_Anchor{{NeedsWord: true}}}
		r := &Resumption{ResumePlan: plan, record: record, state: state}
		veto := r.judgeReach()
		if (veto != nil) != c.vetoed || (r.Unconfirmed != nil) != c.unconfirmed || r.CaughtUp != c.caughtUp {
			t.Errorf("%v gives the veto %v, the doubt %v, and caught up: %t", c.known, veto, r.Unconfirmed, r.CaughtUp)
		}
	}
}
