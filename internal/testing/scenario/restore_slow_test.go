package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// startSlowly starts restored folders whose every sync takes about that long, and returns once they have served a read.
// A start takes a fixed number of syncs, one after another, so the limit is counted in those.
func (c *cluster) startSlowly(f folders, sync time.Duration) {
	const syncsToStart = 100
	c.switchTo(f)
	c.setSyncTime(sync)
	began := c.Now()
	for c.read() != pb.Reply_OK {
		if c.RunFor(moment); c.Now()-began > patience+syncsToStart*sync {
			c.t.Fatal("the restored cluster serves no read")
		}
	}
	c.t.Log("the first read came after", c.Now()-began)
}

func (c *cluster) setSyncTime(sync time.Duration) {
	each(c.servers(), func(s *server) { s.disk.SyncTime = sync })
}

// read returns the status of one read through node a, which is UNAVAILABLE if there is no answer.
func (c *cluster) read() pb.Reply_Status {
	if reply := c.send(applianceID, c.a, readRequest()).wait(); reply != nil {
		return reply.Status
	}
	return pb.Reply_UNAVAILABLE
}

func (c *cluster) servesEveryReadFor(d time.Duration) {
	c.t.Helper()
	for end := c.Now() + d; c.Now() < end; c.RunFor(moment) {
		must.Equal(c.t, c.read(), pb.Reply_OK)
	}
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

// Once it has served one read it refuses none, and its first new ID commits.
func TestARestoredClusterServesOnSlowDisks(t *testing.T) {
	for _, sync := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(sync.String(), func(t *testing.T) {
			c, restore := backedUp(t)
			c.startSlowly(restore(), sync)
			id := c.mintedID()
			c.servesEveryReadFor(30 * time.Second)
			must.Equal(t, must.Get(c.newClient().head()).Version, 1)
			c.ends(c.newClient().put("v2", ledgerlock.WithID(id)), "v2")
			must.Equal(t, c.resolvesInTheEnd(c.a, c.newID()), pb.Reply_TOO_OLD)
		})
	}
}

func TestARestoredClusterKeepsServingWhileItsSyncsVary(t *testing.T) {
	c, restore := backedUp(t)
	c.startSlowly(restore(), 500*time.Millisecond)
	each(c.servers(), func(s *server) { s.disk.Steady = true })
	c.setSyncTime(700 * time.Millisecond)
	c.servesEveryReadFor(20 * time.Second)
	for range 10 {
		c.setSyncTime(1200 * time.Millisecond)
		c.servesEveryReadFor(30 * time.Second)
		c.setSyncTime(200 * time.Millisecond)
		c.RunFor(2 * time.Second)
	}
}

func TestARestoredClusterKeepsServingThroughQuickSpellsOfItsDisks(t *testing.T) {
	c, restore := backedUp(t)
	c.startSlowly(restore(), 400*time.Millisecond)
	id := c.mintedID()
	c.setSyncTime(time.Millisecond)
	c.RunFor(4 * time.Second)
	c.setSyncTime(400 * time.Millisecond)
	c.servesEveryReadFor(10 * time.Second)
	c.ends(c.newClient().put("v2", ledgerlock.WithID(id)), "v2")
}

// mintedID is what `ledgerlock id` prints.
func (c *cluster) mintedID() ledgerlock.ID {
	k := c.newClient()
	return get(k, k.NewID)
}
