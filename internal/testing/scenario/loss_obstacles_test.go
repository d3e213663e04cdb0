package scenario

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/node"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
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
		_, err := admin.Accept(ctx, must.Get(admin.Assess(ctx, 1, rescue.BackupIn(backup.InDir(p.Dir(d.disk))))))
		return err
	}))
	c.ends(c.newClientOf([]string{"a"}, applianceID, c.NewDisk("state")).put("v4"), "v4")
}

// fillValues fills a map to the last byte with revocations, as the first release could.
func fillValues(m *pb.ClusterMap) {
	var revocations []*pb.Value
	for room := pb.MaxValues - (&pb.ClusterMap{Values: m.Values}).SizeVT(); room > 1000; {
		v := m.Revocation(fmt.Sprintf("%0200d", len(revocations)), 1)
		revocations, room = append(revocations, v), room-v.SizeVT()-3
	}
	filler := &pb.Value{Name: pb.RevokedPrefix + applianceID.Name + "-2", Data: bytes.Repeat([]byte{1}, 200)}
	m.Values = register.With(m.Values, append(revocations, filler))
	filler.Data = bytes.Repeat([]byte{1}, len(filler.Data)+pb.MaxValues-(&pb.ClusterMap{Values: m.Values}).SizeVT())
}

func TestRaisingTheLevelMakesRoomForALoss(t *testing.T) {
	for name, levels := range map[string]func(*pb.ClusterMap){"level 1": beingUpgraded, "no level on record": func(m *pb.ClusterMap) { m.Values = nil }} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, controlOnA, levels, fillValues)
			revoked := len(c.layout.ValuesUnder(pb.RevokedPrefix))
			c.raise()
			d := c.newDesk()
			d.backUp(false)
			k := c.officer()
			must.Get(k.revoke("one-more").wait())
			each(c.nodes[1:], (*server).kill)
			must.Do(d.acceptLoss())
			k = c.newClientOf([]string{"a"}, adminID, c.NewDisk("state"))
			must.Equal(t, len(get(k, k.Admin().Revocations)), revoked+1)
		})
	}
}

func TestAMapThatIsFullOfRevocationsIsRestored(t *testing.T) {
	c := newCluster(t, beingUpgraded)
	c.fill(1, 1)
	d := c.newDesk()
	b := d.backUp(false)
	b.Map.Settings.SpareRoom = true
	fillValues(b.Map)
	c.switchTo(c.writeFolders(d, b))
	c.decide()
	m, k := c.currentMap(), c.officer()
	must.Equal(t, m.SizeVT() < 1000 && !m.Settings.SpareRoom && m.LevelInUse() == pb.Level, true)
	must.Equal(t, len(get(k, k.Admin().Revocations)), len(b.Map.ValuesUnder(pb.RevokedPrefix)))
}
