package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// folders are the machines of one restore, which need not run.
type folders struct {
	layout         *pb.ClusterMap
	nodes, anchors []*server
}

// backedUp returns a cluster with one version, and the way to restore that, at the same addresses.
func backedUp(t *testing.T) (*cluster, func() folders) {
	c := newCluster(t)
	c.fill(1, 1)
	d := c.newDesk()
	b := d.backUp(false)
	return c, func() folders { return c.writeFolders(d, b) }
}

// writeFolders restores a backup whose access is taken for current.
func (c *cluster) writeFolders(d *desk, b *pb.Backup) folders {
	return c.writeFoldersWith(d, b, nil, func(access *rescue.Access) { access.Proven = true })
}

// writeFoldersWith restores a backup with an admin's copy of the access log, which may be nil.
func (c *cluster) writeFoldersWith(d *desk, b *pb.Backup, copied [][]byte, prove func(*rescue.Access)) (f folders) {
	var access *rescue.Access
	b = b.CloneVT()
	d.Do(adminID, patience, func(p *machine.Process) {
		own := must.Get(rescue.AccessLogOf(rescue.BackupIn(backup.InDir(p.Dir(d.disk))), b))
		access = must.Get(rescue.MergeAccess(b, own, copied, register.NewTable()))
	})
	prove(access)
	machines := b.Map.CloneVT()
	machines.Settings.Replicas = 3
	tag := c.Now().Milliseconds()
	anchors := []string{fmt.Sprint("anchor-1-", tag), fmt.Sprint("anchor-2-", tag), fmt.Sprint("anchor-3-", tag)}
	for i, name := range anchors {
		machines.Anchors[i], machines.Nodes[i].Name, machines.Nodes[i].Anchors = &pb.AnchorInfo{Name: name, Address: name}, fmt.Sprint("node-", i, "-", tag), anchors
	}
	f.layout = must.Get(rescue.Restored(b, machines, machine.Epoch.Add(c.Now())))
	log := access.Restore(f.layout, b.RootKey, adminID.Name, machine.Epoch.Add(c.Now()), false)
	for i, info := range f.layout.Nodes {
		anchor := c.newServer(pki.Identity{Role: pki.Anchor, Name: anchors[i]}, serveAnchor)
		anchor.register(f.layout)
		node := c.newServer(pki.Identity{Role: pki.Node, Name: info.Name}, c.nodeMain(f.layout, info))
		node.Name = info.Address
		for n, part := range b.Parts {
			d.disk.CopyFileAs(backup.PartName(part.Shard.Id), node.disk, backup.SeedName(f.layout.Shards[n+1].Id))
		}
		d.Do(adminID, patience, func(p *machine.Process) { must.Do(accesslog.Seed(p.Dir(node.disk), log)) })
		f.anchors, f.nodes = append(f.anchors, anchor), append(f.nodes, node)
	}
	c.RunFor(ledger.Spacing)
	return f
}

// switchTo stops the cluster, and starts those folders in its place.
func (c *cluster) switchTo(f folders) {
	each(c.servers(), (*server).kill)
	c.layout, c.nodes, c.anchors = f.layout, f.nodes, f.anchors
	c.a, c.b, c.c = f.nodes[0], f.nodes[1], f.nodes[2]
	each(c.servers(), (*server).start)
}

// decide commits some IDs, dated as far ahead as the cluster lets them be. It returns them, and a client with proof.
func (c *cluster) decide() (committed []ledgerlock.ID, k *client) {
	k = c.newClient()
	c.ends(k.put("first"), "v2")
	for _, lead := range []time.Duration{0, 500 * time.Millisecond, time.Minute, 9 * time.Minute} {
		id := proof.NewID(get(k, k.NewID).Time().Add(lead))
		if v, _ := k.put("first", ledgerlock.WithID(id)).wait(); v.Outcome == ledgerlock.Committed {
			committed = append(committed, id)
		}
	}
	must.Equal(c.t, len(committed) > 1, true)
	return committed, k
}

// hasLost checks that IDs get no second verdict, that a client with proof of them is told, and that the cluster serves.
func (c *cluster) hasLost(committed []ledgerlock.ID, k *client) {
	c.t.Helper()
	for _, id := range committed {
		for _, w := range []write{c.newClient().put("second", ledgerlock.WithID(id)), c.newClient().resolve(id)} {
			must.Equal(c.t, errors.Is(c.ends(w, "unknown").Cause, ledgerlock.ErrTooOld), true)
		}
	}
	_, err := k.head()
	must.Equal(c.t, errors.Is(err, ledgerlock.ErrLost), true)
	c.fill(2, 2)
}

