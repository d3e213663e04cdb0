package store_test

import (
	"bytes"
	"maps"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// remade returns a new store with another's contents, records and values, and with heads that it has remade.
func remade(t *testing.T, from *rig) *rig {
	to, snapshot := newRig(t, 0), must.Get(from.Snapshot(0))
	defer snapshot.Close()
	rows := to.Import()
	for !snapshot.Done() {
		if snapshot.AtNamed() {
			snapshot.SkipToValues()
		}
		must.Do(rows.Add(must.Get(snapshot.Next(1 << 20))))
	}
	must.Do(rows.RemakeHeads(t.Context(), snapshot.Point, math.MaxUint64))
	must.Do(rows.Finish(snapshot.Point))
	return to
}

// commitTo records an object's next version in an entry of its own.
func (r *rig) commitTo(object string, size int) {
	r.entry(func() {
		o := must.Get(r.Object(object))
		receipt := proof.Statement{Kind: proof.Receipt, Object: object, ID: proof.ID{1, byte(o.Head.Version)}, Author: "a", Fence: o.Fence, Previous: o.Head.Hash}
		receipt.Head.Version = o.Head.Version + 1
		receipt.Head.Hash = receipt.Link()
		must.Do(r.Record(&receipt, store.Request{Data: bytes.Repeat([]byte("x"), size)}))
	})
}

func (r *rig) moveFence(object string) {
	r.entry(func() {
		o := must.Get(r.Object(object))
		must.Do(r.RecordState(proof.Statement{Kind: proof.State, Object: object, Head: o.Head, Fence: proof.Writer{Number: o.Fence.Number + 1}}, o.Deleted))
	})
}

// dropHistory drops all that a retention may drop so far.
func (r *rig) dropHistory() {
	r.checkpoint()
	r.entry(func() { r.Retain(store.Retention{Floor: proof.ID{0xff}, Horizon: r.applied}) })
	r.checkpoint()
	must.Do(r.Collect())
}

func TestRemadeHeadsAreTheVeryRowsWhateverARetentionHasDropped(t *testing.T) {
	r := newRig(t, 0)
	for round := range 3 {
		r.moveFence("committed last")
		r.commitTo("committed last", 500<<round)
		r.commitTo("opened last", 100<<round)
		r.moveFence("opened last")
		r.moveFence("only opened")
	}
	for _, step := range []func(){r.checkpoint, r.dropHistory} {
		step()
		twin := remade(t, r)
		must.Equal(t, maps.Equal(namedRows(twin.Store, twin.Store), namedRows(r.Store, r.Store)), true)
	}
	must.Equal(t, len(firstRecords(must.Get(r.Snapshot(0)), nil).Rows), 4) // Two receipts and two fences stay.
}

func TestARemadeHeadCountsCompressedContentsAtTheirFullSize(t *testing.T) {
	r, commit := newRig(t, 0), &pb.Transaction{Ciphertext: make([]byte, 100), PlainSize: 9000}
	data := must.Get((&pb.Request{Call: &pb.Request_Commit{Commit: commit}}).MarshalVT())
	receipt := proof.Statement{Kind: proof.Receipt, Object: "o", Author: "a", Head: proof.Head{Version: 1}}
	receipt.Head.Hash = receipt.Link()
	r.entry(func() { must.Do(r.Record(&receipt, store.Request{Data: data, Saved: uint32(seal.Saved(commit))})) })
	r.checkpoint()
	twin := remade(t, r)
	must.Equal(t, maps.Equal(namedRows(twin.Store, twin.Store), namedRows(r.Store, r.Store)), true)
}

// firstRecords returns the frame with which a snapshot answers for its records from some progress on.
func firstRecords(s *store.Snapshot, from *pb.Progress) *pb.Transfer {
	s.Skip(&pb.Progress{Contents: math.MaxUint64, Records: from.GetRecords()})
	return &pb.Transfer{Rows: must.Get(s.Next(1 << 20)), Progress: s.Progress()}
}

func TestALaterStoreLendsOnlyWhatItHasNotThinnedSince(t *testing.T) {
	refusal := proof.Statement{Kind: proof.Refusal, Reason: proof.HeadMoved, Object: "o", ID: proof.ID{2}}
	supersede := func(r *rig) {
		r.entry(func() {
			r.Supersede(new(must.Get(r.ByID("o", refusal.ID))))
			must.Do(r.Record(&refusal, store.Request{}))
		})
	}
	for name, test := range map[string]struct {
		before, since func(*rig)
		rows          int
	}{
		"more commits":                 {since: func(r *rig) { r.commitTo("o", 1) }, rows: 3},
		"a refusal superseded since":   {since: supersede, rows: 1},
		"a refusal superseded earlier": {before: supersede, since: func(r *rig) { r.commitTo("o", 1) }, rows: 4},
		"a later horizon":              {since: (*rig).dropHistory},
		"the same horizon":             {before: (*rig).dropHistory, since: func(r *rig) { r.commitTo("o", 1) }, rows: 1},
		"the end of a split": {since: func(r *rig) {
			r.entry(func() { must.Do(r.SaveSplitSnapshot(2, &pb.Bequest{First: 1})) })
			r.entry(func() { must.Do(r.ReleaseSplitSnapshot(2)) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 0)
			r.commitTo("o", 1)
			r.entry(func() { must.Do(r.Record(&refusal, store.Request{})) })
			if r.commitTo("o", 1); test.before != nil {
				test.before(r)
			}
			r.checkpoint()
			own := must.Get(r.Snapshot(0))
			own.Skip(&pb.Progress{Contents: math.MaxUint64})
			test.since(r)
			r.checkpoint()
			later := must.Get(r.Snapshot(0))
			rows, moved := own.Borrow(&pb.Offer{StoreIndex: later.Index, Kept: later.Kept()}, firstRecords(later, own.Progress()), true)
			must.Equal(t, len(rows), test.rows)
			must.Equal(t, moved, test.rows > 0)
		})
	}
}

func TestARetentionKeepsTheSignOfARefusalThatWasSupersededSinceItsHorizon(t *testing.T) {
	refusal := proof.Statement{Kind: proof.Refusal, Reason: proof.HeadMoved, Object: "o", ID: proof.ID{0xff}}
	stored := func(superseded bool) *store.Snapshot {
		r := newRig(t, 0)
		r.entry(func() { must.Do(r.Record(&refusal, store.Request{})) })
		r.checkpoint()
		r.entry(func() { r.Retain(store.Retention{Floor: proof.ID{1}, Horizon: r.applied}) })
		if superseded {
			r.entry(func() {
				r.Supersede(new(must.Get(r.ByID("o", refusal.ID))))
				must.Do(r.Record(&refusal, store.Request{}))
			})
		}
		r.checkpoint()
		return must.Get(r.Snapshot(0))
	}
	own, later := stored(false), stored(true)
	own.Skip(&pb.Progress{Contents: math.MaxUint64})
	_, moved := own.Borrow(&pb.Offer{StoreIndex: later.Index, Kept: later.Kept()}, firstRecords(later, own.Progress()), true)
	must.Equal(t, moved, false)
}

func TestALaterStoreThatMayHaveDroppedWholeRowsMayBeThinned(t *testing.T) {
	doubted := func(index uint64, kept *pb.Kept) bool {
		reached, frame := &pb.Progress{Contents: math.MaxUint64}, &pb.Transfer{Progress: &pb.Progress{Records: 6 * store.MaxRecords}}
		_, next := store.Borrower{Index: 5}.Whole(&pb.Offer{StoreIndex: index, Kept: kept}, frame, reached)
		return !store.Advances(next, reached)
	}
	must.Equal(t, doubted(5, nil), false)
	must.Equal(t, doubted(6, nil), true)
	must.Equal(t, doubted(6, &pb.Kept{Last: math.MaxUint64}), false)
	must.Equal(t, doubted(6, &pb.Kept{Last: 1 << 63}), true)
	must.Equal(t, doubted(6, &pb.Kept{Horizon: 3, Last: math.MaxUint64}), true)
}
