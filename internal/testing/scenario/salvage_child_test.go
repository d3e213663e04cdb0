package scenario

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Only the child's logs have versions 3 and 4, and only its parent has what they follow.
func TestASalvageTakesTheLogsOfAChildWhoseStoresAreGone(t *testing.T) {
	for name, anchored := range map[string]bool{"accepted": true, "restored": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, inUpperHalf, shardOnBAndC)
			c.a.openErr.Store(new(errors.New("no room"))) // The parent then gains no replica there.
			c.sizes = replica.Sizes{Segment: 4 << 20, Checkpoint: 8 << 20, Keep: 2 << 10}
			each(c.nodes, (*server).restart)
			c.fill(1, 2)
			c.splitUnrecorded()
			c.fill(3, 4)
			each(c.nodes[1:], (*server).kill)
			each(c.nodes[1:], func(s *server) { s.move("store/"+s.storesNamed("shard-3"), "gone") })
			if !anchored {
				each(c.anchors, (*server).kill)
			}
			each(c.nodes, (*server).start)
			c.RunFor(time.Minute)
			d := c.newDesk()
			if !anchored {
				census := d.census(&pb.Backup{Parts: d.backUp(true).Parts[1:]})
				must.Equal(t, census.Receipts+census.LoggedCommits, 4)
				return
			}
			d.salvage(3)
			must.Do(d.acceptLossOf(3))
			c.holds(4)
			c.fill(5, 5)
		})
	}
}

// No store of the parent can send the split snapshot, so the child's logs are of no use.
func TestASalvageLeavesAStorelessChildsRangeToAParentWithADamagedHead(t *testing.T) {
	c := newSites(t, inUpperHalf, controlOnA)
	c.fill(1, 2)
	c.RunFor(30 * time.Second)
	each(c.nodes, (*server).restart)
	c.RunFor(patience)
	damaged := c.headRow(slices.IndexFunc(c.verdicts, func(v ledgerlock.Verdict) bool { return v.Receipt.Shard == 1 }))
	c.splitUnrecorded()
	c.fill(3, 4)
	each(c.servers(), (*server).kill)
	for _, s := range c.nodes {
		if name := s.storesNamed("shard-3"); name != "" {
			s.move("store/"+name, "gone")
		}
		s.rotInStore(damaged)
		s.start()
	}
	d := c.newDesk()
	b := d.backUp(true)
	f := c.writeFolders(d, b)
	for i, part := range b.Parts {
		from, seed := backup.PartName(part.Shard.Id), backup.SeedName(f.layout.Shards[i+1].Id)
		each(f.nodes, func(s *server) { d.disk.CopyFileAs(from, s.disk, seed) })
	}
	c.switchTo(f)
	c.readsSites(len(c.verdicts))
	c.holds(2)
}

// The last copy of a head is in the parent on node c, which is down while the split is ended, and for ten retentions.
func TestTheLossOfAnUnbornChildNamesAndKeepsWhatASilentParentHas(t *testing.T) {
	c := newCluster(t, inUpperHalf, controlOnA)
	pieces := c.sealedVersions(12, 14<<10)
	each(c.nodes, func(s *server) { s.rotInLog(pieces[11]) })
	c.splitUnrecorded()
	c.loseUnbornChild(13)
	c.c.kill()
	c.c.undoRot(pieces[11])
	c.RunFor(patience)
	d := c.newDesk()
	must.Equal(t, namesGap(d.salvage(3).Parts[0], "shard 1: c: "), true)
	must.Do(d.acceptLossOf(3))
	c.retainContents(time.Minute)
	c.RunFor(10 * time.Minute)
	must.Equal(t, c.unreadable(12), 12)
	c.c.start()
	c.RunFor(2 * time.Minute)
	must.Equal(t, c.unreadable(12), 11)
}
