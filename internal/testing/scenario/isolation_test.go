package scenario

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func (s *server) reports(problem string) {
	s.cluster.t.Helper()
	if !s.cluster.eventually(func() bool { return strings.Contains(s.replica().GetProblem(), problem) }) {
		s.cluster.t.Fatalf("%s reports %v (%v), want %q", s.Name, s.replica(), s.err, problem)
	}
}

// Node a alone has the control group, which must go on rotating keys.
func TestAStoreThatCannotBeWrittenStopsNoOtherReplica(t *testing.T) {
	c := newCluster(t, controlOnA)
	c.fill(1, 30)
	c.a.tableErr.Store(new(error(syscall.EIO)))
	c.fill(31, 70)
	c.a.reports("failed, and will be tried again")
	c.rotate(false)

	c.a.tableErr.Store(nil)
	c.RunFor(time.Minute)
	c.leadsWith(c.a, 70)
	c.a.losePower()
	c.leadsWith(c.a, 70)
}

// The key is taken away after the plan has been checked.
func TestAShardThatLacksARootKeyWaitsForItAndStopsNoOther(t *testing.T) {
	c := clusterWithTwoRoots(t, controlOnA)
	d := c.newDesk()
	d.backUp(false)
	must.Do(c.useRoot(newRoot))
	each([]*server{c.b, c.c}, (*server).kill)
	var plan *rescue.Plan
	accept := func(ctx context.Context, p *machine.Process, admin *rescue.Admin) (err error) {
		if plan == nil {
			plan, err = admin.Assess(ctx, 1, rescue.BackupIn(backup.InDir(p.Dir(d.disk))))
			c.a.roots = seal.RootKeys{newRoot, newRoot}
			c.After(0, c.a.restart)
		}
		if p.NewSignal().Wait(ctx, time.Second); err == nil {
			_, err = admin.Accept(ctx, plan)
		}
		return err
	}
	must.Fail(t, d.run(accept), "")
	for range 2 {
		c.a.reports("it needs the root key " + oldRoot.ID())
		must.Equal(t, c.rootStatus().InUse, newRoot.ID()) // the control group serves
		c.a.restart()
	}
	c.a.reports("it needs the root key " + oldRoot.ID())
	c.a.roots[1] = oldRoot // the running node sees this, as it would a change of its file
	must.Equal(t, c.a.joins(), true)
	c.holds(3)
}

// The store points into segments of the log, which the control group's checkpoints would otherwise collect.
func TestAStoreThatDoesNotOpenKeepsItsContents(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) { m.Shards[1].Members = m.Shards[1].Members[:1] })
	c.sealedVersions(8, 12<<10)
	c.a.openErr.Store(new(error(syscall.EACCES)))
	c.a.restart()
	c.a.reports("permission denied")
	c.RunFor(time.Minute)

	c.a.openErr.Store(nil)
	c.a.restart()
	c.audits(8, object)
}
