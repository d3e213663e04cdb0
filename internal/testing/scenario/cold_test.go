package scenario

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// Open makes a store's reads take the time that its node's disk asks for.
func (fs watchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if onOpen := fs.server.onOpen; onOpen != nil && strings.Contains(name, "MANIFEST-") {
		onOpen()
	}
	f, err := fs.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return timedFile{f, fs.server.disk}, nil
}

type timedFile struct {
	vfs.File
	disk *machine.Disk
}

func (f timedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.disk.ChargeRead(len(b))
	return f.File.ReadAt(b, offset)
}

// coldStores is a cluster that has just started, with verdicts that are only on its disks.
type coldStores struct {
	*cluster
	verdicts []ledgerlock.Verdict // Few of them share a block.
}

const coldVerdicts = 100

func newColdStores(t *testing.T) coldStores {
	c := coldStores{cluster: newCluster(t)}
	c.sizes = replica.Sizes{Segment: 1 << 20, Checkpoint: 8 << 20, Keep: 1 << 20}
	each(c.nodes, (*server).restart)
	k := c.newClient()
	const perBlock = 8 // Long names make each record large.
	for i := range perBlock * coldVerdicts {
		v := get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, fmt.Sprintf("%s%0200d", object, i), []byte("old"))
		})
		if i%perBlock == 0 {
			c.verdicts = append(c.verdicts, v)
		}
	}
	k.process.Kill()
	c.RunFor(4 * patience) // A checkpoint takes them all.
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	c.RunFor(4 * moment) // The first scrub, which would warm the stores, is not due yet.
	return c
}

// coldCalls are the kinds of request that make a replica look for an old record. Each must be answered with the kind of statement beside it.
var coldCalls = map[string]struct {
	request func(ledgerlock.Verdict) *pb.Request
	answer  proof.Kind
}{
	"resolve": {func(v ledgerlock.Verdict) *pb.Request {
		return &pb.Request{Object: v.Object, Call: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: v.ID[:]}}}
	}, proof.Receipt},
	"lookup": {func(v ledgerlock.Verdict) *pb.Request {
		return &pb.Request{Object: v.Object, Call: &pb.Request_Lookup{Lookup: &pb.Lookup{Id: v.ID[:]}}}
	}, proof.Receipt},
}

// askAll sends a call about each old verdict to node a, and returns a function that reports whether all have their answers.
func (c coldStores) askAll(kind string) (answered func() bool) {
	var calls []*exchange
	for _, v := range c.verdicts {
		calls = append(calls, c.send(applianceID, c.a, coldCalls[kind].request(v)))
	}
	return func() bool {
		for ; len(calls) > 0 && calls[0].ended(); calls = calls[1:] {
			must.Equal(c.t, calls[0].statement().Kind, coldCalls[kind].answer)
		}
		return len(calls) == 0
	}
}

func TestAFollowerThatReadsAColdStoreStillAcknowledges(t *testing.T) {
	c := newColdStores(t)
	c.c.kill()
	l := c.startLoad(1, 100, 10*time.Millisecond)
	c.RunFor(4 * moment)
	c.b.disk.ReadTime, l.worst = 100*time.Millisecond, 0
	answered := c.askAll("resolve")
	c.RunFor(2 * time.Second)
	if l.commits < 100 || l.worst > moment {
		t.Fatalf("%d commits, of which the slowest took %v", l.commits, l.worst)
	}
	must.Equal(t, answered(), true)
	must.Equal(t, c.eventually(func() bool { return c.b.replica().GetApplied() >= c.a.replica().GetApplied()-20 }), true)
}

// A leader has read what a call needs before it proposes it. A follower first sees the call in an entry.
func TestAFollowerReadsAColdStoreInParallel(t *testing.T) {
	const readTime = 20 * time.Millisecond
	c := newColdStores(t)
	each(c.nodes, func(s *server) { s.disk.SyncTime = readTime / 4 }) // Calls gather into few entries.
	began, lastRead, reads := c.Now(), c.Now(), 0
	c.b.disk.ReadTime, c.b.disk.OnRead = readTime, func(at time.Duration) { lastRead, reads = max(lastRead, at), reads+1 }
	must.Equal(t, c.RunUntil(patience, c.askAll("resolve")), true)
	last := c.a.replica().GetApplied()
	must.Equal(t, c.eventually(func() bool { return c.b.replica().GetApplied() >= last }), true)
	if took := lastRead - began; reads < coldVerdicts/2 || took > coldVerdicts*readTime/5 {
		t.Errorf("the follower took %v for %d reads", took, reads)
	}
}

