package scenario

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// allSlow are ways for every machine to be slow. A commit takes about as long as each one's pace.
var allSlow = map[string]struct {
	nodes, anchors, lateness time.Duration
}{
	"disks of 170 ms":             {nodes: 170 * time.Millisecond},
	"disks of 700 ms":             {nodes: 700 * time.Millisecond},
	"disks of 2 s":                {nodes: 2 * time.Second},
	"starved":                     {lateness: 100 * time.Millisecond},
	"anchors of 700 ms":           {anchors: 700 * time.Millisecond},
	"disks and anchors of 2 s":    {nodes: 2 * time.Second, anchors: 2 * time.Second},
	"starved, and disks of 0.7 s": {nodes: 700 * time.Millisecond, anchors: 700 * time.Millisecond, lateness: 15 * time.Millisecond},
}

// eachAllSlow runs a script in each of those ways. Write is the usual time for a node to sync and anchor its log.
func eachAllSlow(t *testing.T, script func(t *testing.T, c *cluster, slowDown func(), write time.Duration)) {
	for name, way := range allSlow {
		t.Run(name, func(t *testing.T) {
			c := newRoomyCluster(t)
			script(t, c, func() {
				each(c.nodes, func(s *server) { s.disk.SyncTime, s.Lateness = max(way.nodes, s.disk.SyncTime), way.lateness })
				each(c.anchors, func(s *server) { s.disk.SyncTime = max(way.anchors, s.disk.SyncTime) })
			}, way.nodes+way.anchors+8*way.lateness)
		})
	}
}

// newRoomyCluster returns a cluster whose logs are not compacted all the time.
func newRoomyCluster(t *testing.T, changes ...func(*pb.ClusterMap)) *cluster {
	c := newCluster(t, changes...)
	c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 32<<20, 16<<20, 16<<20
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	c.RunFor(2 * time.Second)
	return c
}

// status returns nil if the node doesn't answer.
func (s *server) status() *pb.NodeStatus {
	c := s.cluster
	call := c.send(c.a.identity, s, &pb.Request{Call: &pb.Request_NodeStatus{NodeStatus: new(pb.NodeStatusCall)}})
	c.RunUntil(patience/2, call.ended)
	return call.reply.GetNodeStatus()
}

// terms adds up the terms of a node's replicas, so it rises with any change of leader.
func (s *server) terms() (sum uint64) {
	for _, r := range s.status().GetReplicas() {
		sum += r.Term
	}
	return sum
}

func TestNobodyGivesWayWhenAllAreSlow(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T) { nobodyGivesWay(t, false) })
}

func TestNobodyGivesWayWhenAllAreSteadilySlow(t *testing.T) { nobodyGivesWay(t, true) }

func nobodyGivesWay(t *testing.T, steady bool) {
	eachAllSlow(t, func(t *testing.T, c *cluster, slowDown func(), write time.Duration) {
		const writers, writes = 4, 40
		each(c.servers(), func(s *server) { s.disk.Steady = steady })
		l := c.startLoad(writers, 100, 50*time.Millisecond)
		c.RunFor(time.Second)
		terms, before := c.a.terms(), l.commits
		slowDown()
		for range writes {
			c.RunFor(write)
			each(c.nodes, func(s *server) { must.Equal(t, s.status().GetSlowness(), nil) })
		}
		must.Equal(t, c.a.terms(), terms)
		t.Logf("%d commits, and the slowest took %v", l.commits-before, l.worst)
		// A commit may wait for room among the entries under way, for a write that has begun, and then for its own.
		if commits := l.commits - before; commits < writers*writes/4 {
			t.Errorf("%d commits in the time of %d writes", commits, writes)
		}
	})
}

