package scenario

import (
	"context"
	"encoding/binary"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// attemptOn returns a first attempt that follows a version, in an object's first session.
func (c *cluster) attemptOn(object string, version uint64) *pb.Request {
	prepared := c.send(applianceID, c.a, &pb.Request{Object: object, Call: &pb.Request_Prepare{Prepare: new(pb.Prepare)}}).wait()
	keys, id := must.Get(seal.KeysOf(prepared.Keys)), c.newID()
	t := &pb.Transaction{Id: id[:], Attempt: 1, Expected: &pb.Head{Version: version}, Replaces: new(pb.Writer), Writer: &pb.Writer{Number: 1, Nonce: 1}}
	keys.Seal(t, object, nil, new(seal.Scratch))
	return &pb.Request{Object: object, Call: &pb.Request_Commit{Commit: t}}
}

// stopWithThinnedStore stops the nodes once only a's store has dropped a refusal, without which the log would commit a closed ID.
// That store loses its values after any edits, and the others the refusal. It returns the receipt of the object's head.
func (c *sites) stopWithThinnedStore(edits ...func(*server)) proof.Statement {
	name := object
	for proof.Locate(name) >= 1<<63 { // It stays in shard 1.
		name += "x"
	}
	ask := func(request *pb.Request) proof.Statement { return c.send(applianceID, c.a, request).statement() }
	early := c.attemptOn(name, 1)
	refusal := ask(early)
	must.Equal(c.t, refusal.Kind, proof.Refusal)
	c.RunFor(30 * time.Second)
	each(c.nodes[1:], (*server).stopCheckpoints)
	receipt := ask(c.attemptOn(name, 0))
	must.Equal(c.t, ask(early), refusal)
	for _, id := range []proof.ID{refusal.ID, c.newID()} { // The second checkpoint makes the drop durable.
		resolve := resolveRequest(id)
		resolve.Object = name
		must.Equal(c.t, ask(resolve).Kind, proof.Closure)
		c.RunFor(30 * time.Second)
	}
	each(c.nodes, (*server).kill)
	for _, edit := range edits {
		edit(c.a)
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
	must.Get(d.extract(name, 1))
	if _, err := d.extract(name, 2); err == nil {
		c.t.Error("the salvaged log commits the closed ID")
	}
	must.Equal(c.t, b.Parts[0].NeedsNewEpoch(), true)
}

func TestASalvageBorrowsNoRecordsThatALaterStoreHasThinned(t *testing.T) {
	wholeAndSplit(t, func(_ *testing.T, c *sites) { c.salvagesNoClosedID(c.stopWithThinnedStore().Object) })
}

func TestASalvageBorrowsNoRecordsThatThePreviousReleaseHasThinned(t *testing.T) {
	c := newSites(t, beingUpgraded)
	c.salvagesNoClosedID(c.stopWithThinnedStore((*server).undateDrops).Object)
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
