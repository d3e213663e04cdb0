package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestANodeThatMissedALongerRetentionDropsNothing(t *testing.T) {
	for name, away := range map[string]func(c *cluster) (back func()){
		"paused":  func(c *cluster) func() { return c.a.process.Pause() },
		"cut off": func(c *cluster) func() { return c.a.part(c.b, c.c) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.retainContents(time.Minute)
			c.fill(1, 3)
			c.RunFor(30 * time.Second) // Every store has had a checkpoint.
			back := away(c)
			c.awaitLeader(c.b, c.c)
			c.retainContents(0)
			c.RunFor(2 * time.Minute)
			back()
			c.awaitLeader(c.a)
			c.RunFor(patience)
			must.Equal(t, c.a.replica().Leader, true)
			c.holds(3)
		})
	}
}

// The one whole replica has no quorum, and no leader to ask, until it has shrunk enough for its peer to copy it.
func TestAShardWithoutALeaderStillMakesRoom(t *testing.T) {
	c := newCluster(t)
	c.outgrow()
	c.retainContents(20 * time.Second)
	c.b.kill()
	c.RunFor(time.Minute)
	c.ends(c.newClient().put("last"), "v225")
}

// Its own log keeps its promise, so after the restart it joins, with a disk that is full of rows which it can't use.
func TestAnUnfinishedCopyDoesNotKeepAFollowerFullForEver(t *testing.T) {
	c := newCluster(t)
	c.outgrow()
	before := c.c.replica().Figures.DiskBytes
	each(c.nodes, (*server).kill)
	c.c.start()
	c.RunFor(time.Second)
	status := c.c.replica()
	must.Equal(t, status.GetJoined() && status.Figures.DiskBytes < before-4<<20, true)
}
