package adminrecord

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAFirstStartIsRepeatedOnlyForLivesThatWouldRememberIt(t *testing.T) {
	lives := func(ids ...uint64) *pb.ResumePlan {
		plan := &pb.ResumePlan{FirstStart: true}
		for i, id := range ids {
			plan.Anchors = append(plan.Anchors, &pb.ResumePlan_Anchor{Name: string(rune('a' + i)), Life: id, NeedsWord: id > 0, Set: uint32(i / 3)})
		}
		return plan
	}
	s := must.Get(Fold([]*Entry{{RecordEntry: &pb.RecordEntry{Number: 1, Origin: pb.RecordEntry_INIT}}}))
	start := func(plan *pb.ResumePlan) {
		must.Do(s.CheckStart(plan))
		must.Do(s.Apply(&pb.RecordEntry{Recovery: &pb.Recovery{Start: &pb.Recovery_Start{First: true, Lives: LivesOf(plan)}}}))
	}
	start(lives(1, 2, 3, 4, 5, 0))
	start(lives(1, 2, 3, 4, 5, 0))
	start(lives(9, 2, 3, 4, 5, 9))
	must.Equal(t, s.CheckStart(lives(9, 8, 3, 4, 5, 9)), ErrStartedBefore)
	must.Equal(t, s.CheckStart(lives(1, 2, 3, 4, 8, 0)), ErrStartedBefore)

	upgraded := must.Get(Fold([]*Entry{{RecordEntry: &pb.RecordEntry{Number: 1, Origin: pb.RecordEntry_UPGRADE}}}))
	must.Equal(t, upgraded.CheckStart(lives(1, 2, 3)), ErrStartedBefore)
}

func TestOnlyTheLastClaimOfARepeatedRestoreCounts(t *testing.T) {
	s := must.Get(Fold([]*Entry{{RecordEntry: &pb.RecordEntry{Number: 1, Origin: pb.RecordEntry_INIT}}}))
	for index := range uint64(2) {
		must.Do(s.Apply(&pb.RecordEntry{Serving: new("abcdef"), Recovery: &pb.Recovery{Restore: &pb.Recovery_Restore{Cuts: []*pb.HistoryCut{{Index: index}}}}}))
	}
	clusters := must.Get(s.Clusters())
	must.Equal(t, len(clusters), 2)
	must.Equal(t, FindCluster(clusters, "abcdef").Cuts[0].Index, 1)
}

func TestMachinesThatLackAnythingOfTheRecordHaveGoneBack(t *testing.T) {
	log := logOf(nil, "one", "two")
	act, _ := register.Append(endOf(log), &pb.AccessChange{Acts: []*pb.Act{pb.NewAct("split_shard", 1)}})
	s := must.Get(Fold([]*Entry{{RecordEntry: &pb.RecordEntry{Number: 1, Origin: pb.RecordEntry_INIT}}}))
	e := &pb.RecordEntry{MapVersion: 9, Recovery: &pb.Recovery{Loss: &pb.HistoryCut{Heir: 4}}}
	s.SetLog(e, append(log, act))
	must.Do(s.Apply(e))
	for want, change := range map[string]func(*pb.ResumePlan_Reach){
		"<nil>":              func(*pb.ResumePlan_Reach) {},
		"made shard 4":       func(r *pb.ResumePlan_Reach) { r.LastHeir = 3 },
		"has change 2":       func(r *pb.ResumePlan_Reach) { r.AccessNumber, r.AccessHash = 1, endOf(log[:1]).ShortHash() },
		"another change 2":   func(r *pb.ResumePlan_Reach) { r.AccessHash++ },
		"has seen version 9": func(r *pb.ResumePlan_Reach) { r.MapVersion = 8 },
	} {
		known := &pb.ResumePlan_Reach{MapVersion: 9, AccessNumber: 2, AccessHash: endOf(log).ShortHash(), LastHeir: 4}
		change(known)
		if got := fmt.Sprint(s.CheckReach(known)); !strings.Contains(got, want) {
			t.Errorf("%v gives %s, and should give: %s", known, got, want)
		}
	}
	must.Do(s.CheckReach(&pb.ResumePlan_Reach{MapVersion: 12, AccessNumber: 5, LastHeir: 6}))

	// A restored cluster repeats the versions that followed its source.
	must.Do(s.Apply(&pb.RecordEntry{Serving: new("abcdef"), Recovery: &pb.Recovery{Restore: new(pb.Recovery_Restore)}}))
	must.Do(s.CheckReach(&pb.ResumePlan_Reach{MapVersion: 2, AccessNumber: 5}))
}