func TestSlowNodesElectALeader(t *testing.T) {
	for name, trouble := range map[string]func(*cluster){
		"after a kill":      func(c *cluster) { c.a.kill() },
		"after a power cut": func(c *cluster) { each(c.nodes, (*server).losePower) },
	} {
		t.Run(name, func(t *testing.T) {
			eachAllSlow(t, func(t *testing.T, c *cluster, slowDown func(), write time.Duration) {
				l := c.startLoad(2, 100, 50*time.Millisecond)
				c.RunFor(time.Second)
				slowDown()
				c.RunFor(3 * write)
				trouble(c)
				c.RunFor(moment)
				before, began := l.commits, c.Now()
				if !c.RunUntil(5*time.Second+25*write, func() bool { return l.commits > before+4 }) {
					t.Fatalf("%d commits in %v", l.commits-before, c.Now()-began)
				}
				t.Log("commits went on after", c.Now()-began)
			})
		})
	}
}

// The nodes join their anchors seconds apart, and the first to write must not take themselves for slow.
func TestStarvedNodesKeepTheirFirstLeaderAfterAPowerCut(t *testing.T) {
	way := allSlow["starved, and disks of 0.7 s"]
	write := way.nodes + way.anchors + 8*way.lateness
	eachSeed(t, 16, func(t *testing.T) {
		c := newRoomyCluster(t)
		l := c.startLoad(2, 100, 50*time.Millisecond)
		c.RunFor(time.Second)
		each(c.nodes, func(s *server) { s.disk.SyncTime, s.Lateness = way.nodes, way.lateness })
		each(c.anchors, func(s *server) { s.disk.SyncTime = way.anchors })
		c.RunFor(3 * write)
		each(c.nodes, (*server).losePower)
		c.RunFor(moment)
		before, limit := l.commits, 5*time.Second+25*write
		if !c.RunUntil(limit, func() bool { return l.commits > before+4 }) {
			t.Errorf("%d commits in %v", l.commits-before, limit)
		}
		each(c.nodes, func(s *server) { must.Equal(t, s.status().GetSlowness(), nil) })
	})
}

func TestTheFirstNodeToJoinItsAnchorsDoesNotTakeItselfForSlow(t *testing.T) {
	c := newRoomyCluster(t)
	c.startLoad(2, 100, 50*time.Millisecond)
	each(c.nodes, func(s *server) { s.disk.SyncTime = time.Second })
	c.RunFor(3 * time.Second)
	c.b.part(c.anchors...)
	c.c.part(c.anchors...)
	each(c.nodes, (*server).losePower)
	c.RunFor(patience)
	must.Equal(t, c.a.joins(), true)
	must.Equal(t, c.a.status().GetSlowness(), nil)
}

// Two candidates stand before either has written its vote, and both must wait for the third node to write its own.
func TestRivalCandidatesWaitForTheDecidingVote(t *testing.T) {
	c := newRoomyCluster(t)
	each(c.nodes, func(s *server) { s.disk.SyncTime = time.Second })
	term := c.a.replica().Term
	for _, rival := range []*server{c.b, c.c} {
		c.tell(c.a, rival, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), Term: &term})
	}
	c.RunFor(2 * patience)
	c.awaitLeader(c.b, c.c)
	must.Equal(t, c.a.replica().Term, term+1)
}

func TestSlowNodeServesWhileTheMajorityNeedsIt(t *testing.T) {
	for name, roles := range map[string]func(*cluster) (slow, dead *server){
		"as the leader": func(c *cluster) (slow, dead *server) { return c.a, c.b },
		"as a voter":    func(c *cluster) (slow, dead *server) { return c.b, c.a },
	} {
		t.Run(name, func(t *testing.T) {
			c := newRoomyCluster(t)
			l := c.startLoad(2, 100, 50*time.Millisecond)
			c.RunFor(time.Second)
			slow, dead := roles(c)
			first := c.c.terms()
			dead.kill()
			slow.disk.SyncTime = time.Second
			c.RunFor(10 * time.Second)
			terms, before := c.c.terms(), l.commits
			if slow == c.a {
				must.Equal(t, terms, first)
			}
			c.RunFor(30 * time.Second)
			must.Equal(t, c.c.terms(), terms)
			if commits := l.commits - before; commits < 20 {
				t.Errorf("%d commits", commits)
			}
		})
	}
}
