package store_test

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// decide records a closure or a refusal in an entry of its own.
func (r *rig) decide(kind proof.Kind, id byte) {
	r.entry(func() {
		o := must.Get(r.Object("o"))
		r.Supersede(new(must.Get(r.ByID("o", proof.ID{id}))))
		must.Do(r.Record(&proof.Statement{Kind: kind, Reason: proof.HeadMoved, Object: "o", ID: proof.ID{id}, Head: o.Head}, store.Request{}))
	})
}

// The peer's head no longer knows of the closed ID. With that head, the earlier store would not look for the closure.
func TestAHeadThatWasRemadeBehindALaterHorizonPatchesNothing(t *testing.T) {
	for _, dropped := range []bool{false, true} {
		own, peer := newRig(t, 0), newRig(t, 0)
		for _, r := range []*rig{own, peer} {
			r.entry(r.MarkComplete)
			r.commitTo("o", 1)
			r.decide(proof.Closure, 9)
			r.checkpoint()
		}
		if peer.commitTo("other", 1); dropped {
			peer.dropHistory()
		} else {
			peer.checkpoint()
		}
		want := namedRows(own.Store, own.Store)
		own.damageRow(want["ho"])
		got := namedRows(own.Store, remade(t, peer).Store)
		must.Equal(t, maps.Equal(got, want) || dropped && got == nil, true)
	}
}

// copied returns all that the store would send, as one frame.
func (r *rig) copied() *pb.Transfer {
	r.checkpoint()
	cut, frame := must.Get(r.Cut(0, nil)), new(pb.Transfer)
	defer cut.Close()
	for !cut.Done() {
		frame.Rows = append(frame.Rows, must.Get(cut.Next(1<<20))...)
	}
	return frame
}

// The copy's hole spans three entries. It has scavenged the records of the first two, and lacks that of the third.
func TestARefillLosesNoRecordAndClosesAHoleOnlyWhereItsLenderIsWhole(t *testing.T) {
	for name, test := range map[string]struct {
		since     func(*rig)
		left      [][2]uint64
		lacksLast bool
	}{
		"more records":               {since: func(r *rig) { r.decide(proof.Closure, 4) }},
		"a refusal superseded since": {since: func(r *rig) { r.decide(proof.Closure, 2) }, left: [][2]uint64{{2, 3}}},
		"a later horizon": {since: func(r *rig) {
			r.entry(func() { r.Retain(store.Retention{Floor: proof.ID{2}, Horizon: 2}) })
		}, left: [][2]uint64{{1, 1}}},
		"the end of a split": {since: func(r *rig) {
			r.entry(func() { must.Do(r.SaveSplitSnapshot(2, &pb.Bequest{First: 1})) })
			r.entry(func() { must.Do(r.ReleaseSplitSnapshot(2)) })
		}, left: [][2]uint64{{1, 3}}, lacksLast: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 0)
			r.decide(proof.Closure, 1)
			r.checkpoint()
			r.decide(proof.Refusal, 2)
			r.decide(proof.Closure, 3)
			r.entry(r.MarkComplete)
			own, at := r.copied(), r.Stored()
			own.Rows = slices.Delete(own.Rows, 2, 3)
			test.since(r)

			shard, holes := &pb.ShardInfo{Id: 1, Last: math.MaxUint64}, store.Holes{{From: store.MaxRecords, To: 4 * store.MaxRecords}}
			refill := store.NewRefill(store.Copy{Shard: shard, Index: at.Index, Holes: holes}, store.Copy{Shard: shard, Index: r.applied}, r.applied)
			must.Do(refill.Note(own))
			must.Do(refill.Borrow(r.copied()))
			var left [][2]uint64
			for _, hole := range must.Get(refill.Finish()) {
				first, last := store.EntriesOf(hole)
				left = append(left, [2]uint64{first, last})
			}
			if !slices.Equal(left, test.left) {
				t.Errorf("the holes left are at the entries %v, want %v", left, test.left)
			}
			must.Do(refill.Edit(own))
			filled := newRig(t, 0)
			rows := filled.Import()
			must.Do(rows.Add(own.Rows))
			must.Do(rows.Finish(at))
			for id := byte(1); id <= 3; id++ {
				must.Equal(t, must.Get(filled.ByID("o", proof.ID{id})).Kind == 0, id == 3 && test.lacksLast)
			}
		})
	}
}

func TestALaterStoreLendsContentsOnlyIfItStillHasThoseOfEveryHead(t *testing.T) {
	lends := func(last, sweptEntries uint64) bool {
		frame := &pb.Transfer{Progress: &pb.Progress{Contents: 3 * store.MaxRecords, Swept: (sweptEntries + 1) * store.MaxRecords}}
		_, next := store.Borrower{Index: 5, Kept: &pb.Kept{Last: 100}}.Whole(&pb.Offer{StoreIndex: 9, Kept: &pb.Kept{Last: last}}, frame, nil)
		return store.Advances(next, nil)
	}
	must.Equal(t, lends(100, 5), true)
	must.Equal(t, lends(100, 6), false)
	must.Equal(t, lends(99, 5), false)
}

func TestARefillGoesOnPastAHoleThatBothCopiesHave(t *testing.T) {
	r, shard := newRig(t, 0), &pb.ShardInfo{Id: 1, Last: math.MaxUint64}
	for id := byte(1); id <= 3; id++ {
		r.decide(proof.Closure, id)
	}
	lacking := func(first, last uint64) store.Copy {
		return store.Copy{Shard: shard, Index: r.applied, Holes: store.Holes{{From: first * store.MaxRecords, To: (last + 1) * store.MaxRecords}}}
	}
	refill := store.NewRefill(lacking(1, 3), lacking(2, 2), r.applied)
	must.Do(refill.Borrow(r.copied()))
	must.Equal(t, slices.EqualFunc(must.Get(refill.Finish()), lacking(2, 2).Holes, (*pb.Hole).EqualVT), true)
}
