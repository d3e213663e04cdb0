package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestResumeWaitsForAnchorsThatAreSlowToTakeTheWord(t *testing.T) {
	resume := func(syncTime time.Duration) (plan *pb.ResumePlan) {
		c := newCluster(t)
		c.fill(1, 1)
		each(c.servers(), (*server).kill)
		each(c.servers(), func(s *server) { s.Reboot(); s.start() })
		c.RunFor(patience)
		each(c.anchors, func(s *server) { s.disk.SyncTime, s.disk.Steady = syncTime, true })
		c.NewMachine("desk").Do(adminID, 2*time.Minute, func(p *machine.Process) {
			ctx, cancel := p.WithTimeout(time.Minute)
			defer cancel()
			pool := link.New(p, p, []string{"a"}, proof.NewVerifier(c.issuer.CA))
			defer pool.Close()
			token := must.Get(pool.Resume(ctx, new(pb.Resume))).Token
			must.Equal(t, token != "", true)
			plan = must.Get(pool.Resume(ctx, &pb.Resume{Confirm: token}))
		})
		return plan
	}
	must.Equal(t, resume(time.Millisecond).Given, true)
	var broken error
	if plan := resume(1500 * time.Millisecond); !plan.Given {
		broken = fmt.Errorf("the node has given up: %v", plan.Obstacles)
	}
	known.Issue(t, "resume-cannot-reach-slow-anchors", broken)
}
