package scenario

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// connected returns a client that has committed version 1, so that its next write is one request.
func (c *cluster) connected() *client {
	k := c.newClient()
	c.ends(k.put("v1"), "v1")
	c.RunFor(moment)
	return k
}

func TestNoAcknowledgementCountsBeforeItIsAnchored(t *testing.T) {
	for name, unanchored := range map[string]func(*cluster) *server{
		"the leader's": func(c *cluster) *server { return c.a },
		"a follower's": func(c *cluster) *server { return c.b },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			k := c.connected()
			c.c.kill()
			heal := unanchored(c).part(c.anchors[1:]...)
			w := k.put("v2")
			c.RunFor(patience / 2)
			must.Equal(t, w.done, false)
			heal()
			c.ends(w, "v2")
		})
	}
}

// etcd: a reply left before the log write had finished. And an anchor that was ahead of the
// disks would take this loss of power for a rollback, and the shard would refuse for good.
func TestNothingIsAnsweredOrAnchoredBeforeTheFsync(t *testing.T) {
	c := newCluster(t)
	k := c.connected()
	loseTheWrite := saveAll(c.nodes)
	each(c.nodes, func(s *server) { s.disk.Stall() })
	w := k.put("v2")
	c.RunFor(2 * moment)
	must.Equal(t, w.done, false)
	loseTheWrite()
	c.ends(w, "v2")
}

func TestPowerFailsEverywhereOnTheAcknowledgement(t *testing.T) {
	c := newCluster(t)
	for last := 7; last <= 70; last += 7 {
		c.fill(last-6, last)
		each(c.servers(), (*server).losePower)
		c.giveWord()
	}
	c.holds(70)
}

// The copy is what a crash leaves just as a checkpoint begins. It is the node's newest, so it must be enough alone.
func TestLogStaysUntilTheStoreHasSynced(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) { m.Shards = control.Place(m.Nodes, 1, 1) })
	c.fill(1, 20)
	var crashed data
	c.a.onTable = func() { // the task that checkpoints is waiting for this, and no other runs
		crashed, c.a.onTable = c.a.save(), nil
		c.a.process.Pause()
	}
	k := c.newClient()
	var w write
	version := 20
	for crashed.disk == nil {
		version++
		w = k.put(fmt.Sprint("v", version))
		c.RunUntil(patience, func() bool { return w.done || crashed.disk != nil })
	}
	c.a.restore(crashed)
	c.ends(w, fmt.Sprint("v", version))
	c.holds(version)
}

func TestNoVoteIsAskedForInATermThatIsNotAnchored(t *testing.T) {
	// An election in the control group could stall b's log first, and b would then not campaign at all.
	c := newCluster(t, func(m *pb.ClusterMap) { m.Shards[control.Group].Members = m.Shards[control.Group].Members[:1] })
	heal := c.c.part(c.a)
	c.fill(1, 1) // so that only b can win
	term := c.c.replica().Term
	c.b.part(c.anchors...)
	c.a.kill()
	c.Sever(c.a.Machine)
	heal()
	must.Equal(t, c.eventually(func() bool { return c.b.replica().Term > term }), true)
	c.RunFor(patience)
	must.Equal(t, c.c.replica().Term, term)
}

func TestReplicaJoinsOnlyOnceItsNewStampIsAnchored(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.b.restart()
	segments, release := len(c.b.disk.Names()), func() {}
	c.b.disk.OnSync = func(*machine.Process, bool) {
		if len(c.b.disk.Names()) > segments { // its first write has begun
			release, c.b.disk.OnSync = c.b.disk.Stall(), nil
		}
	}
	must.Equal(t, c.b.joins(), false)
	release()
	must.Equal(t, c.b.joins(), true)
}

func TestStalledLeaderGivesWay(t *testing.T) {
	for name, stall := range map[string]func(*cluster){
		"its disk":    func(c *cluster) { c.a.disk.Stall() },
		"its anchors": func(c *cluster) { c.a.part(c.anchors...) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			stall(c)
			c.fill(1, 3)
		})
	}
}

func TestFailedWriteStopsTheNodeAndLosesNothing(t *testing.T) {
	for _, failure := range []machine.Failure{machine.Lost, machine.StoredAnyway} {
		t.Run("", func(t *testing.T) {
			c := newCluster(t)
			k := c.connected()
			each(c.nodes, func(s *server) { s.disk.FailNext = failure })
			w := k.put("v2")
			c.RunFor(patience / 4)
			must.Fail(t, c.a.err, "cannot write the log")
			must.Equal(t, w.done, false)
			each(c.nodes, (*server).restart)
			c.ends(w, "v2")
			c.holds(2)
		})
	}
}
