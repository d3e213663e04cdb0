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

func TestARepeatedWordCountsOnlyIfTheSameLivesHaveIt(t *testing.T) {
	type anchor = pb.ResumePlan_Anchor
	cold, attested := &anchor{Life: 1, State: pb.StateCold, NeedsWord: true}, &anchor{Life: 1, State: pb.StateAttested, NeedsWord: true}
	warm, dead := &anchor{Life: 1, State: pb.StateWarm}, &anchor{State: pb.StateUnreachable}
	for _, c := range []struct {
		was, is *anchor
		vetoes  []string
		want    bool
	}{
		{was: cold, is: warm, want: true},
		{was: cold, is: attested, want: true},
		{was: attested, is: warm, want: true},
		{was: dead, is: dead, want: true},
		{was: cold, is: warm, vetoes: []string{"it was retired"}},
		{was: cold, is: cold},
		{was: cold, is: dead},
		{was: cold, is: &anchor{Life: 2, State: pb.StateWarm}},
		{was: attested, is: attested},
		{was: dead, is: cold},
	} {
		confirmed, later := &pb.ResumePlan{Anchors: []*anchor{cold, c.was}}, &pb.ResumePlan{Anchors: []*anchor{warm, c.is}, Vetoes: c.vetoes}
		if got := hasTakenEffect(confirmed, later); got != c.want {
			t.Errorf("from %v to %v with the vetoes %v, the word has taken effect: %t", c.was, c.is, c.vetoes, got)
		}
	}
}