func TestOneBackupIsRestoredTwice(t *testing.T) {
	c, restore := backedUp(t)
	c.switchTo(restore())
	committed, k := c.decide()
	c.switchTo(restore())
	c.hasLost(committed, k)
}

func TestEarlierFoldersStartAfterLaterOnesHaveServed(t *testing.T) {
	c, restore := backedUp(t)
	earlier := restore()
	c.switchTo(restore())
	committed, k := c.decide()
	c.switchTo(earlier)
	c.RunFor(2 * time.Minute) // so that none of them is too far ahead of the clock
	c.hasLost(committed, k)
}

// Its clock is behind the folders' date, and a client asks it to write from the first moment.
// The others never run for long enough to take the date.
func TestOneSlowClockKeepsNoOldDate(t *testing.T) {
	for slow := range 3 {
		c, restore := backedUp(t)
		earlier := restore()
		c.switchTo(restore())
		committed, k := c.decide()
		earlier.nodes[slow].Skew = -time.Hour
		c.switchTo(earlier)
		for i := range 200 {
			c.send(applianceID, c.nodes[slow], resolveRequest(c.newID()))
			if c.RunFor(50 * time.Millisecond); i%18 == 17 {
				c.nodes[(slow+1+i/18%2)%3].restart()
			}
		}
		c.nodes[slow].Skew = 0
		c.RunFor(2 * time.Minute)
		c.hasLost(committed, k)
	}
}

// Clients ask from the first moment. The one with proof must hear of a loss, and not halt the shard.
func TestEveryRequestWaitsForTheNewDate(t *testing.T) {
	c, restore := backedUp(t)
	earlier := restore()
	c.switchTo(restore())
	committed, k := c.decide()
	each(c.servers(), (*server).kill)
	c.RunFor(2 * time.Minute) // so that no ID is too far ahead of the clock
	c.switchTo(earlier)
	head := begin(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) })
	var resolves []*exchange
	for range 500 {
		resolves = append(resolves, c.send(applianceID, c.a, resolveRequest(committed[0])))
		c.RunFor(10 * time.Millisecond)
	}
	for _, e := range resolves {
		must.Equal(t, e.statement().Kind, 0)
	}
	_, err := head.wait()
	must.Equal(t, errors.Is(err, ledgerlock.ErrLost), true)
}

func TestACopyOfUnstartedFoldersIsAnotherRestore(t *testing.T) {
	c, restore := backedUp(t)
	f, copies := restore(), map[*server]data{}
	each(slices.Concat(f.anchors, f.nodes), func(s *server) { copies[s] = s.save() })
	c.switchTo(f)
	committed, k := c.decide()
	for range 40 { // so that the backup's store has them
		_, _ = k.put("original").wait()
	}
	d := c.newDesk()
	d.backUp(false)
	each(c.servers(), func(s *server) { s.restore(copies[s]) })
	c.hasLost(committed, k)

	// The original's backup is no seed for the copy, whose own is.
	c.fill(3, 30)
	own := c.newDesk()
	own.backUp(false)
	c.a.restore(d.seeded(2, 2))
	c.leadsWith(c.a, 30)
	c.a.kill()
	c.b.restore(own.seeded(2, 2))
	must.Equal(t, c.b.joins(), true)
	c.holds(30)
}

// A restart must not make the IDs in flight too old, even if no client has written yet.
func TestARestoredClusterTakesItsDateOnce(t *testing.T) {
	c, restore := backedUp(t)
	c.switchTo(restore())
	c.holds(1)
	k := c.newClient()
	epoch := c.send(applianceID, c.a, readRequest()).statement().Epoch
	id := get(k, k.NewID)
	each(c.servers(), (*server).kill)
	c.RunFor(time.Minute)
	each(c.servers(), (*server).start)
	c.RunFor(patience)
	must.Equal(t, c.ends(k.put("v2", ledgerlock.WithID(id)), "v2").Receipt.Epoch, epoch)
}

