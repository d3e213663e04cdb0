package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// load is writers that each commit their own object, again and again.
type load struct {
	commits int
	worst   time.Duration // This is the longest that a commit has taken.
	stopped bool
}

func (c *cluster) startLoad(count, size int, pause time.Duration) *load {
	return c.startLoadAt("a", count, size, pause)
}

// startLoadAt gives the writers one address.
func (c *cluster) startLoadAt(address string, count, size int, pause time.Duration) *load {
	l := new(load)
	for i := range count {
		name := fmt.Sprint("writer-", i)
		k := c.newClientOf([]string{address}, pki.Identity{Role: pki.Client, Name: name, Write: []string{name}}, c.NewDisk("state"))
		k.process.Go(func() {
			for !l.stopped {
				began := c.Now()
				if verdict, _ := k.Put(k.process.Context(), name, make([]byte, size)); verdict.Outcome == ledgerlock.Committed {
					l.commits, l.worst = l.commits+1, max(l.worst, c.Now()-began)
				}
				k.process.NewSignal().Wait(k.process.Context(), pause)
			}
		})
	}
	return l
}

// newBoundedCluster returns a cluster whose disks limit it to a few hundred full entries a second, and whose leader keeps about 30.
func newBoundedCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.sizes = replica.Sizes{Segment: 32 << 20, Checkpoint: 4 << 20, Keep: 6 << 20}
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	c.RunFor(time.Second)
	each(c.nodes, func(s *server) { s.disk.SyncTime = 30 * time.Millisecond })
	return c
}

// writers is more than the full entries that a leader has under way.
const writers = 40

func (c *cluster) saturate() *load { return c.startLoad(writers, 192<<10, 0) }

// watchForCopies returns a flag that is set once a node has dialed another for a copy.
func (c *cluster) watchForCopies() *bool {
	left := false
	c.OnConnect = func(p *machine.Pipe) {
		p.OnWrite = func(first []byte) {
			left = left || purposeOf(first) == pb.Hello_TRANSFER
			p.OnWrite = nil
		}
	}
	return &left
}

// purposeOf reads the Hello that a connection begins with.
func purposeOf(first []byte) pb.Hello_Purpose {
	hello, end := new(pb.Hello), must.Get(transport.FrameSize(first, transport.MaxFrame))
	must.Do(hello.UnmarshalVT(first[transport.FrameHeader:end]))
	return hello.Purpose
}

func TestOverloadedLeaderKeepsAFollowerThatIsALittleSlower(t *testing.T) {
	c := newBoundedCluster(t)
	c.c.disk.SyncTime = 55 * time.Millisecond
	l := c.saturate()
	left := c.watchForCopies()
	if c.RunFor(2 * time.Second); *left {
		t.Fatal("the follower has left its group, and has dialed a peer for a copy")
	}

	// The follower can stand in for the other.
	c.b.part(c.a, c.c)
	before := l.commits
	must.Equal(t, c.RunUntil(time.Second, func() bool { return l.commits > before+writers }), true)
}

func TestLeaderDoesNotWaitForADeadOrReallySlowFollower(t *testing.T) {
	// measure watches three overloaded seconds, soon after the trouble began. The disks are steady, since chance alone
	// would make two runs differ by a tenth now and then.
	// So that the average hides no wait, it also finds the longest time without a commit.
	measure := func(trouble func(*cluster)) (commits int, gap time.Duration) {
		c := newBoundedCluster(t)
		each(c.nodes, func(s *server) { s.disk.Steady = true })
		l := c.saturate()
		c.RunFor(time.Second / 2)
		trouble(c)
		c.RunFor(3 * time.Second / 2)
		before := l.commits
		for end := c.Now() + 3*time.Second; c.Now() < end; {
			since, count := c.Now(), l.commits
			c.RunUntil(time.Second, func() bool { return l.commits > count })
			gap = max(gap, c.Now()-since)
		}
		return l.commits - before, gap
	}
	dead, deadGap := measure(func(c *cluster) { c.c.kill() })
	slow, slowGap := measure(func(c *cluster) { c.c.disk.SyncTime = time.Second })
	t.Logf("%d commits and a gap of %v beside a dead follower, and %d and %v beside a slow one", dead, deadGap, slow, slowGap)
	if dead < 3*writers || slow < dead*9/10 || slowGap > deadGap+time.Second/10 {
		t.Errorf("%d commits and a gap of %v beside a dead follower, but %d and %v beside a slow one", dead, deadGap, slow, slowGap)
	}
}

func TestLeaderWithTimeToSpareNeverWaitsForAFollower(t *testing.T) {
	c := newBoundedCluster(t)
	each(c.nodes, func(s *server) { s.disk.SyncTime = time.Millisecond })
	l := c.startLoad(2, 64<<10, 3*time.Millisecond) // The follower is far behind before its node says that it is slow.
	c.RunFor(time.Second)
	l.worst = 0
	defer c.c.disk.Stall()()
	c.RunFor(2 * time.Second)
	if l.commits < 300 || l.worst > moment {
		t.Errorf("%d commits, of which the slowest took %v", l.commits, l.worst)
	}
}

// The paused node misses three times as much as every replica keeps in memory.
func TestANodeThatIsPausedUnderLoadStaysInItsGroup(t *testing.T) {
	const size = 64 << 10
	for name, victim := range map[string]func(*cluster) *server{
		"a follower": func(c *cluster) *server { return c.c },
		"the leader": func(c *cluster) *server { return c.a },
		"a follower, while the preferred leader returns": func(c *cluster) *server {
			c.a.kill()
			c.awaitLeader(c.b, c.c)
			c.a.start()
			c.RunFor(4 * moment)
			if c.b.replica().GetLeader() {
				return c.c
			}
			return c.b
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newBoundedCluster(t)
			each(c.nodes, func(s *server) { s.disk.SyncTime = time.Millisecond })
			l := c.startLoad(4, size, 20*time.Millisecond)
			c.RunFor(4 * moment)
			paused := victim(c)
			left, resume := c.watchForCopies(), paused.process.Pause()
			c.untilCommit(l, 3*c.sizes.Keep/size)
			l.stopped = true
			resume()
			if c.RunFor(time.Second); *left {
				t.Fatal("the node has left its group, and has dialed a peer for a copy")
			}
			must.Equal(t, paused.replica().Last, max(c.a.replica().Last, c.b.replica().Last))
		})
	}
}

// Only the present leader has kept the log that the paused follower lacks.
func TestThePreferredLeaderWaitsForAFollowerThatIsFarBehind(t *testing.T) {
	const size = 64 << 10
	c := newBoundedCluster(t)
	each(c.nodes, func(s *server) { s.disk.SyncTime = time.Millisecond })
	c.a.kill()
	c.awaitLeader(c.b, c.c)
	paused := c.b
	if c.b.replica().GetLeader() {
		paused = c.c
	}
	l := c.startLoad(4, size, 20*time.Millisecond)
	c.RunFor(4 * moment)
	resume := paused.process.Pause()
	c.a.start()
	c.untilCommit(l, 3*c.sizes.Keep/size)
	l.stopped = true
	c.RunFor(3 * time.Second)
	must.Equal(t, c.a.replica().GetLeader(), false)
	left := c.watchForCopies()
	resume()
	c.RunUntil(patience, func() bool { return c.a.replica().GetLeader() })
	must.Equal(t, *left, false)
}
