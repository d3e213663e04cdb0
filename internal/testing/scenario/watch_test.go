package scenario

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// watching is a watch under way. Its default heartbeat is far beyond a test's patience,
// so whatever it notices, a node has told it.
type watching struct {
	*client
	told []string // contents, "trouble" and "well"
	err  error
	stop context.CancelFunc
}

// newClientAt returns a client that is connected to one node.
func (c *cluster) newClientAt(node *server) *client {
	k := c.newClient()
	for _, other := range c.nodes {
		if other != node {
			defer c.Part(k.Machine, other.Machine)()
		}
	}
	get(k, k.NewID)
	return k
}

func (k *client) watch(after ledgerlock.Head, options ...ledgerlock.WatchOption) *watching {
	ctx, stop := context.WithCancel(k.process.Context())
	w := &watching{client: k, stop: stop}
	options = append(options, ledgerlock.OnTrouble(func(cause error) {
		w.told = append(w.told, map[bool]string{true: "trouble", false: "well"}[cause != nil])
	}))
	k.process.Go(func() {
		for value, err := range k.Watch(ctx, object, after, options...) {
			if errors.Is(err, ledgerlock.ErrDropped) {
				w.told = append(w.told, fmt.Sprintf("(%v)", err))
			} else if w.err = err; err == nil {
				w.told = append(w.told, string(value.Contents))
			}
		}
	})
	k.cluster.RunFor(moment)
	return w
}

func (w *watching) story() string { return strings.Join(w.told, " ") }

func (w *watching) hears(story string) {
	w.cluster.t.Helper()
	if !w.cluster.eventually(func() bool { return w.story() == story }) || w.err != nil {
		w.cluster.t.Fatalf("the watch was told %q (%v), want %q", w.story(), w.err, story)
	}
}

func (w *watching) endsWith(want error) {
	w.cluster.t.Helper()
	if !w.cluster.eventually(func() bool { return errors.Is(w.err, want) }) {
		w.cluster.t.Fatalf("the watch was told %q and ended with %v, want %v", w.story(), w.err, want)
	}
}

// bytesOf counts what a client sends and receives on the connections that it has.
func (k *client) bytesOf() (count *int) {
	count = new(int)
	for _, pipe := range k.cluster.Pipes() {
		if pipe.From == k.process || pipe.To == k.process {
			pipe.OnWrite = func(b []byte) { *count += len(b) }
		}
	}
	return count
}

func TestWatchStartsAfterItsHeadAndSkipsOnlyIfAsked(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	first := c.ends(k.put("v1"), "v1").Receipt.Head()
	c.fill(2, 3)
	all, rest, byVersion := k.watch(ledgerlock.Head{}), k.watch(first), k.watch(ledgerlock.Head{Version: 2})
	newest := k.watch(first, ledgerlock.OnlyNewest())
	c.fill(4, 4)
	all.hears("v1 v2 v3 v4")
	rest.hears("v2 v3 v4")
	byVersion.hears("v3 v4")
	newest.hears("v3 v4")
}

func TestWatchRefusesAHeadThatIsNotInTheChain(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 3)
	for version := range ledgerlock.Version(4) {
		for _, options := range [][]ledgerlock.WatchOption{nil, {ledgerlock.OnlyNewest()}} {
			w := c.newClient().watch(ledgerlock.Head{Version: version + 1, Hash: ledgerlock.Hash{1}}, options...)
			w.endsWith(ledgerlock.ErrNotFound)
			must.Equal(t, w.story(), "")
		}
	}
}

func TestWatchReportsTheGapThatARetentionLeaves(t *testing.T) {
	c := newCluster(t, retaining)
	k := c.newClient()
	first := c.ends(k.put("v1"), "v1").Receipt.Head()
	c.fill(2, 4)
	c.RunFor(4 * keepHistory)
	all, newest := k.watch(first), k.watch(first, ledgerlock.OnlyNewest())
	c.fill(5, 5)
	all.hears(`(the retention has dropped the history of "config" up to version 3) v4 v5`)
	newest.hears("v4 v5")
}

