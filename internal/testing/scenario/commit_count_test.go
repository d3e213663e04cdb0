package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestCommitThatTheNextLeaderFinishesIsCountedOnce(t *testing.T) {
	c := newCluster(t)
	k := c.newClientOf([]string{"a"}, applianceID, c.NewDisk("state"))
	session := k.open()
	c.ends(k.commit(session, "v1"), "v1")
	c.RunFor(moment)
	// The followers get the entry, and the leader never hears that they have it.
	release := c.holdPipes(func(p *machine.Pipe) bool {
		return p.To == c.a.process && (p.From == c.b.process || p.From == c.c.process)
	})
	w := k.commit(session, "v2")
	c.RunFor(moment)
	c.awaitLeader(c.b, c.c)
	c.RunFor(patience / 4)
	release()
	c.ends(w, "v2")
	c.RunFor(patience)
	var sum uint64
	for _, s := range c.nodes {
		sum += s.replica().GetFigures().GetCommits()
	}
	must.Equal(t, sum, 2)
}
