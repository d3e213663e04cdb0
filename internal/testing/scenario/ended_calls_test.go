package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// within makes a write that ends after a time, by its deadline or else by a cancellation.
func (k *client) within(timeout time.Duration, deadline bool, write wayOfWriting) error {
	ctx, cancel := k.process.WithTimeout(timeout)
	defer cancel()
	if deadline {
		ctx = withDeadline{ctx, k.process.Now().Add(timeout)}
	}
	return write(ctx, k)
}

func putOfSize(size int) wayOfWriting {
	return func(ctx context.Context, k *client) error { return committed(k.Put(ctx, object, make([]byte, size))) }
}

// limitRate limits the bytes a second on the client's connections, in each direction. 0 is no limit.
func (k *client) limitRate(rate int) {
	k.cluster.OnConnect = func(p *machine.Pipe) {
		if p.From == k.process {
			p.Rate, p.Back.Rate = rate, rate
		}
	}
	for _, p := range k.cluster.Pipes() {
		k.cluster.OnConnect(p)
	}
}

// countBytes counts what is written from now on to some of the open connections.
func (c *cluster) countBytes(which func(*machine.Pipe) bool) *int {
	count := new(int)
	for _, p := range c.Pipes() {
		if which(p) {
			p.OnWrite = func(b []byte) { *count += len(b) }
		}
	}
	return count
}

func TestBusyObjectRecoversFromAStall(t *testing.T) {
	const writers, period, timeout = 30, time.Second, 900 * time.Millisecond
	for _, deadline := range []bool{true, false} {
		c := newCluster(t)
		commits, failures := 0, 0
		for i := range writers {
			k := c.newClientOn(pki.Identity{Role: pki.Client, Name: fmt.Sprint("writer-", i), Write: []string{object}}, c.NewDisk("state"))
			k.Delay = 10 * time.Millisecond
			k.process.Go(func() {
				for next := c.Now() + period*time.Duration(i)/writers; host.Sleep(k.process.Context(), k.process, max(next-c.Now(), 1)); next += period {
					if k.within(timeout, deadline, byUpdate) == nil {
						commits++
					} else {
						failures++
					}
				}
			})
		}
		c.RunFor(2 * time.Second)
		slow := c.contend("slow", 50*time.Millisecond, byUpdateThatTakes(2*time.Second))
		c.RunFor(6 * time.Second)
		slow.process.Kill()
		c.RunFor(8 * time.Second)
		must.Equal(t, failures > 0, true)
		commits, failures = 0, 0
		if c.RunFor(3 * time.Second); failures > 0 || commits < 2*writers {
			t.Errorf("with deadlines %v, %d writes commit and %d fail long after the stall", deadline, commits, failures)
		}
	}
}

func TestCancelledWriteGivesUpItsTurn(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	for _, node := range []string{"a", "b"} {
		c := newCluster(t)
		k := c.newClientOf([]string{node}, applianceID, c.NewDisk("state"))
		k.Delay, k.DialTime = roundTrip, roundTrip
		c.ends(k.put("v1"), "v1")
		rival := c.newClient()
		c.ends(rival.put("v2"), "v2")
		_, err := begin(k, func(context.Context) (any, error) {
			return nil, k.within(roundTrip*3/4, false, putOfSize(300<<10))
		}).wait()
		must.Equal(t, err != nil, true)
		c.RunFor(roundTrip / 2)
		must.Equal(t, c.a.figures().Turns, 1)
		start := c.Now()
		if c.ends(rival.put("v3"), "v3"); c.Now()-start > roundTrip {
			t.Errorf("the next write took %v", c.Now()-start)
		}
	}
}

// Its Open has lost a race, so the leader waits for another.
func TestCancelledOpenGivesUpItsTurn(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	for _, node := range []string{"a", "b"} {
		c := newCluster(t)
		k := c.newClientOf([]string{node}, applianceID, c.NewDisk("state"))
		k.Delay, k.DialTime = roundTrip, roundTrip
		c.ends(k.put("v1"), "v1")
		rival := c.newClient()
		c.ends(rival.put("v2"), "v2")
		_, err := begin(k, func(context.Context) (any, error) { return nil, k.within(roundTrip*3/4, false, byOpen) }).wait()
		must.Equal(t, err != nil, true)
		c.RunFor(roundTrip / 2)
		must.Equal(t, c.a.figures().Turns, 1)
		start := c.Now()
		if c.ends(rival.put("v3"), "v3"); c.Now()-start > roundTrip {
			t.Errorf("the next write took %v", c.Now()-start)
		}
	}
}