func TestChangeOfLeaderCostsAWatcherNothing(t *testing.T) {
	c := newCluster(t)
	w := c.newClientAt(c.b).watch(ledgerlock.Head{})
	c.fill(1, 1)
	w.hears("v1")
	c.RunFor(moment)
	traffic := w.bytesOf()
	c.a.kill()
	c.RunFor(2 * patience)
	must.Equal(t, *traffic, 0)
	c.a.start()
	c.awaitLeader(c.a)
	c.fill(2, 3)
	w.hears("v1 v2 v3")
}

func TestWatchMissesNothingThatCommitsWhileItsNodeIsCutOffFromTheLeader(t *testing.T) {
	c := newCluster(t)
	w := c.newClientAt(c.b).watch(ledgerlock.Head{})
	heal := c.b.part(c.a, c.c)
	c.fill(1, 2)
	c.Sever(c.b.Machine)
	heal()
	w.hears("v1 v2")
}

func TestWatcherLeavesANodeThatIsCutOff(t *testing.T) {
	for _, leader := range []bool{true, false} {
		t.Run(fmt.Sprint("leader=", leader), func(t *testing.T) {
			c := newCluster(t)
			node, others := c.b, []*server{c.a, c.c}
			if leader {
				node, others[0] = c.a, c.b
			}
			w := c.newClientAt(node).watch(ledgerlock.Head{})
			node.part(others...)
			c.fill(1, 2)
			w.hears("v1 v2")
		})
	}
}

// The superseded clone of b still answers a's heartbeats, so a goes on believing that it leads.
func TestWatcherLeavesALeaderThatIsDeposedUnawares(t *testing.T) {
	c := newCluster(t)
	w, writer := c.newClientAt(c.a).watch(ledgerlock.Head{}), c.newClientAt(c.c)
	term := c.a.replica().Term
	c.a.part(c.b, c.c)
	written := writer.put("v1")
	for end := c.Now() + patience; c.Now() < end; {
		c.tell(c.b, c.a, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Term: &term})
	}
	must.Equal(t, c.a.replica().Leader, true)
	must.Equal(t, w.story(), "v1")
	c.ends(written, "v1")
}

func TestWatcherNoticesADeadConnectionByItsHeartbeat(t *testing.T) {
	c := newCluster(t)
	w := c.newClient().watch(ledgerlock.Head{}, ledgerlock.WithHeartbeat(patience/2))
	w.holdRequests()
	w.holdReplies()
	c.fill(1, 2)
	w.hears("v1 v2")
}

func TestWatcherReportsAnOutageAndOutlastsIt(t *testing.T) {
	c := newCluster(t)
	w := c.newClientAt(c.c).watch(ledgerlock.Head{})
	c.a.kill()
	c.b.kill()
	c.RunFor(patience)
	w.hears("trouble")
	c.RunFor(time.Minute)
	c.a.start()
	c.fill(1, 1)
	c.RunFor(patience)
	w.hears("trouble well v1")
}

func TestWatcherIsShownNothingThatIsNotCommitted(t *testing.T) {
	c := newCluster(t)
	w, writer := c.newClientAt(c.a).watch(ledgerlock.Head{}), c.newClientAt(c.a)
	c.ends(writer.put("v1"), "v1")
	w.hears("v1")
	c.a.part(c.b, c.c)
	writer.put("lost")
	c.RunFor(moment)
	writer.process.Kill()
	must.Equal(t, c.a.replica().Last > c.a.replica().Applied, true)
	c.RunFor(patience / 2) // the node gives up on the request, which it would otherwise forward
	c.fill(2, 2)
	w.hears("v1 v2")
}

func TestWatcherExposesARollbackOfEverything(t *testing.T) {
	c := newCluster(t)
	w := c.newClient().watch(ledgerlock.Head{})
	c.fill(1, 1)
	restore := c.saveForFalseWord()
	c.fill(2, 2)
	w.hears("v1 v2")
	restore()
	w.endsWith(ledgerlock.ErrRolledBack)
	must.Equal(t, c.send(applianceID, c.a, readRequest()).wait().GetStatus(), pb.Reply_HALTED)
}

