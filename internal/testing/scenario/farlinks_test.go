package scenario

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// setRoundTrip delays all that the nodes and the anchors send. A dial takes one round trip for TCP, and one for TLS.
func (c *cluster) setRoundTrip(trip time.Duration) {
	each(c.servers(), func(s *server) { s.Delay, s.DialTime = trip/2, 2*trip })
}

// A new leader must last until its followers' first answers come, though that takes longer than the election time-out.
func TestNodesOnSlowLinksElectALeaderAndKeepIt(t *testing.T) {
	for name, trouble := range map[string]func(*cluster){
		"no other trouble":  func(*cluster) {},
		"after a kill":      func(c *cluster) { c.a.kill() },
		"after a power cut": func(c *cluster) { each(c.nodes, (*server).losePower) },
		"with a wiped disk that the majority needs": func(c *cluster) {
			c.c.restore(c.empty())
			c.RunFor(time.Minute)
			c.a.kill()
		},
	} {
		for _, trip := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second} {
			t.Run(fmt.Sprint(name, ", ", trip), func(t *testing.T) {
				c := newRoomyCluster(t)
				l := c.startLoad(2, 100, 50*time.Millisecond)
				c.RunFor(time.Second)
				c.setRoundTrip(trip)
				c.RunFor(3 * trip)
				trouble(c)
				c.RunFor(trip)
				before, began := l.commits, c.Now()
				if !c.RunUntil(60*trip, func() bool { return l.commits > before+4 }) {
					t.Fatalf("%d commits in %v", l.commits-before, c.Now()-began)
				}
				t.Log("commits went on after", c.Now()-began)

				c.RunFor(40 * trip) // The preferred leader gets its groups back meanwhile.
				terms, before := c.b.terms(), l.commits
				c.RunFor(30 * trip)
				must.Equal(t, c.b.terms(), terms)
				if commits := l.commits - before; commits < 10 {
					t.Errorf("%d commits in the time of 30 round trips", commits)
				}
			})
		}
	}
}

// A failover takes 11 to 15 round trips, and a split vote would add 6.
func TestRivalsOnSlowLinksDoNotSplitTheVote(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T) {
		const trip = 2 * time.Second
		c := newCluster(t)
		l := c.startLoad(1, 1, 0)
		c.setRoundTrip(trip)
		c.untilCommit(l, 6)
		c.a.kill()
		must.Equal(t, tookOver(16*trip, c.untilCommit(l, 1)), nil)
	})
}

// Node b's requests arrive, but it hears no answer.
func TestARivalThatCannotWinDelaysAnElectionOnlyOnce(t *testing.T) {
	const trip = 600 * time.Millisecond
	c := newRoomyCluster(t)
	l := c.startLoad(1, 1, 0)
	c.setRoundTrip(trip)
	c.untilCommit(l, 10)
	next, last := uint64(100), uint64(1<<30)
	c.b.kill()
	c.a.restart()
	c.RunFor(2 * trip)
	for before, end := l.commits, c.Now()+60*trip; l.commits == before; c.RunFor(trip / 2) {
		must.Equal(t, c.Now() < end, true)
		for _, s := range []*server{c.a, c.c} {
			c.tell(c.b, s, &raftpb.Message{Type: raftpb.MsgPreVote.Enum(), Term: &next, LogTerm: &next, Index: &last})
		}
	}
}

func TestFailoverIsQuickAgainOnceTheLinksAre(t *testing.T) {
	c := newRoomyCluster(t)
	l := c.startLoad(2, 100, 10*time.Millisecond)
	c.setRoundTrip(2 * time.Second)
	c.RunFor(2 * patience)
	c.setRoundTrip(0)
	c.RunFor(2 * patience)
	c.awaitLeader(c.a)
	c.a.kill()
	c.RunFor(moment)
	before := l.commits
	must.Equal(t, c.RunUntil(time.Second, func() bool { return l.commits > before }), true)
}

// Node d is near, and shares the control group with b and c. But once a is dead, the shard has no majority without c.
func TestAShardWaitsForTheFarNodeThatItsMajorityNeeds(t *testing.T) {
	c := newRoomyCluster(t, func(m *pb.ClusterMap) {
		m.Nodes = append(m.Nodes, &pb.NodeInfo{Id: 4, Name: "d", Address: "d", Anchors: m.Nodes[0].Anchors})
		m.Shards[0].Members[0] = &pb.Member{Replica: 4, Node: 4}
	})
	l := c.startLoad(2, 100, 50*time.Millisecond)
	c.RunFor(time.Second)
	c.c.Delay = 700 * time.Millisecond
	c.a.kill()
	c.RunFor(30 * time.Second)
	term, before := c.b.replica().Term, l.commits
	c.RunFor(30 * time.Second)
	if elections, commits := c.b.replica().Term-term, l.commits-before; elections > 0 || commits < 20 {
		t.Errorf("%d elections and %d commits in 30 s", elections, commits)
	}
}

// On a quick link, the time for which a peer says that it held a report can be more than a slower clock has counted in all.
func TestTimeoutsRelaxOnNodesWhoseClocksRunSlow(t *testing.T) {
	c := newCluster(t)
	each(c.nodes, (*server).kill)
	c.b.Rate = 0.8
	each(c.nodes, (*server).start)
	c.Latency = 10 * time.Microsecond
	each(c.nodes, func(s *server) { s.Delay = 400 * time.Millisecond })
	c.RunFor(2 * patience)
	each(c.nodes, func(s *server) { s.Delay = 0 })
	c.RunFor(2 * patience)
	c.BlockDials(c.b.Machine, c.c.Machine)
	k := c.newConfinedClient(adminID, c.b)
	c.RunFor(time.Second) // A link that has just passed a test gets no other.
	began := c.Now()
	must.Equal(t, linksIn(get(k, k.Admin().Status)), "b>c")
	must.Equal(t, tookOver(3*time.Second, c.Now()-began), nil)
}
