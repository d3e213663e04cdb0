package scenario

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// newSplitSites returns sites that shard 1 shares with its child, shard 2.
func newSplitSites(t *testing.T) *sites {
	c := newSites(t)
	c.beginSplit()
	c.RunFor(time.Minute)
	c.putAll()
	c.RunFor(30 * time.Second)
	return c
}

// in lists the sites of a shard.
func (c *sites) in(shard uint32) (found []int) {
	for i, v := range c.verdicts {
		if v.Receipt.Shard == shard {
			found = append(found, i)
		}
	}
	return found
}

// rotShard damages a row in a stopped node's store of a shard.
func (s *server) rotShard(shard uint32, piece []byte) {
	s.tableErr.Store(nil)
	s.flipIn("store/"+s.storesNamed(fmt.Sprint("shard-", shard)), piece, 0b11)
}

// losesNothing starts the nodes. With their anchors they have to serve every head again, and without them a salvage has to take every commit.
func (c *sites) losesNothing(anchored bool) {
	c.t.Helper()
	if !anchored {
		each(c.anchors, (*server).kill)
	}
	each(c.nodes, (*server).start)
	if anchored {
		c.RunFor(3 * time.Minute)
		k := c.newClient()
		for i, v := range c.verdicts {
			must.Equal(c.t, get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, site(i)) }), v.Receipt.Head())
		}
		return
	}
	d, missing := c.newDesk(), 0
	for _, v := range c.verdicts {
		missing += int(v.Receipt.Version)
	}
	for part := range slices.Chunk(d.backUp(true).Parts, 1) {
		census := d.census(&pb.Backup{Parts: part})
		missing -= census.Receipts + census.LoggedCommits
	}
	must.Equal(c.t, missing, 0)
}

func TestAChildsStoreWithDamagedValuesLendsItsHeads(t *testing.T) {
	for _, anchored := range []bool{true, false} {
		c := newSplitSites(t)
		each(c.nodes, (*server).kill)
		c.a.rotShard(2, c.headRow(c.in(2)[5]))
		each(c.nodes[1:], func(s *server) { s.rotShard(2, []byte("members")) })
		c.losesNothing(anchored)
	}
}

// Only the logs of b and c have the last commits, and those two have no store of the child to offer.
func TestASalvageReadsTheLogsOfAChildsReplicasThatHaveLostTheirStores(t *testing.T) {
	c := newSplitSites(t)
	c.a.kill()
	each(c.nodes, (*server).stopCheckpoints)
	c.putAll()
	each(c.nodes[1:], (*server).kill)
	each(c.nodes[1:], func(s *server) { s.move("store/"+s.storesNamed("shard-2"), "gone") })
	c.losesNothing(false)
}

// No store can be cut but a's, which has a damaged record.
func TestASalvageTakesTheRecordsOfStoresWithDamagedValues(t *testing.T) {
	c := newSplitSites(t)
	each(c.nodes, (*server).kill)
	c.a.rotShard(1, c.verdicts[c.in(1)[5]].Receipt.Binding[:])
	each(c.nodes[1:], func(s *server) { s.rotShard(1, []byte("heir/")) })
	c.losesNothing(false)
}

// Only b's log has the last commits, and only a has a store of the child.
func TestAChildsReplicaJoinsAPeersStoreToItsOwnLog(t *testing.T) {
	c := newSplitSites(t)
	c.a.kill()
	c.putAll()
	each(c.nodes[1:], (*server).kill)
	c.b.move("store/"+c.b.storesNamed("shard-2"), "gone")
	c.c.restore(c.empty())
	c.c.kill()
	c.losesNothing(true)
}
