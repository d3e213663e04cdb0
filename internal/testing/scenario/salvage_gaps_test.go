package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// names fails unless a part says that it could not read some copy.
func (c *cluster) names(part *pb.Part, unread string) {
	c.t.Helper()
	if !slices.ContainsFunc(part.Unread, func(line string) bool { return strings.HasPrefix(line, unread) }) {
		c.t.Errorf("the salvage names %q as not read, and not %q", part.Unread, unread)
	}
}

func TestASalvageNamesTheEntriesThatOneDiskCannotVouchFor(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 3)
	each(c.servers(), (*server).kill)
	c.a.start()
	part := c.newDesk().backUp(true).Parts[0]
	must.Equal(t, part.Reached, part.Log.LastIndex+1)
}

func TestASalvageNamesANodeThatDoesNotAnswer(t *testing.T) {
	c := withoutAnchors(t)
	c.b.kill()
	c.names(c.newDesk().backUp(true).Parts[0], "b: unreachable")
}

func TestASalvageNamesAStoreThatIsAsideAndNeverOpens(t *testing.T) {
	c := withoutAnchors(t)
	c.a.kill()
	c.a.move("store/shard-1", "store/shard-1.damaged")
	c.a.start()
	must.Equal(t, len(c.newDesk().backUp(true).Parts[0].Unread), 0)
	c.a.onOpen = func() { host.Sleep(c.a.process.Context(), c.a.process, time.Hour) }
	c.names(c.newDesk().backUp(true).Parts[0], "a's store that is aside")
}

// withLogsOnly returns a stopped cluster whose twelve versions are in no store yet.
func withLogsOnly(t *testing.T) (*cluster, [][]byte) {
	c := newCluster(t)
	c.sizes.Segment, c.sizes.Checkpoint, c.sizes.Keep = 4<<20, 4<<20, 2<<20
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.a)
	pieces := c.commitSealed(12, 1500)
	each(c.servers(), (*server).kill)
	return c, pieces
}

func TestASalvagePiecesDamagedLogsTogether(t *testing.T) {
	c, pieces := withLogsOnly(t)
	for i, s := range c.nodes {
		s.rotInLog(pieces[2+3*i])
		s.start()
	}
	d := c.newDesk()
	c.switchTo(c.writeFolders(d, d.backUp(true)))
	must.Equal(t, c.unreadable(12), 0)
}

func TestASalvageNamesWhatFollowsAnEntryThatIsDamagedEverywhere(t *testing.T) {
	c, pieces := withLogsOnly(t)
	for _, s := range c.nodes {
		s.rotInLog(pieces[5])
		s.start()
	}
	d := c.newDesk()
	b := d.backUp(true)
	census := d.census(b)
	must.Equal(t, census.Receipts+census.LoggedCommits, 5)
	must.Equal(t, b.Parts[0].Reached >= b.Parts[0].Log.LastIndex+7, true)
}

func TestASalvageMergesStoresWhoseRecordsAreDamaged(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		c := newCluster(t)
		k := c.newClient()
		var bindings [][]byte // Only a record holds its binding.
		for version := 1; version <= 40; version++ {
			binding := c.ends(k.put(strings.Repeat("x", 1500)), fmt.Sprint("v", version)).Receipt.Binding
			bindings = append(bindings, binding[:])
		}
		c.RunFor(30 * time.Second)
		each(c.servers(), (*server).kill)
		for i, s := range c.nodes {
			s.rotInStore(bindings[5+12*i])
		}
		if wiped { // Its node has no store then, but offers its log.
			c.c.move("store/shard-1", "gone")
		}
		each(c.nodes, (*server).start)
		d := c.newDesk()
		c.switchTo(c.writeFolders(d, d.backUp(true)))
		must.Equal(t, c.unreadable(40), 0)
	}
}

// inUpperHalf makes a split of shard 1 give the object to the child, since another shard has all the hashes above it.
func inUpperHalf(m *pb.ClusterMap) {
	m.Shards = append(m.Shards, &pb.ShardInfo{Id: 2, First: proof.Locate(object) + 1, Last: m.Shards[1].Last, Members: m.Shards[1].Members})
	m.Shards[1].Last = proof.Locate(object)
}

func (d *desk) acceptLossOf(shard uint32) error {
	return d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		plan, err := admin.Assess(ctx, shard, rescue.BackupIn(backup.InDir(p.Dir(d.disk))))
		if err == nil {
			_, err = admin.Accept(ctx, plan)
		}
		return err
	})
}

func (d *desk) salvage(shard uint32) (b *pb.Backup) {
	must.Do(d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) (err error) {
		b, err = admin.Backup(ctx, backup.InDir(p.Dir(d.disk)), rescue.Scope{Shard: shard, Salvage: true})
		return err
	}))
	return b
}

