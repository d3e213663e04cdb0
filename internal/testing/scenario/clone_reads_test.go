package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The original of c answers the old leader's heartbeats, while its clone has helped to elect another.
// So the old leader hears from a majority for as long as it likes, and must still answer no read.
func TestLeaderThatASupersededCloneFollowsAnswersNoRead(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.RunFor(moment)
	clone := c.newServer(c.c.identity, c.c.main)
	clone.data = c.c.save()
	c.c.part(append([]*server{c.b}, c.anchors...)...)
	c.a.part(c.b, clone)
	clone.start()
	c.awaitLeader(c.b, clone)
	c.ends(c.newClientAt(c.b).put("v2"), "v2")
	must.Equal(t, c.a.replica().GetLeader(), true)
	read := c.send(c.b.identity, c.a, readRequest()) // It comes as from a node, so that it is not forwarded.
	c.RunFor(patience)
	if read.reply == nil {
		return
	}
	if s := read.statement(); s.Kind != 0 && s.Head.Version != 2 {
		t.Fatalf("after version 2 was confirmed, a read showed version %d", s.Head.Version)
	}
}
