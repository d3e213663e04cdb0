package scenario

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// startSlowly starts restored folders whose every sync takes about that long, and gives them time to take a date.
func (c *cluster) startSlowly(f folders, sync time.Duration) {
	c.switchTo(f)
	each(c.servers(), func(s *server) { s.disk.SyncTime = sync })
	c.RunFor(time.Minute)
}

// resolvesInTheEnd asks a node about an ID for a minute, and returns the first status that is not UNAVAILABLE.
func (c *cluster) resolvesInTheEnd(s *server, id ledgerlock.ID) pb.Reply_Status {
	for end := c.Now() + time.Minute; c.Now() < end; c.RunFor(100 * time.Millisecond) {
		if reply := c.send(applianceID, s, resolveRequest(id)).wait(); reply != nil && reply.Status != pb.Reply_UNAVAILABLE {
			return reply.Status
		}
	}
	return pb.Reply_UNAVAILABLE
}

func TestARestoredClusterServesOnSlowDisks(t *testing.T) {
	for _, sync := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(sync.String(), func(t *testing.T) {
			c, restore := backedUp(t)
			c.startSlowly(restore(), sync)
			must.Equal(t, must.Get(c.newClient().head()).Version, 1)
			began := c.Now()
			must.Equal(t, c.resolvesInTheEnd(c.a, c.newID()), pb.Reply_TOO_OLD)
			t.Log("the date was final after", c.Now()-began)
			c.RunFor(patience)
			c.ends(c.newClient().put("v2"), "v2")
		})
	}
}

func TestARestoredClusterServesEveryReadOnVerySlowDisks(t *testing.T) {
	defer func(given uint64) { *seed = given }(*seed)
	var broken error
	for *seed = 1; *seed <= 40 && broken == nil; *seed++ { // About one seed in three shows it.
		t.Run(fmt.Sprint(*seed), func(t *testing.T) {
			c, restore := backedUp(t)
			c.startSlowly(restore(), 1200*time.Millisecond)
			_, broken = c.newClient().head()
		})
	}
	known.Issue(t, "restored-cluster-refuses-some-reads", broken)
}

// A quick call to the control group beside a slow one is no break, so it must not have the cluster dated anew.
func TestARestoredClusterKeepsServingWhileItsSyncsVary(t *testing.T) {
	c, restore := backedUp(t)
	c.startSlowly(restore(), 500*time.Millisecond)
	servesFor := func(d, sync time.Duration) {
		each(c.servers(), func(s *server) { s.disk.SyncTime, s.disk.Steady = sync, true })
		for end := c.Now() + d; c.Now() < end; c.RunFor(moment) {
			must.Equal(t, c.send(applianceID, c.a, readRequest()).wait().Status, pb.Reply_OK)
		}
	}
	servesFor(20*time.Second, 700*time.Millisecond)
	for range 10 {
		servesFor(30*time.Second, 1200*time.Millisecond)
		each(c.servers(), func(s *server) { s.disk.SyncTime = 200 * time.Millisecond })
		c.RunFor(2 * time.Second)
	}
}

// servesWithinASlowCall has another restore decide IDs while a slow one lacks its anchors, for no longer than its calls
// may take anyway. The slow one's nodes run throughout, out of the clients' reach. It returns what decide does.
func servesWithinASlowCall(t *testing.T) (*cluster, []ledgerlock.ID, *client) {
	c, restore := backedUp(t)
	slow, quick := restore(), restore()
	for i, info := range slow.layout.Nodes {
		info.Address = info.Name
		slow.nodes[i].Name = info.Name
	}
	c.startSlowly(slow, 1200*time.Millisecond)
	c.nodes = nil
	c.switchTo(quick)
	committed, k := c.decide()
	each(c.servers(), (*server).kill)
	c.layout, c.nodes, c.anchors = slow.layout, slow.nodes, slow.anchors
	each(slow.anchors, (*server).start)
	return c, committed, k
}

func TestARestoreThatSlowDisksHideGetsNoSecondVerdict(t *testing.T) {
	c, committed, _ := servesWithinASlowCall(t)
	for _, id := range committed {
		must.Equal(t, c.resolvesInTheEnd(c.nodes[0], id), pb.Reply_TOO_OLD)
	}
}

func TestAProofOfARestoreThatSlowDisksHideHaltsNoShard(t *testing.T) {
	c, _, k := servesWithinASlowCall(t)
	get(k, func(context.Context) (any, error) { return nil, k.Close() })
	k = c.newClientOf([]string{c.nodes[0].Name}, applianceID, k.disk)
	var err error
	for range 12 {
		if _, err = k.head(); errors.Is(err, ledgerlock.ErrLost) {
			break
		}
	}
	must.Equal(t, errors.Is(err, ledgerlock.ErrLost), true)
}

func TestAFreshIDCommitsOnceARestoredClustersDisksAreQuickAgain(t *testing.T) {
	c, restore := backedUp(t)
	c.startSlowly(restore(), 400*time.Millisecond)
	each(c.servers(), func(s *server) { s.disk.SyncTime = time.Millisecond })
	c.RunFor(20 * time.Second)
	c.ends(c.newClient().put("v2", ledgerlock.WithID(c.mintedID())), "v2")
}

func TestAFreshIDIsNotTooOldForARestoredClusterOnSlowDisks(t *testing.T) {
	c, restore := backedUp(t)
	c.startSlowly(restore(), 400*time.Millisecond)
	var broken error
	if status := c.resolvesInTheEnd(c.a, c.mintedID()); status != pb.Reply_OK {
		broken = fmt.Errorf("the answer for a fresh ID is %v", status)
	}
	known.Issue(t, "first-id-on-slow-disks-is-too-old", broken)
}

func TestARestoredClusterKeepsServingThroughQuickSpellsOfItsDisks(t *testing.T) {
	c, restore := backedUp(t)
	c.startSlowly(restore(), 400*time.Millisecond)
	must.Equal(t, c.send(applianceID, c.a, readRequest()).wait().Status, pb.Reply_OK)
	each(c.servers(), func(s *server) { s.disk.SyncTime = time.Millisecond })
	c.RunFor(4 * time.Second)
	each(c.servers(), func(s *server) { s.disk.SyncTime = 400 * time.Millisecond })
	var broken error
	for end := c.Now() + 10*time.Second; c.Now() < end && broken == nil; c.RunFor(moment) {
		if status := c.send(applianceID, c.a, readRequest()).wait().GetStatus(); status != pb.Reply_OK {
			broken = fmt.Errorf("after a quick spell, the answer to a read is %v", status)
		}
	}
	known.Issue(t, "quick-spells-redate-restored-cluster", broken)
}

// mintedID is what `ledgerlock id` prints.
func (c *cluster) mintedID() ledgerlock.ID {
	k := c.newClient()
	return get(k, k.NewID)
}
