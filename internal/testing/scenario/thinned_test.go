package scenario

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// attemptOn returns an attempt that follows a version, in an object's first session.
func (c *cluster) attemptOn(object string, version uint64, attempt uint32) *pb.Request {
	prepared := c.send(applianceID, c.a, &pb.Request{Object: object, Call: &pb.Request_Prepare{Prepare: new(pb.Prepare)}}).wait()
	keys, id := must.Get(seal.KeysOf(prepared.Keys)), c.newID()
	t := &pb.Transaction{Id: id[:], Attempt: attempt, Expected: &pb.Head{Version: version}, Replaces: new(pb.Writer), Writer: &pb.Writer{Number: 1, Nonce: 1}}
	keys.Seal(t, object, nil, new(seal.Scratch))
	return &pb.Request{Object: object, Call: &pb.Request_Commit{Commit: t}}
}

// stopWithThinnedStore stops the nodes once only a's store has dropped a refusal, without which the log would commit a closed ID.
// That store loses its values after any edits, and the others the refusal. It returns the receipt of the object's head.
func (c *sites) stopWithThinnedStore(edits ...func(*server, proof.Statement)) proof.Statement {
	name := object
	for proof.Locate(name) >= 1<<63 { // It stays in shard 1.
		name += "x"
	}
	ask := func(request *pb.Request) proof.Statement { return c.send(applianceID, c.a, request).statement() }
	early := c.attemptOn(name, 1, 1)
	refusal := ask(early)
	must.Equal(c.t, refusal.Kind, proof.Refusal)
	c.RunFor(30 * time.Second)
	each(c.nodes[1:], (*server).stopCheckpoints)
	receipt := ask(c.attemptOn(name, 0, 1))
	must.Equal(c.t, ask(early), refusal)
	for _, id := range []proof.ID{refusal.ID, c.newID()} { // The second checkpoint makes the drop durable.
		resolve := resolveRequest(id)
		resolve.Object = name
		must.Equal(c.t, ask(resolve).Kind, proof.Closure)
		c.RunFor(30 * time.Second)
	}
	each(c.nodes, (*server).kill)
	for _, edit := range edits {
		edit(c.a, refusal)
	}
	c.a.rotShard(1, []byte("shard"))
	each(c.nodes[1:], func(s *server) { s.rotShard(1, refusal.Binding[:]) })
	return receipt
}

// A parent sends only the rows of its own range.
func wholeAndSplit(t *testing.T, test func(*testing.T, *sites)) {
	t.Run("whole", func(t *testing.T) { test(t, newSites(t)) })
	t.Run("split", func(t *testing.T) { test(t, newSplitSites(t)) })
}

func (c *sites) headOf(name string) (ledgerlock.Head, error) {
	k := c.newClient()
	return begin(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, name) }).wait()
}

// undateDrops rewrites a stopped node's records as the previous release leaves them, with no sign of when one was dropped.
func (s *server) undateDrops() {
	db := must.Get(pebble.Open("store/shard-1", &pebble.Options{FS: s.store, DisableWAL: true, DisableAutomaticCompactions: true, DisableTableStats: true}))
	rows := must.Get(db.NewIter(&pebble.IterOptions{LowerBound: []byte("r"), UpperBound: []byte("s")}))
	for rows.First(); rows.Valid(); rows.Next() {
		var row []byte
		for in := wal.NewCursor(rows.Value()); in.More(); {
			link, body := in.Number(), in.Sized()
			if len(body) == 0 {
				link = 0
			}
			row = wal.AppendSized(binary.AppendUvarint(row, link), body)
		}
		must.Do(db.Set(rows.Key(), row, pebble.NoSync))
	}
	must.Do(errors.Join(rows.Close(), db.Flush(), db.Close()))
}

// salvagesNoClosedID starts the nodes without their anchors. A salvage has to end at an object's first version, and admit a gap.
func (c *sites) salvagesNoClosedID(name string) {
	each(c.anchors, (*server).kill)
	each(c.nodes, (*server).start)
	d := c.newDesk()
	b := d.backUp(true)
	d.endsAtFirstVersion(name)
	must.Equal(c.t, b.Parts[0].NeedsNewEpoch(), true)
}

func (d *desk) endsAtFirstVersion(name string) {
	must.Get(d.extract(name, 1))
	if _, err := d.extract(name, 2); err == nil {
		d.cluster.t.Error("the backup's log commits the closed ID")
	}
}

func TestASalvageBorrowsNoRecordsThatALaterStoreHasThinned(t *testing.T) {
	wholeAndSplit(t, func(_ *testing.T, c *sites) { c.salvagesNoClosedID(c.stopWithThinnedStore().Object) })
}

