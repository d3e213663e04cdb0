package recoverycmd

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func TestThePlanOfARestoreRepeatsItsBackupsGaps(t *testing.T) {
	r := &deploy.Restore{
		RestorePlan: &rescue.RestorePlan{Backup: &pb.Backup{Parts: []*pb.Part{
			{Shard: &pb.ShardInfo{Id: 1}, Log: &pb.Offer{LastIndex: 9}, Current: true},
			{Shard: &pb.ShardInfo{Id: 2}, Log: &pb.Offer{LastIndex: 9}, Unread: []string{"node-1: unreachable"}, Reached: 12},
		}}},
		Evidence: rescue.Evidence{Censuses: []rescue.Census{{Census: store.Census{Lost: 1}}, {}}},
	}
	r.Evidence.Source = r.Backup
	plan := describeSalvage(r)
	for _, gap := range []string{"DAMAGED: shard 1", "NOT READ: a copy of shard 2", "node-1: unreachable", "entries 10 to 12"} {
		if !strings.Contains(plan, gap) {
			t.Errorf("the plan lacks %q: %s", gap, plan)
		}
	}
}

func TestARepeatThatOnlyFinishesAsksForTheConfirmationOfAccess(t *testing.T) {
	if text := confirmationNeeded(new(rescue.Access)); !strings.Contains(text, "ledgerlock clients") {
		t.Errorf("it says %q", text)
	}
}
