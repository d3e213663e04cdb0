package scenario

import (
	"context"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/node"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// onlyOffer restarts a node as one that has found its disk read-only.
func (s *server) onlyOffer() {
	c := s.cluster
	s.kill()
	s.process = s.Start(s.identity, func(p *machine.Process) {
		_ = node.Run(p.Context(), node.Config{
			ID: c.layout.NodeNamed(s.Name).Id, Map: c.layout, Credentials: c.issue(s.identity), Signer: c.issue(pki.Identity{Role: pki.Signer, Name: s.Name}),
			RootKeys: s.roots, Runtime: p, Network: p, Listener: p.Listen(s.Name), LogDir: p.Dir(s.disk), Logger: quiet,
			StoreFS: s.store, StoreDir: "store", Sizes: replica.Sizes{Segment: 32 << 10, Checkpoint: 8 << 10, Keep: 2 << 10}, TuneStore: s.tuneStore, ReadOnly: true,
		})
	})
}

// They answer, and can never record the deletion themselves. The admin's first connection is to one of them.
func TestALossIsAcceptedWhileNodesOnReadOnlyDisksRun(t *testing.T) {
	c := newCluster(t, controlOnA)
	c.fill(1, 3)
	d := c.newDesk()
	d.backUp(false)
	each(c.nodes[1:], (*server).onlyOffer)
	c.RunFor(patience)
	must.Do(d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		config := admin.Config
		config.Addresses = []string{"b"}
		admin = rescue.New(config)
		must.Do(admin.AvoidTroubledNodes(ctx))
		_, err := admin.Accept(ctx, must.Get(admin.Assess(ctx, 1, p.Dir(d.disk))))
		return err
	}))
	c.ends(c.newClientOf([]string{"a"}, applianceID, c.NewDisk("state")).put("v4"), "v4")
}

// fillValues fills a map, as an earlier release could, with one value that stands for many revocations.
func fillValues(m *pb.ClusterMap) {
	filler := &pb.Value{Name: pb.RevokedPrefix + "many", Data: make([]byte, 3<<20)}
	m.Values = register.With(m.Values, []*pb.Value{filler})
	filler.Data = make([]byte, len(filler.Data)+pb.MaxValues-(&pb.ClusterMap{Values: m.Values}).SizeVT())
}

func TestAFullMapRefusesALossBeforeItsShardIsDropped(t *testing.T) {
	c := newCluster(t, controlOnA, fillValues)
	d := c.newDesk()
	d.backUp(false)
	each(c.nodes[1:], (*server).kill)
	refused := d.acceptLoss()
	must.Fail(t, refused, "nothing has been changed")
	must.Equal(t, c.currentMap().Shard(1) != nil, true)
	t.Run("the loss is accepted", func(t *testing.T) { known.Issue(t, "full-revocations-strand-accept-loss", refused) })
}

func TestAMapThatIsFullOfRevocationsIsRestored(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	d := c.newDesk()
	b := d.backUp(false)
	must.Equal(t, c.writeFolders(d, b).layout.Settings.SpareRoom, false)
	fillValues(b.Map)
	c.switchTo(c.writeFolders(d, b))
	c.decide()
	m := c.currentMap()
	must.Equal(t, len(m.Value(pb.RevokedPrefix+"many")), len(b.Map.Value(pb.RevokedPrefix+"many")))

	add := &pb.MapChange{AddNode: &pb.NodeInfo{Name: "more", Address: "more", Anchors: m.Nodes[0].Anchors}}
	_, err := control.Changed(m, add)
	must.Fail(t, err, "no node from an earlier release")
	add.KnowsSpareRoom = true
	must.Get(control.Changed(m, add))
}
