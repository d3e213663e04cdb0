package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func (c *cluster) rootStatus() *admin.RootKeyStatus {
	k := c.officer()
	defer k.process.Kill()
	return get(k, k.Admin().RootKeys)
}

// clusterWithTwoRoots has three versions, each under a generation of its own, and a second root key that is not in use yet.
func clusterWithTwoRoots(t *testing.T, changes ...func(*pb.ClusterMap)) *cluster {
	c := newCluster(t, changes...)
	for version := 1; version <= 3; version++ {
		c.fill(version, version)
		c.rotate(false)
	}
	c.giveRoots(c.nodes, oldRoot, newRoot)
	return c
}

func TestARestoreUsesTheRootKeyThatWasInUse(t *testing.T) {
	for name, test := range map[string]struct {
		beforeBackup func(*cluster)
		want         seal.RootKey
	}{
		"before the change": {func(*cluster) {}, oldRoot},
		"after the change":  {func(c *cluster) { must.Do(c.useRoot(newRoot)) }, newRoot},
		"during the change": {func(c *cluster) {
			k := c.officer()
			begin(k, func(ctx context.Context) (any, error) { return nil, k.Admin().UseRootKey(ctx, newRoot.ID()) })
			c.eventually(func() bool { return c.rootStatus().InUse == newRoot.ID() })
			k.process.Kill()
		}, newRoot},
		"after a change back": {func(c *cluster) { must.Do(c.useRoot(newRoot)); must.Do(c.useRoot(oldRoot)) }, oldRoot},
	} {
		for order, roots := range map[string]seal.RootKeys{"old first": {oldRoot, newRoot}, "new first": {newRoot, oldRoot}} {
			t.Run(name+", "+order, func(t *testing.T) {
				c := clusterWithTwoRoots(t)
				test.beforeBackup(c)
				d := c.newDesk()
				c.restoreWith(c.writeFolders(d, d.backUp(false)), roots, test.want)
			})
		}
	}
}

// The control group has changed the key, and the shard has not heard of that.
func TestARestoreFinishesAChangeOfRootKey(t *testing.T) {
	c := clusterWithTwoRoots(t)
	d := c.newDesk()
	b := d.backUp(false)
	b.RootKey = newRoot.ID()
	c.restoreWith(c.writeFolders(d, b), seal.RootKeys{oldRoot, newRoot}, newRoot)
}

// restoreWith starts a restored cluster. As soon as it says that it needs only one root key, it has to do without the others.
func (c *cluster) restoreWith(f folders, roots seal.RootKeys, inUse seal.RootKey) {
	c.t.Helper()
	each(f.nodes, func(s *server) { s.roots = roots })
	c.switchTo(f)
	for end := c.Now() + time.Minute; !c.rootStatus().Settled; c.RunFor(moment) {
		if c.Now() > end {
			c.t.Fatalf("the root key never settles: %+v", c.rootStatus())
		}
	}
	must.Equal(c.t, c.rootStatus().InUse, inUse.ID())
	c.giveRoots(c.nodes, inUse)
	c.holds(3)
}

func TestALossIsNotAcceptedFromABackupThatTheNodesCannotOpen(t *testing.T) {
	c := clusterWithTwoRoots(t, controlOnA)
	d := c.newDesk()
	d.backUp(false)
	must.Do(c.useRoot(newRoot))
	c.giveRoots(c.nodes, newRoot)
	each([]*server{c.b, c.c}, (*server).kill)

	must.Fail(t, d.acceptLoss(), "needs the root key "+oldRoot.ID())
	each([]*server{c.b, c.c}, (*server).start)
	c.holds(3) // the old shard is still there

	// With the old key back, the loss is accepted, and the key can then be given up again.
	c.giveRoots(c.nodes, newRoot, oldRoot)
	each([]*server{c.b, c.c}, (*server).kill)
	must.Do(d.acceptLoss())
	each([]*server{c.b, c.c}, func(s *server) { s.roots = seal.RootKeys{newRoot}; s.start() })
	for end := c.Now() + time.Minute; !c.rootStatus().Settled && c.Now() < end; {
		c.RunFor(time.Second)
	}
	c.giveRoots([]*server{c.a}, newRoot) // it has the new shard's only replica
	c.holds(3)
}
