package scenario

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var oldRoot, newRoot = seal.RootKey{1}, seal.RootKey{2}

func (c *cluster) giveRoots(nodes []*server, roots ...seal.RootKey) {
	each(nodes, func(s *server) { s.roots = roots; s.losePower() })
	each(nodes, func(s *server) { must.Equal(c.t, s.joins(), true) })
}

func (c *cluster) useRoot(root seal.RootKey) (err error) {
	k, done := c.officer(), false
	k.process.Go(func() {
		ctx, cancel := k.process.WithTimeout(time.Minute)
		defer cancel()
		err, done = k.Admin().UseRootKey(ctx, root.ID()), true
	})
	c.RunUntil(time.Hour, func() bool { return done })
	return err
}

// That replica would start again from its last checkpoint, whose keys are under the old root key.
func TestAChangeOfTheRootKeyWaitsForEveryReplicasCheckpoint(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.giveRoots(c.nodes, oldRoot, newRoot)
	c.c.stopCheckpoints()
	must.Fail(t, c.useRoot(newRoot), "c: its disk still needs an older root key")
	c.c.tableErr.Store(nil)
	must.Do(c.useRoot(newRoot))
	c.giveRoots(c.nodes, newRoot)
	c.holds(1)
}

func TestOldRootKeyCanGoOnceTheChangeHasReturned(t *testing.T) {
	c := newCluster(t)
	for version := 1; version <= 3; version++ {
		c.fill(version, version)
		c.rotate(false)
	}
	before := c.a.save()
	c.giveRoots(c.nodes, oldRoot, newRoot)
	must.Do(c.useRoot(newRoot))
	c.giveRoots(c.nodes, newRoot)
	c.rotate(false)
	c.fill(4, 4)
	c.holds(4)

	for _, disk := range []data{before, c.empty()} {
		c.a.restore(disk) // it gets all that it needs under the new key
		c.leadsWith(c.a, 4)
	}
}

func TestAShardThatMissedRotationsAndAChangeOfRootKeyClosesNothing(t *testing.T) {
	const period = 2 * time.Second
	c := newClusterWithControlApart(t, period)
	c.giveRoots(c.nodes, oldRoot, newRoot)
	k, officer := c.connected(), c.officer()
	session := k.open()
	heal := []func(){c.a.part(c.b, c.c), c.b.part(c.c)}
	changed := begin(officer, func(ctx context.Context) (any, error) {
		return nil, officer.Admin().UseRootKey(context.WithoutCancel(ctx), newRoot.ID())
	})
	c.RunFor(3 * period)
	for _, heal := range heal {
		heal()
	}
	var generations []ledgerlock.KeyGeneration
	for version := 2; len(generations) < 3; version++ {
		name := fmt.Sprint("v", version)
		generations = slices.Compact(append(generations, c.ends(k.commit(session, name), name).Receipt.KeyGeneration))
	}
	must.Equal(t, generations[1] == generations[0]+1 && generations[2] > generations[0]+2, true)
	must.Get(changed.wait())
	c.giveRoots(c.nodes, newRoot)
	c.holds(int(session.Head().Version))
}

func TestRootKeyChangesOnlyWhenEveryNodeHasIt(t *testing.T) {
	c := newCluster(t)
	c.giveRoots(c.nodes[:2], oldRoot, newRoot)
	must.Fail(t, c.useRoot(newRoot), "c does not report the root key "+newRoot.ID())
	k := c.officer()
	must.Equal(t, get(k, func(ctx context.Context) (*admin.RootKeyStatus, error) { return k.Admin().RootKeys(ctx) }).InUse, oldRoot.ID())
	c.rotate(false)
	must.Equal(t, c.c.joins(), true)
}

func TestLateChangeBringsInNoKeyThatWasGivenUp(t *testing.T) {
	c := newCluster(t)
	c.giveRoots(c.nodes, oldRoot, newRoot)
	c.fill(1, 1)
	seen := c.send(adminID, c.a, statusRequest()).wait().ClusterStatus.Keyring.Revision
	late := &pb.Request{Call: &pb.Request_UseRoot{UseRoot: &pb.UseRoot{Root: newRoot.ID(), Revision: seen}}} // its admin has given up
	must.Do(c.useRoot(oldRoot))
	c.giveRoots(c.nodes[1:], oldRoot)
	c.send(adminID, c.a, late).wait()
	c.rotate(false)
	c.fill(2, 2)
}

func TestOvertakenChangeSaysSo(t *testing.T) {
	c := newCluster(t)
	c.giveRoots(c.nodes, oldRoot, newRoot)
	c.fill(1, 1) // Calls that waited for an election might arrive in either order.
	c.rotate(false)
	k := c.officer()
	c.c.stopCheckpoints() // The earlier call has to wait for this disk.
	earlier := begin(k, func(ctx context.Context) (bool, error) { return true, k.Admin().UseRootKey(ctx, newRoot.ID()) })
	c.RunFor(moment)
	c.After(moment, func() { c.c.tableErr.Store(nil) })
	must.Do(c.useRoot(oldRoot))
	must.Fail(t, earlier.err, "another call has changed the root key to "+oldRoot.ID())
}

func TestNodeWithoutTheNewRootKeyHaltsAndNamesIt(t *testing.T) {
	c := newCluster(t, withGateway)
	c.fill(1, 1)
	c.giveRoots(c.nodes[:4], oldRoot, newRoot)
	c.nodes[4].roots = seal.RootKeys{newRoot}
	c.nodes[4].restart()
	must.Do(c.useRoot(newRoot))
	for _, s := range []*server{c.b, c.nodes[3]} { // a shard's replica, and the control group's
		s.roots = seal.RootKeys{oldRoot}
		s.restart()
		c.RunFor(patience)
		must.Fail(t, s.err, "it needs the root key "+newRoot.ID())
	}
	c.fill(2, 2)
	c.giveRoots([]*server{c.b}, newRoot)
	c.holds(2)
}
