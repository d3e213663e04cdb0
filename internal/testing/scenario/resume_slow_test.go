package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

func TestTheWordReachesAnchorsWithSlowDisks(t *testing.T) {
	c := newCluster(t)
	saveAll(c.servers())()
	c.RunFor(patience)
	token := c.evidence().GetToken()
	if token == "" {
		t.Fatal("the cluster does not wait for the word")
	}
	each(c.anchors, func(s *server) { s.disk.SyncTime = 3 * time.Second })
	plan := c.send(adminID, c.a, &pb.Request{Call: &pb.Request_Resume{Resume: &pb.Resume{Confirm: token, WithinMs: 60_000}}}).wait().GetResumePlan()
	if !plan.GetGiven() {
		t.Fatalf("the node has given up: %q", plan.GetObstacles())
	}
}
