package main

import (
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestThePlanForAnUnbornChildNamesWhatItsReplicasStillHave(t *testing.T) {
	for from, named := range map[uint32]bool{2: true, 3: false} { // Shard 2 is the parent.
		plan := &rescue.Plan{
			Shard: 3, Unborn: true, Backup: new(pb.Backup), Replicas: []rescue.Replica{{Node: "node-2", Committed: 22}},
			Part: &pb.Part{Shard: &pb.ShardInfo{Id: from}, Log: &pb.Offer{LastIndex: 43}},
		}
		must.Equal(t, strings.Contains(describePlan(plan), "node-2 STILL HAS"), named)
	}
}