func TestASalvageBorrowsNoRecordsThatThePreviousReleaseHasThinned(t *testing.T) {
	c := newSites(t, beingUpgraded)
	c.salvagesNoClosedID(c.stopWithThinnedStore(func(s *server, _ proof.Statement) { s.undateDrops() }).Object)
}

func TestARebuildBorrowsNoRecordsThatALaterStoreHasThinned(t *testing.T) {
	wholeAndSplit(t, func(t *testing.T, c *sites) {
		receipt := c.stopWithThinnedStore()
		each(c.nodes, (*server).start)
		c.RunFor(30 * time.Second)
		if head, err := c.headOf(receipt.Object); err == nil {
			t.Errorf("the shard serves version %d, though no store can be rebuilt. The last receipt was of version %d", head.Version, receipt.Head.Version)
		}
	})
}

// The row that a has thinned is hidden by the damage to its older form, so only scavenging finds it.
func TestASalvageCountsScavengedRecordsAsAHole(t *testing.T) {
	c := newSites(t)
	c.salvagesNoClosedID(c.stopWithThinnedStore(func(s *server, refusal proof.Statement) { s.rotShard(1, refusal.Binding[:]) }).Object)
}

// closeAndRepeat leaves a closure in b's store. Only b's log has the object's first version, and a late copy of the closed request, which expects that version.
func (c *sites) closeAndRepeat(name string) proof.Statement {
	early := c.attemptOn(name, 1, 0)
	closure := c.send(applianceID, c.a, early).statement()
	must.Equal(c.t, closure.Kind, proof.Closure)
	c.RunFor(30 * time.Second)
	c.b.stopCheckpoints()
	must.Equal(c.t, c.send(applianceID, c.a, c.attemptOn(name, 0, 0)).statement().Kind, proof.Receipt)
	must.Equal(c.t, c.send(applianceID, c.a, early).statement(), closure)
	c.recordCommits()
	return closure
}

// combinesNoClosedID combines two backups. The result has to end at an object's first version.
func (c *sites) combinesNoClosedID(name string, one, other *desk) {
	both := c.newDesk()
	both.Do(adminID, patience, func(p *machine.Process) {
		must.Do(rescue.Combine(backup.InDir(p.Dir(both.disk)), backup.InDir(p.Dir(one.disk)), backup.InDir(p.Dir(other.disk))))
	})
	both.endsAtFirstVersion(name)
}

func TestCombiningDropsNoRecordThatALaterStoresRetentionHasDropped(t *testing.T) {
	c := newSites(t, retaining, func(m *pb.ClusterMap) { m.Settings.HistoryRetentionMs = time.Minute.Milliseconds() })
	closure := c.closeAndRepeat(object)
	c.RunFor(2 * time.Minute)
	thinned := c.a.save()
	c.putAll() // The salvage of b reaches further, though its store is the earlier one.
	each(c.servers(), (*server).kill)
	later, left := c.newDesk(), c.newDesk()
	c.a.restore(thinned)
	later.backUp(true)
	c.a.kill()
	c.b.start()
	b := left.backUp(true)
	// The closure is put in a hole, as if the salvage had scavenged it there.
	b.Parts[0].Holes = []*pb.Hole{{From: closure.Index * store.MaxRecords, To: (closure.Index + 1) * store.MaxRecords}}
	left.Do(adminID, patience, func(p *machine.Process) { must.Do(backup.SaveManifest(backup.InDir(p.Dir(left.disk)), b, nil)) })
	c.combinesNoClosedID(object, left, later)
}

// Node b is from before a split, and its part stands in for the child's. The lender has given up the child's range.
func TestASalvageBorrowsNoRecordsOfARangeThatALaterStoreHasGivenUp(t *testing.T) {
	c, name := newSites(t), object
	for proof.Locate(name) < 1<<63 {
		name += "x"
	}
	closure := c.closeAndRepeat(name)
	c.b.kill()
	c.b.rotShard(1, closure.Binding[:])
	c.change(&pb.MapChange{Split: 1})
	c.RunFor(3 * time.Minute)
	for range 3 {
		c.putAll()
	}
	c.RunFor(30 * time.Second)
	each(c.servers(), (*server).kill)
	c.a.rotShard(1, []byte("shard"))
	c.a.start()
	c.b.start()
	first, second := c.newDesk(), c.newDesk()
	first.salvage(1)
	second.salvage(1)
	c.combinesNoClosedID(name, first, second)
}
