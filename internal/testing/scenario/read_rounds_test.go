package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// entriesForReads returns how many entries the shard writes for 20 reads.
func (c *cluster) entriesForReads() uint64 {
	k := c.newClient()
	k.reads(object, 1, 0)
	before := c.a.replica().Last
	k.reads(object, 20, time.Millisecond)
	return c.a.replica().Last - before
}

func TestReadsOnAQuietClusterWriteNothing(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	must.Equal(t, c.entriesForReads(), 0)
	c.c.kill()
	c.anchors[0].kill()
	must.Equal(t, c.entriesForReads(), 0)
}

// The leader's clone has helped c to elect another leader. Node b has heard from neither, and still follows the original.
func TestSupersededLeaderAnswersNoRead(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.RunFor(moment)
	read := c.sendAfter(2*moment, c.b.identity, c.a, readRequest()) // It connects before the clone shares the address.
	c.RunFor(moment)
	release := c.holdPipes(func(p *machine.Pipe) bool { return p.From == read.process })
	clone := c.newServer(c.a.identity, c.a.main)
	clone.data = c.a.save()
	c.a.part(append([]*server{c.c}, c.anchors...)...)
	c.b.part(c.c, clone)
	clone.start()
	c.RunFor(patience)
	c.ends(c.newConfinedClient(applianceID, c.c).put("v2"), "v2")
	release()
	c.RunFor(patience)
	if read.reply != nil && read.statement().Kind != 0 {
		t.Fatalf("after version 2 was confirmed, a read showed version %d", read.statement().Head.Version)
	}
}

// The followers have answered a round, but the leader's anchors answer only after it was deposed.
// A read that joined that round would be answered from the past.
func TestReadDoesNotJoinARoundThatBeganBeforeItArrived(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.RunFor(moment)
	var heals []func()
	each(c.anchors, func(anchor *server) { heals = append(heals, c.Cut(anchor.Machine, c.a.Machine)) })
	earlier := c.send(c.b.identity, c.a, readRequest())
	read, heal := c.deposeUnawares()
	for _, healAnchor := range heals {
		healAnchor()
	}
	must.Equal(t, earlier.statement().Head.Version, 1)
	heal()
	c.isNotStale(read)
}

func TestCommitDoesNotWaitBehindReadsThatWaitForTheirRounds(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.holdPipes(func(p *machine.Pipe) bool { return p.To == c.a.process && p.From.Identity.Role == c.b.identity.Role })
	before := c.a.replica().Last
	for range 4 {
		c.send(c.b.identity, c.a, readRequest())
		c.RunFor(time.Millisecond)
	}
	c.send(c.b.identity, c.a, resolveRequest(c.newID()))
	c.RunFor(3 * time.Millisecond)
	must.Equal(t, c.a.replica().Last, before+1)
}

// An anchor confirms only between its syncs, which another shard's writes keep it busy with.
func TestReadsOnSlowDisksDeposeNoLeader(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Shards = append(m.Shards, &pb.ShardInfo{Id: 2, First: proof.Locate(object) + 1, Last: m.Shards[1].Last, Members: m.Shards[1].Members})
		m.Shards[1].Last = proof.Locate(object)
	})
	c.fill(1, 1)
	must.Equal(t, c.entriesForReads(), 0)
	other := "other"
	for proof.Locate(other) <= proof.Locate(object) {
		other += "s"
	}
	each(c.servers(), func(s *server) { s.disk.SyncTime, s.disk.Steady = 500*time.Millisecond, true })
	load := func() {
		request := resolveRequest(c.newID())
		request.Object = other
		c.send(applianceID, c.a, request)
		c.RunFor(200 * time.Millisecond)
	}
	for range 50 {
		load()
	}
	k, term := c.newClient(), c.a.replica().Term
	for range 10 {
		read := begin(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) })
		for !read.done {
			load()
		}
		must.Equal(t, must.Get(read.wait()).Version, 1)
	}
	must.Equal(t, c.a.replica().Term, term)
}