func TestImpatientClientLeavesANodeThatCannotReachTheLeader(t *testing.T) {
	c := newCluster(t)
	k := c.newClientAt(c.b)
	c.ends(k.put("v1"), "v1")
	c.b.part(c.a)
	var err error
	k.process.Go(func() {
		for range 12 {
			err = k.within(time.Second, true, byPut)
		}
	})
	c.RunFor(13 * time.Second)
	must.Equal(t, c.a.leads(), true)
	must.Equal(t, err, nil)
}

func TestStatusIsNotTheViewOfANodeThatIsCutOff(t *testing.T) {
	c := newCluster(t)
	c.b.part(c.a, c.c)
	c.RunFor(time.Second)
	view := c.send(adminID, c.b, &pb.Request{Call: &pb.Request_ClusterStatus{ClusterStatus: new(pb.ClusterStatusCall)}}).wait().GetClusterStatus()
	must.Equal(t, len(view.GetNodes()), 3)
	// A stand-in gives that view at once, as a node does whose dials are rejected. A simulated cut is silent.
	c.b.kill()
	c.b.process = c.b.Start(c.b.identity, func(p *machine.Process) {
		_ = p.Listen(c.b.Name).Serve(func(stream transport.Stream) {
			conn := transport.NewConn(p, stream, &pb.Hello{Address: c.b.Name, Nodes: &pb.NodeList{Addresses: []string{"a"}}})
			defer conn.Close()
			_, err := conn.ReceiveHello()
			for request := new(pb.Request); err == nil && conn.Receive(request, transport.MaxFrame) == nil; {
				conn.Send(&pb.Reply{Tag: request.Tag, ClusterStatus: view})
			}
		})
	})
	c.RunFor(moment)
	k := c.newClientOf([]string{"b"}, adminID, c.NewDisk("state"))
	status := get(k, k.Admin().Status)
	must.Equal(t, len(status.Nodes), 3)
	for _, n := range status.Nodes {
		must.Equal(t, n.Problem != "", n.Address == "b")
	}
}

func TestCallsThatEndInTheQueueAreNotSent(t *testing.T) {
	const size, calls = proof.MaxContents, 10
	c := newCluster(t)
	k := c.newClientAt(c.a)
	k.Delay = 100 * time.Millisecond
	c.ends(k.put("v1"), "v1")
	k.limitRate(size / 4)
	sent := c.countBytes(func(p *machine.Pipe) bool { return p.From == k.process })
	k.process.Go(func() {
		for range calls {
			_ = k.within(50*time.Millisecond, true, putOfSize(size))
		}
	})
	if c.RunFor(15 * time.Second); *sent < size || *sent > 2*size {
		t.Errorf("the client has sent %d bytes for calls of %d, of which only the first had started", *sent, size)
	}
}

func TestSlowReplyIsNotAskedForAgain(t *testing.T) {
	const size = 512 << 10
	c := newCluster(t)
	c.ends(c.newClient().put(strings.Repeat("x", size)), "v1")
	k := c.newClientAt(c.a)
	k.open()
	k.limitRate(size / 8)
	received := c.countBytes(func(p *machine.Pipe) bool { return p.To == k.process })
	get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, object) })
	if c.RunFor(patience); *received < size || *received >= 2*size {
		t.Errorf("the client has been sent %d bytes for contents of %d", *received, size)
	}
}

func TestUpdatesOfALargeObjectDoNotStallTheirClient(t *testing.T) {
	const size, callers = 512 << 10, 16
	for _, node := range []string{"a", "b"} {
		c := newCluster(t)
		k := c.newClientOf([]string{node}, applianceID, c.NewDisk("state"))
		c.ends(k.put(strings.Repeat("x", size)), "v1")
		var all []*pending[any]
		for range callers {
			all = append(all, begin(k, func(ctx context.Context) (_ any, err error) {
				for n := 0; n < 3 && err == nil; n++ {
					err = committed(k.Update(ctx, object, []byte("change"), func(v ledgerlock.Value) ([]byte, error) { return v.Contents, nil }))
				}
				return nil, err
			}))
		}
		for _, p := range all {
			must.Get(p.wait())
		}
		must.Equal(t, c.a.figures().LapsedTurns, 0)
	}
}

func TestClientThatOnlyAsksForTheStatusKeepsTheListOfNodes(t *testing.T) {
	c := newCluster(t)
	disk := c.NewDisk("state")
	k := c.newClientOf([]string{"c"}, adminID, disk)
	get(k, k.Admin().Status)
	get(k, func(context.Context) (any, error) { return nil, k.Close() })
	c.c.kill()
	k = c.newClientOf([]string{"c"}, adminID, disk)
	get(k, k.Admin().Status)
}
