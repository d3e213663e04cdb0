package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var withID = ledgerlock.WithID

// jetcd: a client resent silently, and a write that was reported as failed was visible.
func TestLeaderDiesBetweenTheCommitAndTheReply(t *testing.T) {
	c := newCluster(t)
	k := c.connected()
	k.holdReplies()
	w := k.put("v2")
	c.RunFor(moment)
	c.holds(2)
	must.Equal(t, w.done, false)
	c.a.kill()
	c.ends(w, "v2")
	c.holds(2)
}

// Iceberg: "not in the history" was taken as failure while the commit was in flight.
func TestRequestInFlightIsUnknownUntilItIsFencedOrResolved(t *testing.T) {
	for want, ask := range map[string]func(*cluster, *client, ledgerlock.ID){
		"v2": func(c *cluster, other *client, id ledgerlock.ID) {
			c.ends(begin(other, func(ctx context.Context) (ledgerlock.Verdict, error) { return other.Lookup(ctx, object, id) }), "unknown")
		},
		"closed resolved": func(c *cluster, other *client, id ledgerlock.ID) { c.ends(other.resolve(id), "closed resolved") },
		"closed fenced":   func(_ *cluster, other *client, _ ledgerlock.ID) { other.open() },
	} {
		t.Run(want, func(t *testing.T) {
			c := newCluster(t)
			k, id := c.connected(), c.newID()
			session := k.open()
			release := k.holdRequests()
			k.commit(session, "v2", withID(id))
			c.RunFor(moment)
			k.process.PowerOff()

			other := c.newClient()
			ask(c, other, id)
			release()
			c.RunFor(moment)
			c.ends(other.resolve(id), want)
		})
	}
}

// Icechunk: a retry clashed with its own first try, and reported a conflict.
func TestEveryFirstReplyIsLost(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		c := newCluster(t)
		k := c.connected()
		session := k.open()
		for version := 2; version <= 7; version++ {
			name := fmt.Sprint("v", version)
			k.holdReplies()
			var w write
			if version <= 4 {
				w = k.commit(session, name)
			} else {
				w = k.put(name)
			}
			c.RunFor(moment)
			must.Equal(t, w.done, false)
			c.Sever(k.Machine)
			c.ends(w, name)
		}
		c.holds(7)
	})
}

// CockroachDB: a later error hid an earlier try that might have committed.
func TestLostReplyThenNoLeaderStaysUnknown(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		c := newCluster(t)
		k := c.connected()
		k.holdReplies()
		w := k.put("v2")
		c.RunFor(moment)
		c.b.kill()
		c.c.kill()
		c.Sever(k.Machine)
		v := c.ends(w, "unknown")
		must.Equal(t, w.err, nil)
		c.b.start()
		c.ends(k.resolve(v.ID), "v2")
	})
}

// NATS: a dedup entry outlived its dropped proposal.
func TestProposalLostWithItsLeadershipLeavesNoTrace(t *testing.T) {
	c := newCluster(t)
	k, id := c.newClient(), c.newID()
	c.Part(k.Machine, c.b.Machine, c.c.Machine)
	c.ends(k.put("v1"), "v1")
	last := c.a.replica().Last
	heal := c.a.part(c.b, c.c)
	c.send(applianceID, c.a, resolveRequest(id))
	c.RunFor(moment)
	k.put("lost", withID(id))
	c.RunFor(moment)
	must.Equal(t, c.a.replica().Last >= last+2, true)
	k.process.Kill()
	c.a.restart()
	c.Sever(c.a.Machine)
	c.awaitLeader(c.b, c.c)
	heal()
	c.awaitLeader(c.a)
	c.ends(c.newClient().put("v2", withID(id)), "v2")
}

// FoundationDB: a replayed success lacked a field of the first. NATS: replicas expired records by their own clocks.
func TestStatementsStayTheSameOnEveryNodeWhateverItsClockSays(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	verdicts := []ledgerlock.Verdict{c.ends(k.put("v1"), "v1"), c.ends(k.resolve(c.newID()), "closed resolved")}
	same := func() {
		for _, v := range verdicts {
			again, _ := c.newClient().put("v1", withID(v.ID)).wait()
			must.Equal(t, again.Outcome, v.Outcome)
			must.Equal(t, string(again.Statement()), string(v.Statement()))
		}
	}
	c.c.kill()
	c.fill(2, 30)
	for i, s := range c.nodes {
		s.Skew = time.Duration(i) * 10 * 365 * 24 * time.Hour
		c.rotate(i == 1)
		same()
	}
	// Each node leads in turn: the one that joins it has missed the last entries.
	for _, turn := range [][2]*server{{c.b, c.c}, {c.c, c.a}, {c.a, c.b}} {
		each(c.nodes, (*server).kill)
		turn[0].start()
		turn[1].start()
		c.awaitLeader(turn[0])
		same()
	}
}

// SlateDB: garbage collection deleted a fence.
func TestFenceOutlivesEveryCollection(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) { m.Settings.ContentsRetentionMs = 1 })
	paused := c.connected()
	session := paused.open()
	other := c.newClientOn(adminID, c.NewDisk("state"))
	other.open()
	for range 60 {
		get(other, func(ctx context.Context) (ledgerlock.Verdict, error) { return other.Put(ctx, "filler", nil) })
	}
	for _, s := range c.nodes {
		s.restore(c.empty())
		must.Equal(t, s.joins(), true)
	}
	c.ends(paused.commit(session, "v2"), "closed fenced")
	c.holds(1)
}

func TestOpenFencesASessionThatItHasNotHeardOf(t *testing.T) {
	c := newCluster(t)
	k, other := c.connected(), c.newClient()
	rival := other.open()
	session := k.open()
	c.ends(other.commit(rival, "v2"), "closed fenced")
	c.ends(k.commit(session, "v2"), "v2")
}

// Kafka's clients: one advance of the fence caused others.
func TestErrorsUnderLoadMoveNoFence(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		c := newCluster(t)
		k := c.newClient()
		session := k.open()
		for i, fault := range []func(){
			func() { c.Sever(k.Machine) }, c.a.restart, func() { c.rotate(false) }, c.b.losePower, func() { k.holdReplies() },
		} {
			name := fmt.Sprint("v", i+1)
			w := k.commit(session, name)
			c.RunFor(time.Millisecond)
			fault()
			must.Equal(t, c.ends(w, name).Receipt.WriterGeneration, 1)
		}
		must.Equal(t, c.newClient().open().Generation(), 2)
	})
}

// If the library moved a refused change to a new ID, the restored client could prove the first ID closed, and make the change again.
func TestRestoredClientFindsItsRefusedChangeUnderTheSameID(t *testing.T) {
	c := newCluster(t)
	k := c.connected()
	c.fill(2, 2) // its first attempt will be refused
	release := k.holdRequests()
	w := k.put("v3")
	c.RunFor(moment)
	snapshot := k.disk.Copy()
	release()
	must.Equal(t, c.ends(w, "v3").Receipt.Attempt, 2)
	k.process.Kill()

	settled := c.newClientOn(applianceID, snapshot).open().Settled()
	must.Equal(t, settled[len(settled)-1].Receipt.Head(), w.result.Receipt.Head())
	c.ends(c.newClient().put("other contents", withID(w.result.ID)), "reused")
	c.holds(3)
}
