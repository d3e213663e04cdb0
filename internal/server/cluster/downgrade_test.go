package cluster

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestReplicasOfANodeThatIsShutOutHaveNotJoined(t *testing.T) {
	for level, joined := range map[uint32]bool{pb.PreviousLevel: false, pb.Level: true} {
		status := &pb.NodeStatus{Level: level, Replicas: []*pb.ReplicaStatus{{Joined: true}}}
		flagDowngrade(status, &pb.ClusterMap{Values: pb.FirstValues()})
		must.Equal(t, status.Replicas[0].Joined, joined)
	}
}
