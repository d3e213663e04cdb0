package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// withCommitOnTwoDisks returns a cluster whose third version only a and b have, and neither's disk knows to be committed.
func withCommitOnTwoDisks(t *testing.T) *cluster {
	c := newCluster(t)
	c.fill(1, 2)
	c.c.kill()
	c.fill(3, 3)
	return c
}

func TestASalvageKeepsTheLastCommitBeforeAnElection(t *testing.T) {
	c := withCommitOnTwoDisks(t)
	before := c.b.replica()
	each([]*server{c.a, c.b}, (*server).losePower)
	now := before
	for end := c.Now() + patience; now.GetTerm() <= before.Term && c.Now() < end; {
		now = c.b.replica()
	}
	must.Equal(t, [2]uint64{now.GetTerm(), now.GetLast()}, [2]uint64{before.Term + 1, before.Last})
	each(c.servers(), (*server).kill)
	each(c.nodes, (*server).start)
	d := c.newDesk()
	c.switchTo(c.writeFolders(d, d.backUp(true)))
	c.holds(3)
}

func TestASalvageCountsWhatARunningReplicaHasSynced(t *testing.T) {
	c := withCommitOnTwoDisks(t)
	each(c.anchors, (*server).kill)
	c.a.losePower()
	c.c.start()
	running := c.b.replica()
	must.Equal(t, running.Joined && running.Applied < running.Last, true)
	d := c.newDesk()
	c.switchTo(c.writeFolders(d, d.backUp(true)))
	c.holds(3)
}
