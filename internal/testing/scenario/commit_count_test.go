package scenario

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// countAcrossFailover returns the nodes' count of two commits, of which the next leader finishes the second.
// Meanwhile happens to the first leader.
func countAcrossFailover(t *testing.T, meanwhile func(*server)) uint64 {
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
	meanwhile(c.a)
	release()
	c.ends(w, "v2")
	c.RunFor(patience)
	var sum uint64
	for _, s := range c.nodes {
		sum += s.replica().GetFigures().GetCommits()
	}
	return sum
}

func TestCommitThatTheNextLeaderFinishesIsCountedOnce(t *testing.T) {
	must.Equal(t, countAcrossFailover(t, func(*server) {}), 2)
}

func TestCommitOfALeaderThatRestartsIsCountedOnce(t *testing.T) {
	var missed error
	if sum := countAcrossFailover(t, (*server).restart); sum != 1 { // The first commit's count has gone with its process.
		missed = fmt.Errorf("the commit was counted %d times", sum)
	}
	known.Issue(t, "commits-total-misses-restart", missed)
}
