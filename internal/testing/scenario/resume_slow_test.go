package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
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
	plan := c.send(adminID, c.a, &pb.Request{Call: &pb.Request_Resume{Resume: &pb.Resume{Confirm: token}}}).wait().GetResumePlan()
	var err error
	if !plan.GetGiven() {
		err = fmt.Errorf("the node has given up: %q", plan.GetObstacles())
	}
	known.Issue(t, "resume-gives-up-on-slow-syncs", err)
}