func TestALeaderReadsAColdStoreInParallelAndKeepsLeading(t *testing.T) {
	const readTime = 20 * time.Millisecond
	for _, kind := range []string{"resolve", "lookup"} {
		t.Run(kind, func(t *testing.T) {
			c := newColdStores(t)
			term := c.a.replica().Term
			each(c.nodes, func(s *server) { s.disk.ReadTime, s.disk.SyncTime = readTime, readTime/4 }) // Calls gather into few entries.
			began, begun, atOnce := c.Now(), []time.Duration(nil), 0
			c.a.disk.OnRead = func(at time.Duration) {
				begun = append(slices.DeleteFunc(begun, func(earlier time.Duration) bool { return earlier+readTime/4 < at || earlier > at }), at)
				atOnce = max(atOnce, len(begun))
			}
			must.Equal(t, c.RunUntil(patience, c.askAll(kind)), true)
			must.Equal(t, c.send(applianceID, c.a, readRequest()).wait().GetStatus(), pb.Reply_OK)
			if took := c.Now() - began; took > coldVerdicts*readTime/3 || atOnce < 8 {
				t.Errorf("the calls took %v, and at most %d reads began together", took, atOnce)
			}
			c.RunFor(time.Second)
			must.Equal(t, c.a.replica().GetTerm(), term)
		})
	}
}

func TestCommitsDoNotWaitWhileTheLeaderLooksForOldIDs(t *testing.T) {
	for kind := range coldCalls {
		c := newColdStores(t)
		l := c.startLoad(1, 100, 10*time.Millisecond)
		c.RunFor(4 * moment)
		c.a.disk.ReadTime, l.worst = 20*time.Millisecond, 0
		must.Equal(t, c.RunUntil(patience, c.askAll(kind)), true)
		if l.commits < 10 || l.worst > c.a.disk.ReadTime {
			t.Errorf("%s: %d commits, of which the slowest took %v", kind, l.commits, l.worst)
		}
	}
}

func TestALeaderWhoseReadsHangGivesWay(t *testing.T) {
	c := newColdStores(t)
	c.a.disk.ReadTime = time.Hour
	c.askAll("resolve")
	c.awaitLeader(c.b, c.c)
	c.fill(1, 3)

	// It acknowledges every entry, but could serve none.
	term := c.b.replica().GetTerm()
	c.RunFor(patience)
	must.Equal(t, c.b.replica().GetTerm(), term)
}

// The IDs are new, so only the entries look for the old heads that the calls have seen.
func TestALeaderWhoseReadsHangWithinAnEntryGivesWay(t *testing.T) {
	c := newColdStores(t)
	k := c.newClient()
	for _, old := range c.verdicts {
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, old.Object, nil) })
	}
	c.a.disk.ReadTime = time.Hour
	for _, old := range c.verdicts {
		request := resolveRequest(c.newID())
		request.Object, request.Seen = old.Object, old.Receipt.Head().Message()
		c.send(applianceID, c.a, request)
	}
	c.awaitLeader(c.b, c.c)
	c.fill(1, 3)
}

// A checkpoint in the middle of an entry would claim all of it, and a restart would then skip the rest.
func TestACheckpointWaitsForTheRestOfAnEntry(t *testing.T) {
	c := newColdStores(t)
	c.c.kill()
	c.b.disk.ReadTime = time.Hour
	release := c.b.disk.Stall()
	for _, pause := range []time.Duration{2 * moment, moment / 10} { // Two entries lie so far apart that the calls just after them gather in one.
		c.send(applianceID, c.a, resolveRequest(c.newID()))
		c.RunFor(pause)
	}
	var closed []ledgerlock.Verdict
	var closing []*exchange
	for _, old := range c.verdicts[:20] {
		v := ledgerlock.Verdict{Object: old.Object + "-new", ID: c.newID()}
		c.send(applianceID, c.a, coldCalls["resolve"].request(old))
		closed, closing = append(closed, v), append(closing, c.send(applianceID, c.a, coldCalls["resolve"].request(v)))
	}
	c.RunFor(moment)
	release()
	for _, call := range closing {
		must.Equal(t, call.statement().Kind, proof.Closure)
	}
	c.send(applianceID, c.a, resolveRequest(c.newID()))
	c.RunFor(4 * patience)                                                          // A checkpoint comes due.
	must.Equal(t, c.b.replica().GetApplied()+2 <= c.a.replica().GetApplied(), true) // It is stuck in that entry.
	c.a.kill()
	c.b.restart()
	c.c.start()
	c.awaitLeader(c.b)
	for _, v := range closed {
		must.Equal(t, c.send(applianceID, c.b, coldCalls["lookup"].request(v)).statement().Kind, proof.Closure)
	}
}

// A shard without room looks up each commit's ID before the log, since it still answers retries.
// The record of a first attempt is read early, as that of any old ID is. A later attempt's is not.
func TestAdmittingARetryFromAColdStoreHoldsUpNoEventLoop(t *testing.T) {
	for attempt := range uint32(2) {
		c := newColdStores(t)
		for _, s := range []*server{c.c, c.b, c.a} { // The leader comes last, or it would hand over.
			s.disk.Limit(diskSize, short)
			c.RunFor(4 * moment)
		}
		reads := 0
		c.a.disk.ReadTime, c.a.disk.OnRead = time.Hour, func(time.Duration) { reads++ }
		old := c.verdicts[coldVerdicts/2]
		c.send(applianceID, c.a, &pb.Request{Object: old.Object, Call: &pb.Request_Commit{Commit: &pb.Transaction{Id: old.ID[:], Attempt: attempt}}})
		c.RunFor(moment)
		must.Equal(t, reads > 0, true)
		must.Equal(t, c.send(applianceID, c.a, readRequest()).statement().Kind, proof.State)
	}
}
