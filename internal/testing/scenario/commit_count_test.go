package scenario

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// commitCounts has each replica's count of its shard's commits, or a dash if it gives none.
func commitCounts(nodes ...*server) (counts []string) {
	for _, s := range nodes {
		count := "-"
		if f := s.replica().GetFigures(); f != nil && f.ShardCommits != nil {
			count = fmt.Sprint(*f.ShardCommits)
		}
		counts = append(counts, count)
	}
	return counts
}

// countAcrossFailover returns the nodes' counts of two commits, of which the next leader finishes the second.
// Meanwhile happens to the first leader.
func countAcrossFailover(t *testing.T, meanwhile func(*server)) string {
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
	return fmt.Sprint(commitCounts(c.nodes...))
}

func TestCommitThatTheNextLeaderFinishesIsCountedOnce(t *testing.T) {
	must.Equal(t, countAcrossFailover(t, func(*server) {}), "[2 2 2]")
}

func TestCommitOfALeaderThatRestartsIsCountedOnce(t *testing.T) {
	must.Equal(t, countAcrossFailover(t, (*server).restart), "[2 2 2]")
}

func TestAWipedReplicaGetsTheCountOfCommitsWithItsStore(t *testing.T) {
	c := newCluster(t)
	c.sealedVersions(12, 14<<10)
	c.c.restore(c.empty())
	c.RunFor(patience)
	must.Equal(t, fmt.Sprint(commitCounts(c.nodes...)), "[12 12 12]")
}

// A count that fell back to the last checkpoint would look like a reset.
func TestAReplicaGivesNoCountOfCommitsUntilItHasReplayedItsLog(t *testing.T) {
	c := newRoomyCluster(t)
	k := c.newClient()
	for _, version := range []string{"v1", "v2", "v3"} {
		c.ends(k.put(version), version)
	}
	must.Equal(t, fmt.Sprint(commitCounts(c.a)), "[3]")
	each(c.nodes, (*server).kill)
	c.a.start() // Its log has the last commit, but not that it was committed.
	c.RunFor(patience)
	must.Equal(t, c.a.replica().Joined, true)
	must.Equal(t, fmt.Sprint(commitCounts(c.a)), "[-]")
	each([]*server{c.b, c.c}, (*server).start)
	c.RunFor(patience)
	must.Equal(t, fmt.Sprint(commitCounts(c.nodes...)), "[3 3 3]")
}

func TestAShardGivesNoCountOfCommitsBelowLevel4(t *testing.T) {
	c := newCluster(t, beingUpgraded)
	c.ends(c.newClient().put("v1"), "v1")
	must.Equal(t, fmt.Sprint(commitCounts(c.nodes...)), "[- - -]")
}
