package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// deposeUnawares replaces the leader a while it is paused, and commits versions 2 to 4. When a wakes, it still
// believes that it leads, and the result is a read that reaches it just then. Its peers' news waits for heal.
func (c *cluster) deposeUnawares() (read *exchange, heal func()) {
	read = c.sendAfter(2*moment, c.b.identity, c.a, readRequest()) // as a node, so that it is not forwarded
	c.RunFor(moment)
	release := c.holdPipes(func(p *machine.Pipe) bool { return p.From == read.process })
	resume, heal := c.a.process.Pause(), c.a.part(c.b, c.c)
	c.awaitLeader(c.b, c.c)
	c.fill(2, 4)
	resume()
	c.RunFor(moment / 10)
	release()
	c.RunFor(moment / 10)
	return read, heal
}

func (c *cluster) isNotStale(read *exchange) {
	c.t.Helper()
	if s := read.statement(); read.reply == nil || s.Kind == proof.State && s.Head.Version != 4 {
		c.t.Fatalf("after version 4 was confirmed, a read got {%v}: %+v", read.reply, s)
	}
}

func TestDeposedLeaderAnswersNoRead(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	read, heal := c.deposeUnawares()
	heal() // the new leader's entries take the place of the one that was proposed for the read
	c.isNotStale(read)
}

// A read that comes behind an unanswered request is proposed in an entry too.
func TestDeposedLeaderAnswersNoReadFromItsSuccessorsEntry(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	earlier := c.sendAfter(2*moment, c.b.identity, c.a, resolveRequest(c.newID()))
	read, heal := c.deposeUnawares()
	heal()
	c.isNotStale(read)
	must.Equal(t, earlier.statement().Kind, 0)
}

// The followers have acknowledged an entry, but the leader hears of that only after it was deposed.
// A read that shared that entry would be answered from the past.
func TestReadDoesNotShareAnEntryProposedBeforeItArrived(t *testing.T) {
	applied := 0 // the times that the leader applied that entry before it stepped down, which is a race
	for try := range 5 {
		t.Run("", func(t *testing.T) {
			c := newCluster(t)
			c.fill(1, 1)
			c.RunFor(time.Duration(try) * time.Second)
			acknowledge := c.holdPipes(func(p *machine.Pipe) bool { return p.To == c.a.process && p.From.Identity.Role == pki.Node })
			earlier := c.send(c.b.identity, c.a, resolveRequest(c.newID()))
			read, heal := c.deposeUnawares()
			acknowledge()
			heal()
			c.isNotStale(read)
			applied += int(earlier.statement().Kind)
		})
	}
	must.Equal(t, applied > 0, true)
}

func TestLeaderWithoutAMajoritySignsNothing(t *testing.T) {
	c := newCluster(t)
	id := c.newID()
	heal := c.a.part(c.b, c.c)
	must.Equal(t, c.send(applianceID, c.a, resolveRequest(id)).statement().Kind, 0)
	c.a.kill()
	c.Sever(c.a.Machine)
	heal()
	c.ends(c.newClient().put("v1", withID(id)), "v1") // a closure would have been wrong
}
