package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestASalvageTakesTheKeptStoresOfAShardWhoseSuccessorNeverGotItsSeed(t *testing.T) {
	for name, then := range map[string]func(*cluster){
		"at once":         func(*cluster) {},
		"after a restart": func(c *cluster) { c.a.restart(); c.RunFor(patience) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, controlOnA)
			c.fill(1, 2)
			monday, again := c.newDesk(), c.newDesk()
			monday.backUp(false)
			c.fill(3, 5)
			c.recordCommits()
			each([]*server{c.b, c.c}, (*server).kill)
			monday.beginLossOf(1)
			then(c)
			plan := monday.planLossOf(2)
			must.Equal(t, plan.Replicas[0].Committed > plan.Part.Log.LastIndex, true)
			again.salvage(2)
			must.Do(again.acceptLossOf(2))
			c.holds(5)
		})
	}
}

// The successor has served, so what the first loss gave up must stay lost.
func TestASalvageTakesKeptStoresOnlyUpToTheLossThatWasReleased(t *testing.T) {
	for _, stored := range []bool{false, true} {
		c := newCluster(t, shardOnBAndC)
		c.fill(1, 2)
		monday, again := c.newDesk(), c.newDesk()
		monday.backUp(false)
		if !stored {
			c.b.stopCheckpoints()
		}
		c.fill(3, 5)
		if c.recordCommits(); stored {
			c.RunFor(time.Minute)
		}
		each([]*server{c.b, c.c}, (*server).kill)
		must.Do(monday.acceptLossOf(1))
		c.holds(2)
		c.a.kill()
		must.Do(c.a.store.RemoveAll("store/" + c.a.storesNamed("shard-2")))
		c.b.tableErr.Store(nil)
		each([]*server{c.a, c.b}, (*server).start)
		c.RunFor(patience)
		part := again.salvage(2).Parts[0]
		must.Equal(t, namesGap(part, "where its loss was accepted"), stored)
		must.Equal(t, part.Log.LastIndex == 0, stored)
		if !stored {
			must.Do(again.acceptLossOf(2))
			c.holds(2)
		}
	}
}

func TestACombinedBackupFillsAHoleFromAnEarlierOwnerOfTheRange(t *testing.T) {
	for name, handOver := range map[string]func(c *chronicle, monday *desk){
		"a split": func(c *chronicle, monday *desk) {
			monday.backUp(false)
			c.beginSplit()
		},
		"a loss from that backup": func(c *chronicle, monday *desk) {
			monday.backUp(false)
			each([]*server{c.b, c.c}, (*server).kill)
			must.Do(monday.acceptLoss())
		},
		"a loss from an earlier backup": func(c *chronicle, monday *desk) {
			sunday := c.newDesk()
			sunday.backUp(false)
			c.fill(1, 3)
			monday.backUp(false)
			each([]*server{c.b, c.c}, (*server).kill)
			must.Do(sunday.acceptLoss())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChronicle(t, controlOnA)
			monday, left := c.newDesk(), c.newDesk()
			handOver(c, monday)
			c.RunFor(time.Minute)
			first := c.change(nil).Shard(2).First
			inherited := slices.DeleteFunc(slices.Clone(c.all), func(v ledgerlock.Verdict) bool { return proof.Locate(v.Object) < first })
			c.put(1, 2, 3, 4, 5, 6, 7, 8, 9)
			c.RunFor(time.Minute)
			each(c.servers(), (*server).kill)
			c.a.rotShard(2, inRecord(inherited[3].Receipt))
			c.a.start()
			holed := left.backUp(true).Parts
			must.Equal(t, len(holed[len(holed)-1].Holes), 1)
			both, b := left.combined(monday)
			must.Equal(t, len(b.Parts[len(holed)-1].Holes), 0)
			f := c.writeFolders(both, b)
			for i, part := range b.Parts {
				each(f.nodes, func(s *server) {
					both.disk.CopyFileAs(backup.PartName(part.Shard.Id), s.disk, backup.SeedName(f.layout.Shards[i+1].Id))
				})
			}
			c.switchTo(f)
			c.lacksExactly(nil)
		})
	}
}
