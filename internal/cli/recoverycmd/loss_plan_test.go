package recoverycmd

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestThePlanForAnUnbornChildNamesWhatItsReplicasStillHave(t *testing.T) {
	for from, named := range map[uint32]bool{2: true, 3: false} { // Shard 2 is the parent.
		plan := &rescue.Plan{
			Shard: 3, Unborn: true, Backup: new(pb.Backup), Replicas: []rescue.Replica{{Node: "node-2", Committed: 22}},
			Part: &pb.Part{Shard: &pb.ShardInfo{Id: from}, Log: &pb.Offer{LastIndex: 43}},
		}
		plan.Stored = plan.Part
		must.Equal(t, strings.Contains(describePlan(plan), "node-2 STILL HAS"), named)
	}
}

// A parent's log goes on after a split, so its last entry says nothing of the child's verdicts.
func TestAPlanDoesNotMeasureAChildByItsParentsLog(t *testing.T) {
	for from, own := range map[uint32]bool{2: false, 3: true} {
		plan := &rescue.Plan{
			Shard: 3, Backup: new(pb.Backup), Promised: 50,
			Part: &pb.Part{Shard: &pb.ShardInfo{Id: 3}, Source: &pb.ShardInfo{Id: from}, Log: &pb.Offer{LastIndex: 43}},
		}
		plan.Stored, plan.Census.NewestMillis = plan.Part, 1
		restore := &deploy.Restore{RestorePlan: &rescue.RestorePlan{Backup: &pb.Backup{Parts: []*pb.Part{plan.Part}}}}
		restore.Evidence.Source, restore.Evidence.Censuses = restore.Backup, []rescue.Census{plan.Census}
		must.Equal(t, strings.Contains(describePlan(plan), "every verdict"), own)
		must.Equal(t, strings.Contains(describeSalvage(restore), "every verdict"), own)
		must.Equal(t, strings.Contains(describeSalvage(restore), "entry 43 of shard 3"), own)
		must.Equal(t, strings.Contains(describePlan(plan), "entries 44 to 50"), own)
		must.Equal(t, planJSON(plan).(map[string]any)["backup_shard"], any(from))
	}
}

func TestAPlanInJSONNamesAllThatItsSourceLacks(t *testing.T) {
	plan := &rescue.Plan{Shard: 2, Child: 3, Backup: new(pb.Backup), Part: &pb.Part{
		Shard: &pb.ShardInfo{Id: 2}, Log: &pb.Offer{LastIndex: 43}, Holes: []*pb.Hole{{From: 7 * store.MaxRecords, To: 9 * store.MaxRecords}}, Unread: []string{"node-3"},
	}}
	plan.Stored = plan.Part
	plan.Census.Lost, plan.Census.Missing = 4, []store.MissingVersions{{Object: "config", First: 1, Last: 2}}
	shown := string(must.Get(json.Marshal(planJSON(plan))))
	for _, want := range []string{`"lost_child":3`, `"lost_contents":4`, `"unread":["node-3"]`, `"first_entry":7,"last_entry":8`, `"object":"config"`} {
		if !strings.Contains(shown, want) {
			t.Errorf("the plan lacks %s: %s", want, shown)
		}
	}
}
