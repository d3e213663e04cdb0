package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// fillUp leaves some nodes less room than the shard takes.
func (c *cluster) fillUp(on ...*server) { c.leave(diskSize/4+diskSize/64, on...) }

// keepDamagedStores checks that some nodes are in the group with their damaged stores, and replace those once there is room.
func (c *cluster) keepDamagedStores(on ...*server) {
	c.t.Helper()
	for _, s := range on {
		if status := s.replica(); !status.GetJoined() || status.Store.Damage == "" || s.storesNamed("shard-1") != "shard-1" {
			c.t.Fatalf("%s has %s: %v", s.Name, s.storesNamed("shard-1"), status)
		}
	}
	each(on, func(s *server) { s.disk.Limit(4*diskSize, 3*diskSize) })
	c.RunFor(2 * time.Minute)
	each(c.nodes, func(s *server) { must.Equal(c.t, s.replica().Joined && s.replica().Store.Damage == "", true) })
}

func TestReplicasWithoutRoomForASecondStoreGetPastDamagedRecords(t *testing.T) {
	c := newCluster(t)
	verdicts := c.damagedRecords()
	c.fillUp(c.a, c.b)
	k := c.newClient()
	for range 3 {
		c.ends(k.resolve(verdicts[3].ID), "v4")
		c.ends(k.resolve(verdicts[13].ID), "v14")
	}
	c.ends(k.put("next"), "v25")
	c.RunFor(time.Second)
	c.keepDamagedStores(c.a, c.b)
	c.ends(k.put("last"), "v26")
}

// Both are stuck at an entry that the sound replica has yet to get, so it needs their votes before it can help.
func TestStuckReplicasStayLongEnoughForASoundOneToCatchUp(t *testing.T) {
	c := newCluster(t)
	verdicts := c.damagedRecords()
	c.b.kill()
	c.b.rotInStore(verdicts[3].Receipt.Binding[:])
	c.b.start()
	c.fillUp(c.a, c.b)
	c.c.kill()
	c.awaitLeader(c.a, c.b)
	c.ends(c.newClient().resolve(verdicts[3].ID), "unknown")
	c.c.start()
	c.RunFor(time.Minute)
	c.ends(c.newClient().resolve(verdicts[3].ID), "v4")
	c.RunFor(time.Second)
	c.keepDamagedStores(c.a, c.b)
}

// Neither has led since it rejoined, so neither has heard that the other's store is damaged.
func TestTwoReplicasWithDamagedStoresDoNotTradeTheLead(t *testing.T) {
	c := newCluster(t)
	verdicts := c.damagedRecords()
	c.fillUp(c.a, c.b)
	k := c.newClient()
	for range 24 { // It depends on how their ticks lie to each other, which changes as they rejoin.
		c.ends(k.resolve(verdicts[3].ID), "v4")
		c.ends(k.resolve(verdicts[13].ID), "v14")
		c.RunFor(time.Second)
		c.awaitLeader(c.c)
		term := c.a.replica().Term
		heal := c.c.part(c.a, c.b)
		c.RunFor(2 * time.Second)
		must.Equal(t, c.a.replica().Term-term < 8, true)
		heal()
		c.awaitLeader(c.c)
	}
}

func TestASweepThatMeetsDamageGivesUpNoStoreThatCannotBeReplaced(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	var first []ledgerlock.Verdict
	for i := range 24 { // No retention makes these smaller.
		first = append(first, get(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, site(i), make([]byte, 200<<10))
		}))
	}
	c.RunFor(30 * time.Second)
	for i, s := range []*server{c.a, c.b} {
		s.kill()
		s.rotInStore(first[i].Receipt.Binding[:])
		s.start()
	}
	c.fillUp(c.a, c.b)
	c.retainContents(time.Second)
	c.RunFor(time.Minute)
	c.ends(c.newClient().put("next"), "v1")
	c.keepDamagedStores(c.a, c.b)
}

// rotIndex damages every table of shard 1 that finds records by their IDs. No peer can lend those, since each store has its own seed.
func (s *server) rotIndex() {
	for _, name := range s.tables("store/shard-1") {
		path := "store/shard-1/" + name
		data := must.Get(io.ReadAll(must.Get(s.store.Open(path))))
		table := must.Get(sstable.NewMemReader(data, sstable.ReaderOptions{}))
		rows := must.Get(table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles))
		if first := rows.First(); first != nil && first.K.UserKey[0] == 'i' {
			must.Get(must.Get(s.store.OpenReadWrite(path, vfs.WriteCategoryUnspecified)).WriteAt([]byte{^data[8], ^data[9]}, 8))
		}
		must.Do(errors.Join(rows.Close(), table.Close()))
	}
}

// Both are blocked at an entry that the sound replica has yet to get, and that has no row which would help them.
func TestReplicasWithDamagedIndexesStayLongEnoughForASoundOneToCatchUp(t *testing.T) {
	c := newCluster(t)
	var verdicts []ledgerlock.Verdict
	k := c.newClient()
	for version := range 24 {
		verdicts = append(verdicts, c.ends(k.put(strings.Repeat("x", 200<<10)), fmt.Sprint("v", version+1)))
	}
	c.RunFor(30 * time.Second)
	for _, s := range []*server{c.a, c.b} {
		s.kill()
		s.rotIndex()
		s.start()
	}
	c.fillUp(c.a, c.b)
	c.c.kill()
	c.awaitLeader(c.a, c.b)
	c.ends(c.newClient().resolve(verdicts[3].ID), "unknown")
	c.c.start()
	c.RunFor(time.Minute)
	c.ends(c.newClient().resolve(verdicts[3].ID), "v4")
}
