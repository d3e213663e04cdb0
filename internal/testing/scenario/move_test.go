package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// dialLog is a client's network, which notes each dial. The address "balancer" leads to node b.
type dialLog struct {
	*client
	addresses []string
	times     []time.Duration
	distant   bool // The system says so of each connection.
}

func (d *dialLog) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	d.addresses, d.times = append(d.addresses, address), append(d.times, d.cluster.Now())
	stream, err := d.process.Dial(ctx, strings.Replace(address, "balancer", "b", 1), role, timeout)
	if err == nil && d.distant {
		stream = distantStream{stream}
	}
	return stream, err
}

type distantStream struct{ transport.Stream }

func (distantStream) Distant() bool { return true }

func (c *cluster) newLoggedClient(disk *machine.Disk, addresses ...string) *dialLog {
	id := applianceID
	id.Name = fmt.Sprint("appliance-", c.Rand.Uint32()) // One name may have only so many connections.
	d := &dialLog{client: c.newClientOf(addresses, id, disk)}
	d.Client = must.Get(ledgerlock.New(&ledgerlock.Profile{Credentials: c.issue(id), Addresses: addresses}, c.compression,
		func(s *setup.Client) { s.Runtime, s.Network, s.Dir = d.process, d, d.process.Dir(disk) }))
	return d
}

func (d *dialLog) dialed() string { return strings.Join(d.addresses, " ") }

// nodes names those to which the client has a connection.
func (k *client) nodes() string {
	var names []string
	for _, pipe := range k.cluster.Pipes() {
		if pipe.From == k.process {
			names = append(names, pipe.To.Identity.Name)
		}
	}
	return strings.Join(names, " ")
}

// reads asks for an object's head so many times, with a pause after each.
func (k *client) reads(name string, times int, pause time.Duration) {
	for range times {
		get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, name) })
		k.cluster.RunFor(pause)
	}
}

// objectIn returns the name of an object that an appliance may write, in a shard.
func objectIn(shard *pb.ShardInfo) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(object, i); shard.First <= proof.Locate(name) && proof.Locate(name) <= shard.Last {
			return name
		}
	}
}

func (k *client) close() {
	get(k, func(context.Context) (bool, error) { return true, k.Close() })
}

// untilInvited is how many forwarded calls make a client ask to move, and be invited.
const untilInvited = 17

// unhurried is a pause between calls that keeps a client from counting as busy, which would give it a second connection.
const unhurried = 100 * time.Millisecond

func TestApplianceMovesToItsLeaderAndStartsThere(t *testing.T) {
	c := newCluster(t)
	disk := c.NewDisk("state")
	k := c.newLoggedClient(disk, "b")
	k.reads(object, untilInvited-1, time.Second)
	must.Equal(t, k.nodes(), "b")
	k.reads(object, 1, time.Second)
	must.Equal(t, k.nodes(), "a")
	k.close()

	k = c.newLoggedClient(disk, "b")
	k.reads(object, untilInvited+2, time.Second)
	must.Equal(t, k.dialed(), "a")
	k.close()

	k = c.newLoggedClient(disk, "balancer")
	k.reads(object, untilInvited+2, time.Second)
	must.Equal(t, k.dialed(), "balancer")
}

func TestHomeThatHasFailedSlowsOneStartAtMost(t *testing.T) {
	for name, fault := range map[string]func(*server){"killed": (*server).kill, "paused": func(s *server) { s.process.Pause() }} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			disk := c.NewDisk("state")
			k := c.newLoggedClient(disk, "b")
			k.reads(object, untilInvited, time.Second)
			k.close()
			fault(c.a)
			c.awaitLeader(c.b, c.c)
			for _, first := range []string{"a", "b"} {
				k = c.newLoggedClient(disk, "b")
				k.reads(object, 1, 0)
				must.Equal(t, k.addresses[0], first)
				if first == "a" && name == "killed" {
					must.Equal(t, k.times[1]-k.times[0] < moment, true)
				}
				k.close()
			}
		})
	}
}

func TestCallsAndWatchesOutlastAMove(t *testing.T) {
	c := newCluster(t)
	k := c.newLoggedClient(c.NewDisk("state"), "b")
	var trouble error
	watched := begin(k.client, func(ctx context.Context) (ledgerlock.Value, error) {
		for value, err := range k.Watch(ctx, object+"/watched", ledgerlock.Head{}, ledgerlock.OnTrouble(func(err error) { trouble = err })) {
			return value, err
		}
		return ledgerlock.Value{}, nil
	})
	c.RunFor(moment)
	k.reads(object, untilInvited-2, unhurried)
	k.reads(object, 1, 0)

	// The client has been invited. A reply is owed on the old connection when the new one is ready.
	c.RunFor(200 * time.Millisecond)
	release := k.holdReplies()
	held := k.put("v1")
	c.RunFor(200 * time.Millisecond)
	must.Equal(t, k.nodes(), "b a")
	other := c.newClient()
	get(other, func(ctx context.Context) (ledgerlock.Verdict, error) { return other.Put(ctx, object+"/watched", nil) })
	c.RunFor(moment)
	must.Equal(t, watched.done && watched.err == nil && trouble == nil, true)
	must.Equal(t, held.done, false)
	release()
	c.ends(held, "v1")
	c.RunFor(time.Second)
	must.Equal(t, k.nodes(), "a")
}

