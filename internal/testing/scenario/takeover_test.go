package scenario

import (
	"bytes"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// loseHandovers turns each message by which node a hands over into one that a follower ignores, as if it had been lost.
func (c *cluster) loseHandovers() {
	start := func(kind raftpb.MessageType, to uint64) []byte {
		return must.Get(proto.Marshal(&raftpb.Message{Type: &kind, To: &to, From: new(uint64(1))}))
	}
	c.OnConnect = func(pipe *machine.Pipe) {
		if pipe.From != c.a.process {
			return
		}
		pipe.OnWrite = func(b []byte) {
			for _, to := range []uint64{2, 3} {
				copy(b, bytes.ReplaceAll(b, start(raftpb.MsgTimeoutNow, to), start(raftpb.MsgPreVoteResp, to)))
			}
		}
	}
	for _, pipe := range c.Pipes() {
		c.OnConnect(pipe)
	}
}

func TestFollowersReplaceASlowLeaderWhoseHandoverIsLost(t *testing.T) {
	c := newRoomyCluster(t)
	l := c.startTimedLoad(3, 80*time.Millisecond)
	term := c.b.replica().Term
	c.loseHandovers()
	c.a.disk.SyncTime = 100 * time.Millisecond
	c.RunFor(3 * time.Second)
	must.Equal(t, c.a.leads(), false)
	must.Equal(t, tookOver(moment, l.worstOver(2*time.Second)), nil)
	must.Equal(t, c.b.replica().Term, term+1)
}

// Node c's packets to a are held up, as by a loss, for less time than would make a seem silent.
func TestAForwardedCallLeavesASlowLeaderAsSoonAsThatIsReplaced(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T) {
		c := newRoomyCluster(t).overTLS()
		k := c.newConfinedClient(adminID, c.c)
		c.ends(k.put("first"), "v1")
		c.startTimedLoad(3, 80*time.Millisecond)
		c.loseHandovers()
		c.a.disk.SyncTime = 30 * time.Millisecond
		awaits := func(done func() bool) {
			for end := c.Now() + patience; !done() && c.Now() < end; {
				c.RunFor(time.Millisecond)
			}
		}
		awaits(func() bool { return c.a.status().GetSlowness() != nil })
		c.RunFor(2 * moment)
		must.Equal(t, c.a.leads(), true)
		c.holdPipes(func(p *machine.Pipe) bool { return p.From == c.c.process && p.To == c.a.process })
		put := k.put("second")
		awaits(func() bool { return c.b.replica().Leader || c.c.replica().Leader })
		replaced := c.Now()
		c.ends(put, "v2")
		must.Equal(t, tookOver(moment, c.Now()-replaced), nil)
	})
}

// Node c reports that it is healthy, but its replica is out of the group.
func TestAFollowerAloneDoesNotUnseatASlowLeader(t *testing.T) {
	c := newRoomyCluster(t)
	c.c.openErr.Store(new(error(syscall.EIO)))
	c.c.restart()
	l := c.startLoad(1, 100, moment)
	term := c.b.replica().Term
	c.a.disk.SyncTime = 50 * time.Millisecond
	c.RunFor(patience)
	must.Equal(t, c.a.status().GetSlowness() != nil, true)
	must.Equal(t, c.b.replica().Term, term)
	must.Equal(t, tookOver(time.Second/2, l.worst), nil)
}

func TestANodeThatLosesPacketsAlwaysHandsOverWithinThreeSeconds(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T) {
		c := newSpreadCluster(t)
		l := c.startTimedLoad(9, 80*time.Millisecond)
		slowWays["10% loss"].apply(c.a)
		c.RunFor(3 * time.Second)
		must.Equal(t, tookOver(moment, l.worstOver(time.Second)), nil)
	})
}

// A node whose answers came late has reached the term that they were for, and is asking for the next.
func TestALatePreVoteStartsNoElection(t *testing.T) {
	c := newRoomyCluster(t)
	term := c.c.replica().Term
	c.c.part(c.a, c.b)
	c.RunFor(time.Second)
	c.tell(c.b, c.c, &raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), Term: &term})
	must.Equal(t, c.c.replica().Term, term)
}

// Both followers ask for pre-votes while they can't reach each other, and the requests then arrive together.
func TestRivalsWhoseRequestsCrossElectOneOfThemAtOnce(t *testing.T) {
	c := newRoomyCluster(t)
	term := c.b.replica().Term
	c.a.kill()
	release := c.holdPipes(func(p *machine.Pipe) bool { return p.From == c.b.process || p.From == c.c.process })
	c.RunFor(650 * time.Millisecond)
	release()
	c.RunFor(moment)
	must.Equal(t, c.b.replica().Leader || c.c.replica().Leader, true)
	must.Equal(t, c.b.replica().Term, term+1)
}

// Any other successor would hand its groups on once the slow node fell silent, as one that loses packets does now and then.
func TestASlowLeaderHandsOverToItsDeputies(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T) {
		c, _ := newBusyCluster(t, time.Millisecond)
		c.a.disk.SyncTime = 50 * time.Millisecond
		c.RunFor(3 * time.Second)
		must.Equal(t, c.a.leads(), false)
		terms := c.b.terms()
		c.a.kill()
		c.RunFor(3 * time.Second)
		must.Equal(t, c.b.terms(), terms)
	})
}