func TestIdleWatchesShareOneHeartbeat(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	for range 20 {
		k.watch(ledgerlock.Head{})
	}
	traffic := k.bytesOf()
	c.RunFor(3 * ledgerlock.DefaultHeartbeat)
	if *traffic == 0 || *traffic > 3*20 {
		t.Errorf("three heartbeats took %d bytes", *traffic)
	}
}

func TestWithdrawnWatchesLeaveTheClusterIdle(t *testing.T) {
	c := newCluster(t)
	withdrawn, killed := c.newClientAt(c.b).watch(ledgerlock.Head{}), c.newClientAt(c.a).watch(ledgerlock.Head{})
	entriesIn := func(d time.Duration) uint64 {
		before := c.a.replica().Last
		c.RunFor(d)
		return c.a.replica().Last - before
	}
	must.Equal(t, entriesIn(patience) > 0, true)
	withdrawn.stop()
	withdrawn.endsWith(context.Canceled)
	killed.process.Kill()
	c.RunFor(patience)
	must.Equal(t, entriesIn(patience), 0)
}

func TestWatcherThatReadsNothingIsSentOneReplyAndHoldsUpNobody(t *testing.T) {
	c := newCluster(t)
	slow, quick := c.newClientAt(c.a).watch(ledgerlock.Head{}), c.newClientAt(c.a).watch(ledgerlock.Head{})
	release, replies := slow.holdReplies(), 0
	for _, pipe := range c.Pipes() {
		if pipe.To == slow.process {
			pipe.OnWrite = func([]byte) { replies++ }
		}
	}
	c.fill(1, 5)
	quick.hears("v1 v2 v3 v4 v5")
	must.Equal(t, replies, 1)
	release()
	slow.hears("v1 v2 v3 v4 v5")
}

func TestOneConnectionMayHaveAllOfItsNamesWatchesAndNoMore(t *testing.T) {
	const limit = 1 << 17
	c, reply := newCluster(t), new(pb.Reply)
	c.NewMachine("greedy").Do(applianceID, patience, func(p *machine.Process) {
		conn := must.Get(transport.DialMachine(p.Context(), p, p, c.b.Name, c.b.identity, pb.Hello_REQUESTS, time.Second))
		for tag := range uint64(limit + 1) {
			conn.Send(&pb.Request{Tag: tag + 1, Object: object, Call: &pb.Request_Watch{Watch: new(pb.Watch)}})
		}
		must.Get(conn.ReceiveHello())
		must.Do(conn.Receive(reply, transport.MaxFrame))
	})
	must.Equal(t, fmt.Sprint(reply.Tag, reply.Status, " ", reply.Detail), `131073 BUSY client "appliance" has its limit of 131072 watches on this node`)
}

func TestWatchingAndListingNeedThePermissionToRead(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	neighbour := pki.Identity{Role: pki.Client, Name: "neighbour", Write: []string{object + "/"}}
	for _, request := range []*pb.Request{
		{Object: object, Call: &pb.Request_Watch{Watch: new(pb.Watch)}},
		{Call: &pb.Request_List{List: &pb.List{Prefix: []byte(object), Last: 1<<64 - 1}}},
		{Shard: 1, Call: &pb.Request_Follow{Follow: new(pb.Follow)}},
	} {
		must.Equal(t, c.send(neighbour, c.a, request).wait().GetStatus(), pb.Reply_DENIED)
	}
}

func TestDeposedLeaderAnswersNoListing(t *testing.T) {
	c := newCluster(t)
	list := c.sendAfter(2*moment, c.b.identity, c.a, &pb.Request{Call: &pb.Request_List{List: &pb.List{Last: 1<<64 - 1}}})
	c.RunFor(moment)
	release := c.holdPipes(func(p *machine.Pipe) bool { return p.From == list.process })
	resume, _ := c.a.process.Pause(), c.a.part(c.b, c.c)
	c.awaitLeader(c.b, c.c)
	c.fill(1, 1)
	resume()
	release()
	must.Equal(t, list.wait().GetStatus(), pb.Reply_NOT_LEADER)
}