// The admin's word that it was off is false. That can't be made safe for every client, but one that has been to the later cluster gets no verdict.
func TestAReplacedClusterThatComesBackIsFoundOut(t *testing.T) {
	c, restore := backedUp(t)
	replaced := folders{c.layout, c.nodes, c.anchors}
	c.switchTo(restore())
	committed, proven := c.decide()
	keyed := c.newClientOn(adminID, c.NewDisk("state"))
	get(keyed, func(ctx context.Context) (ledgerlock.Head, error) { return keyed.Head(ctx, "other") })

	c.switchTo(replaced)
	c.ends(begin(keyed, func(ctx context.Context) (ledgerlock.Verdict, error) { return keyed.Resolve(ctx, "other", c.newID()) }), "unknown")
	c.ends(begin(keyed, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return keyed.Put(ctx, "other", nil, ledgerlock.WithID(c.newID()))
	}), "unknown")
	_, err := proven.head()
	must.Equal(t, errors.Is(err, ledgerlock.ErrRolledBack), true)
	must.Equal(t, errors.Is(c.ends(c.newClient().resolve(proof.NewID(committed[0].Time().Add(-10*time.Minute))), "unknown").Cause, ledgerlock.ErrRolledBack), true)
}

// Whatever generation the first has reached, its clients must not take the second's for the one that they hold.
func TestAClientTakesTheKeysOfASecondRestore(t *testing.T) {
	for rotations := range 12 {
		c, restore := backedUp(t)
		c.switchTo(restore())
		c.holds(1)
		for range rotations {
			c.rotate(false)
		}
		k := c.newClientOn(adminID, c.NewDisk("state"))
		get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, "other") })
		c.switchTo(restore())
		c.holds(1)
		c.ends(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, "other", nil) }), "v1")
	}
}

func TestARestoredClusterSurvivesACrashAtAnyStep(t *testing.T) {
	for step := range 16 {
		c := newCluster(t)
		k, d := c.connected(), c.newDesk()
		c.fill(2, 20)
		b := d.backUp(false)
		lost := c.ends(k.put("lost"), "v21")
		c.switchTo(c.writeFolders(d, b))
		c.RunFor(time.Duration(step*step*step) * time.Millisecond)
		if step%2 == 0 {
			each(c.servers(), (*server).losePower)
			c.giveWord()
		} else {
			c.nodes[step%3].restore(c.empty())
		}

		c.holds(20)
		_, err := k.head()
		must.Equal(t, errors.Is(err, ledgerlock.ErrLost), true)
		other := c.newClient()
		must.Equal(t, errors.Is(c.ends(other.put("lost", ledgerlock.WithID(lost.ID)), "unknown").Cause, ledgerlock.ErrTooOld), true)
		next := c.ends(other.put("v21"), "v21").Receipt
		must.Equal(t, next.Epoch > 0 && next.KeyGeneration > lost.Receipt.KeyGeneration+1, true)
	}
}

// A restore leaves out the versions after the third, whether the backup has them in its store or in its log.
func TestASeedThatIsCutServesOnlyWhatCameBefore(t *testing.T) {
	for _, stored := range []int{1, 3, 5, 7} {
		c := newCluster(t)
		var verdicts []ledgerlock.Verdict
		witness := c.newClient()
		for version := 1; version <= 7; version++ {
			verdicts = append(verdicts, c.ends(witness.put(fmt.Sprint("v", version)), fmt.Sprint("v", version)))
			if version == stored {
				c.RunFor(time.Minute)
			}
		}
		each(c.servers(), (*server).kill) // A shard that serves would first store all that it has.
		each(c.nodes, (*server).start)
		d := c.newDesk()
		b := d.backUp(true)
		part, kept := b.Parts[0], verdicts[2]
		for i, v := range verdicts {
			must.Equal(t, [2]bool{v.Receipt.Index <= part.Log.StoreIndex, v.Receipt.Index <= part.Log.LastIndex}, [2]bool{i < stored, true})
		}
		d.Do(adminID, patience, func(p *machine.Process) {
			history := rescue.History{{Heir: 9, Last: math.MaxUint64, Shard: kept.Receipt.Shard, Index: kept.Receipt.Index}}
			must.Get(rescue.SeedEdit{Part: part, Census: new(rescue.Census), Known: history}.Rewrite(backup.InDir(p.Dir(d.disk))))
		})
		c.switchTo(c.writeFolders(d, b))
		k := c.newClient()
		must.Equal(t, c.ends(k.resolve(kept.ID), "v3").Receipt.Head(), kept.Receipt.Head())
		for _, lost := range verdicts[3:] {
			must.Equal(t, errors.Is(c.ends(k.resolve(lost.ID), "unknown").Cause, ledgerlock.ErrTooOld), true)
		}
		_, err := witness.head()
		must.Equal(t, errors.Is(err, ledgerlock.ErrLost), true)
		c.fill(4, 5)
		again := c.newDesk()
		later := again.backUp(false)
		again.Do(adminID, patience, func(p *machine.Process) { must.Get(rescue.Verify(backup.InDir(p.Dir(again.disk)), later.Parts[0])) })
	}
}