func TestCallLeavesTheOldNodeIfThatFailsDuringAMove(t *testing.T) {
	c := newCluster(t)
	k := c.newLoggedClient(c.NewDisk("state"), "b")
	k.reads(object, untilInvited-1, unhurried)
	k.reads(object, 1, 0)
	c.b.process.Pause()
	start := c.Now()
	c.ends(k.put("v1"), "v1")
	must.Equal(t, c.Now()-start < time.Second, true)
	must.Equal(t, k.dialed(), "b a")
}

func TestCrowdMovesAtItsLeadersPace(t *testing.T) {
	const clients, spare = 120, 20 // A simulated node has that many handshakes to spare in a second.
	c := newCluster(t)
	var crowd []*dialLog
	for range clients {
		crowd = append(crowd, c.newLoggedClient(c.NewDisk("state"), "b"))
	}
	for range untilInvited + 9 {
		for _, k := range crowd {
			begin(k.client, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) })
		}
		c.RunFor(time.Second)
	}
	var times []time.Duration
	for _, k := range crowd {
		must.Equal(t, k.dialed()+", then "+k.nodes(), "b a, then a")
		times = append(times, k.times[1])
	}
	slices.Sort(times)
	for i := 2 * spare; i < clients; i++ {
		if took := times[i] - times[i-2*spare]; took < 2*time.Second-moment {
			t.Fatalf("%d clients came within %s", 2*spare, took)
		}
	}
}

func TestClientRestsAfterItLosesItsNodeOrItsLeader(t *testing.T) {
	t.Run("node", func(t *testing.T) {
		c := newCluster(t)
		k := c.newLoggedClient(c.NewDisk("state"), "b")
		k.reads(object, 1, 0)
		c.Sever(k.Machine)
		c.Part(k.Machine, c.c.Machine)
		heal := c.Part(k.Machine, c.a.Machine)
		k.reads(object, 1, 0)
		heal()
		k.reads(object, 25, time.Second)
		must.Equal(t, k.nodes(), "b")
		k.reads(object, 40, time.Second)
		must.Equal(t, k.nodes(), "a")
	})
	t.Run("leader", func(t *testing.T) {
		c := newCluster(t)
		c.a.kill()
		c.awaitLeader(c.b, c.c)
		interim := c.b
		if c.c.replica().GetLeader() {
			interim = c.c
		}
		k := c.newLoggedClient(c.NewDisk("state"), interim.Name)
		k.reads(object, 2, 0)
		c.a.start()
		c.awaitLeader(c.a)
		k.reads(object, 25, time.Second)
		must.Equal(t, k.nodes(), interim.Name)
		k.reads(object, 40, time.Second)
		must.Equal(t, k.nodes(), "a")
	})
}

func TestLeaderOutOfReachIsDialedEverMoreRarely(t *testing.T) {
	c := newCluster(t)
	k := c.newLoggedClient(c.NewDisk("state"), "b")
	c.Part(k.Machine, c.a.Machine)
	k.reads(object, 300, 2*time.Second)
	if tries := strings.Count(k.dialed(), "a"); tries < 2 || tries > 5 || k.nodes() != "b" {
		t.Fatalf("in 10 minutes it dialed %q, and it is connected to %q", k.dialed(), k.nodes())
	}
}

func TestClientStaysWhereAMoveGainsLittle(t *testing.T) {
	t.Run("one commit", func(t *testing.T) {
		c := newCluster(t)
		k := c.newLoggedClient(c.NewDisk("state"), "b")
		k.reads(object, untilInvited-1, unhurried)
		c.ends(k.put("v1"), "v1")
		k.close()
		c.RunFor(3 * time.Second)
		must.Equal(t, k.dialed(), "b")
	})
	for _, link := range []string{"distant", "satellite"} {
		t.Run(link, func(t *testing.T) {
			c := newCluster(t)
			k := c.newLoggedClient(c.NewDisk("state"), "b")
			if k.distant = link == "distant"; !k.distant {
				k.DialTime = 410 * time.Millisecond
				c.OnConnect = func(pipe *machine.Pipe) {
					if pipe.From == k.process {
						pipe.OnWrite = func([]byte) { c.After(450*time.Millisecond, pipe.Hold()) }
					}
				}
			}
			k.reads(object, 120, time.Second)
			must.Equal(t, k.nodes(), "b")
			k.reads(object, 20, time.Second)
			must.Equal(t, k.nodes(), "a")
		})
	}
	t.Run("two shards", func(t *testing.T) {
		c := newCluster(t, func(m *pb.ClusterMap) {
			m.Shards = control.Place(m.Nodes, 3, 3)
			m.Shards[1].Members, m.Shards[3].Members = m.Shards[3].Members, m.Shards[1].Members // Node a leads the last.
		})
		c.RunFor(patience)
		var names []string // Each is in another shard that node b does not lead.
		for _, shard := range c.layout.Shards[1:] {
			if shard.Members[0].Node != 2 {
				names = append(names, objectIn(shard))
			}
		}
		k := c.newLoggedClient(c.NewDisk("state"), "b")
		for i := range 12 {
			k.reads(names[i%2], 2*untilInvited, time.Second)
		}
		must.Equal(t, len(k.addresses), 2)
	})
}