// The control group stops as soon as the split has begun, so the map never learns that the child serves.
func TestASalvageTakesAChildThatTheMapCallsUnborn(t *testing.T) {
	c := newCluster(t, inUpperHalf, controlOnA).overTLS()
	c.fill(1, 1)
	c.beginSplit()
	c.RunUntil(patience, func() bool { _, err := c.b.store.Stat("store/shard-3-v2"); return err == nil })
	c.a.kill()
	c.RunFor(patience)
	must.Equal(t, c.ends(c.newClient().put("v2"), "v2").Receipt.Shard, 3)
	each(c.anchors, (*server).kill)
	each(c.nodes, (*server).restart)
	d := c.newDesk()
	b := d.backUp(true)
	must.Equal(t, b.Map.Shard(3).Unborn && len(b.Parts) == 3 && rescue.CheckWhole(b) == nil, true)
	census := d.census(&pb.Backup{Parts: b.Parts[1:]})
	must.Equal(t, census.Receipts+census.LoggedCommits, 2)
}

// shardOnBAndC leaves node a to the control group.
func shardOnBAndC(m *pb.ClusterMap) {
	controlOnA(m)
	m.Shards[1].Members = slices.DeleteFunc(slices.Clone(m.Shards[1].Members), func(member *pb.Member) bool { return member.Node == 1 })
}

func TestAChildGoesOnFromItsParentsStores(t *testing.T) {
	const parent, child = 1, 3
	for _, salvaged := range []uint32{child, parent} {
		c := newCluster(t, inUpperHalf, shardOnBAndC)
		c.fill(1, 3)
		c.a.openErr.Store(new(errors.New("no room"))) // so that the parent gains no replica there
		restore := saveAll([]*server{c.b, c.c})
		c.beginSplit()
		must.Equal(t, c.eventually(func() bool { return !c.change(new(pb.MapChange)).Shard(child).Unborn }), true)
		c.fill(4, 4)
		restore()
		c.RunFor(patience)
		d := c.newDesk()
		d.salvage(salvaged)
		must.Do(d.acceptLossOf(child))
		c.holds(3)
	}
}

// The parent's stores are from before the split, and its logs from after. Every store of the child is gone.
func TestAChildGoesOnFromAParentWhoseLogAloneHasEndedTheSplit(t *testing.T) {
	c := newCluster(t, inUpperHalf)
	c.fill(1, 3)
	c.RunFor(time.Minute)
	each(c.nodes, (*server).kill)
	each(c.nodes, func(s *server) { must.Get(vfs.Clone(s.store, s.store, "store/shard-1", "before")) })
	each(c.nodes, (*server).start)
	c.holds(3)
	c.beginSplit()
	must.Equal(t, c.eventually(func() bool { return !c.change(nil).Shard(3).Unborn }), true)
	c.RunFor(3 * time.Second)
	each(c.servers(), (*server).kill)
	for _, s := range c.nodes {
		s.move("store/shard-1", "after")
		s.move("before", "store/shard-1")
		s.move("store/"+s.storesNamed("shard-3"), "gone")
		s.start()
	}
	d := c.newDesk()
	child := d.backUp(true).Parts[1:]
	must.Equal(t, child[0].Source.GetId(), 1)
	must.Equal(t, d.census(&pb.Backup{Parts: child}).Receipts, 3)
}

func TestAChildDoesNotGoOnFromAParentThatHasLetItsRowsGo(t *testing.T) {
	c := newCluster(t, inUpperHalf, shardOnBAndC)
	c.fill(1, 3)
	c.beginSplit()
	c.RunFor(patience)
	d := c.newDesk()
	d.salvage(1)
	each([]*server{c.b, c.c}, (*server).kill)
	must.Equal(t, fmt.Sprint(d.acceptLossOf(3)), "no part of the backup covers the range of shard 3")
}

// Shard 2 is on node c alone.
func TestASalvageGoesOnWithoutAShardAndAnotherBackupFillsTheGap(t *testing.T) {
	c := newCluster(t, inUpperHalf, func(m *pb.ClusterMap) { m.Shards[2].Members = m.Shards[2].Members[2:] })
	c.fill(1, 1)
	monday, left, both := c.newDesk(), c.newDesk(), c.newDesk()
	earlier := monday.backUp(false)
	c.fill(2, 3)
	c.c.kill()
	salvage := left.backUp(true)
	must.Equal(t, salvage.Parts[1].Log.LastIndex, 0)
	c.names(salvage.Parts[1], "no replica of it offers a log (c: unreachable")

	both.Do(adminID, patience, func(p *machine.Process) {
		must.Do(rescue.Combine(backup.InDir(p.Dir(both.disk)), backup.InDir(p.Dir(left.disk)), backup.InDir(p.Dir(monday.disk))))
		for i, part := range must.Get(rescue.Load(backup.InDir(p.Dir(both.disk)))).Parts {
			must.Get(rescue.Verify(backup.InDir(p.Dir(both.disk)), part))
			must.Equal(t, part.Log.LastIndex, []*pb.Backup{salvage, earlier}[i].Parts[i].Log.LastIndex)
		}
	})
}

func TestABackupThatWaitsHoldsItsDirectory(t *testing.T) {
	c := withoutAnchors(t)
	d := c.newDesk()
	backUp := func(ctx context.Context, p *machine.Process, admin *rescue.Admin, salvage bool) error {
		_, err := admin.Backup(ctx, backup.InDir(p.Dir(d.disk)), rescue.Scope{Salvage: salvage})
		return err
	}
	d.Start(adminID, func(p *machine.Process) {
		_ = backUp(p.Context(), p, rescue.New(rescue.Config{Runtime: p, Network: p, CA: c.issuer.CA, Addresses: []string{"a"}, Progress: func(string) {}}), false)
	})
	c.RunFor(moment)
	err := d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		return backUp(ctx, p, admin, true)
	})
	must.Equal(t, strings.HasPrefix(fmt.Sprint(err), "another command is writing a backup"), true)
}

func TestABackupThatGivesUpRemovesOnlyItsOwnFiles(t *testing.T) {
	c := withoutAnchors(t)
	d := c.newDesk()
	err := d.run(func(ctx context.Context, p *machine.Process, admin *rescue.Admin) error {
		p.Go(func() {
			p.NewSignal().Wait(ctx, time.Second)
			must.Do(must.Get(p.Dir(d.disk).Create("manifest")).Close())
		})
		_, err := admin.Backup(ctx, backup.InDir(p.Dir(d.disk)), rescue.Scope{})
		return err
	})
	must.Equal(t, err != nil && slices.Contains(d.disk.Names(), "manifest"), true)
}

func TestABackupOfAnEpochThatWasGivenUpIsRefused(t *testing.T) {
	c := newCluster(t, shardOnBAndC)
	monday, tuesday := c.newDesk(), c.newDesk()
	c.fill(1, 1)
	monday.backUp(false)
	id := c.newID()
	c.ends(c.newClient().put("lost", ledgerlock.WithID(id)), "v2")
	tuesday.backUp(false)
	each([]*server{c.b, c.c}, func(s *server) { s.restore(c.empty()) })
	c.RunFor(patience)
	must.Do(monday.acceptLossOf(1))
	c.fill(2, 2)
	each([]*server{c.b, c.c}, (*server).kill)
	must.Equal(t, strings.Contains(fmt.Sprint(tuesday.acceptLossOf(2)), "in an epoch that was given up"), true)
	must.Do(monday.acceptLossOf(2))
	must.Equal(t, errors.Is(c.ends(c.newClient().resolve(id), "unknown").Cause, ledgerlock.ErrTooOld), true)
}

func TestARestoredClusterGoesOnFromItsOwnBackupOrTheOneItCameFrom(t *testing.T) {
	for _, own := range []bool{true, false} {
		c := newCluster(t)
		c.fill(1, 3)
		d := c.newDesk()
		c.switchTo(c.writeFolders(d, d.backUp(false)))
		c.holds(3)
		if own {
			d = c.newDesk()
			d.backUp(false)
		}
		c.b.restart() // The cluster takes a new date.
		c.RunFor(patience)
		c.fill(4, 4)
		restoreAll, k := c.saveForFalseWord(), c.newClient()
		c.ends(k.put("lost"), "v5")
		restoreAll()
		_, err := k.head()
		must.Equal(t, errors.Is(err, ledgerlock.ErrRolledBack), true)
		must.Do(d.acceptLossOf(2))
		c.holds(3)
	}
}

func TestABackupTakenOnAFastClockIsRestored(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 3)
	d := c.newDesk()
	d.Skew = 24 * time.Hour
	b := d.backUp(false)
	must.Equal(t, b.TakenMs <= machine.Epoch.Add(c.Now()).UnixMilli(), true)
	c.switchTo(c.writeFolders(d, b))
	c.holds(3)
}

func TestAPlainBackupGetsPastContentsThatNoReplicaCanRead(t *testing.T) {
	c := newCluster(t)
	pieces := c.sealedVersions(12, 14<<10)
	each(c.nodes, func(s *server) { s.rotInLog(pieces[3]) })
	d := c.newDesk()
	b := d.backUp(false)
	census := d.census(b)
	must.Equal(t, b.Parts[0].Current && census.Receipts == 12 && census.Lost == 1, true)
}
