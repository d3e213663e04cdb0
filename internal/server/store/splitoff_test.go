package store_test

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// keepsUpTo requires the contents of the objects up to a hash, and that no other is left, or reads as dropped by a retention.
func (r *rig) keepsUpTo(count int, last uint64) {
	r.t.Helper()
	kept := 0
	for i := range count {
		name := fmt.Sprint(i)
		request, err := r.Request(&must.Get(r.Receipts(name, 1, 1))[0])
		if owned := proof.Locate(name) <= last; owned != (request != nil) || !owned && !errors.Is(err, store.ErrSpent) {
			r.t.Fatalf("%s, at %x, has %d bytes of contents: %v", name, proof.Locate(name), len(request), err)
		} else if owned {
			kept++
		}
	}
	_, contents := r.count()
	must.Equal(r.t, contents, kept)
}

func TestAParentDropsAChildsContentsOnceTheSplitIsOverAndTheChildIsWhole(t *testing.T) {
	const count = 200
	for _, size := range []int{largeVersion, 100} { // The contents are in the log, and then in Pebble.
		r := newPointingRig(t)
		for i := range count {
			r.writeVersions(fmt.Sprint(i), 1, size)
		}
		r.logForNeighbour(512 << 10)
		r.checkpoint()
		owned, files := uint64(math.MaxUint64), r.segmentFiles()
		for child := range uint32(2) {
			r.entry(func() { must.Do(r.SaveSplitSnapshot(child, &pb.Bequest{First: owned/2 + 1})) })
			r.checkpoint()
			r.entry(func() { must.Do(r.ReleaseSplitSnapshot(child)) })
			r.keepUp(plenty)
			_, awaits := r.AwaitsChildren()
			must.Equal(t, awaits, false) // The end of the split is not durable yet.

			r.checkpoint()
			r.keepUp(plenty)
			lastKept, awaits := r.AwaitsChildren()
			must.Equal(t, awaits && lastKept == owned/2, true)
			for i := range count {
				if name := fmt.Sprint(i); proof.Locate(name) <= owned {
					r.hasContentsOfHead(name)
				}
			}

			owned /= 2
			r.ReleaseSplitOff(lastKept)
			r.keepUp(4 << 10) // This takes many steps, and is no room for an evacuation.
			r.keepsUpTo(count, owned)
			r.keepUp(plenty)
			r.keepsUpTo(count, owned)
		}
		must.Equal(t, size < largeVersion || r.segmentFiles() <= files/8, true)
		r.reopen(r.fs, r.logDir)
		r.keepUp(plenty)
		_, awaits := r.AwaitsChildren()
		must.Equal(t, awaits, false)
		must.Equal(t, len(r.scrub()), 0)
	}
}

func TestTheSpaceOfAChildsContentsComesBackInAnIdleParent(t *testing.T) {
	r := newRig(t, 0)
	must.Do(r.Close())
	r.config.Tune, r.config.Bulk = func(*pebble.Options) {}, 0
	r.Store = must.Get(store.Open(r.config))
	r.entry(func() {
		for i := range 4000 {
			receipt := proof.Statement{Kind: proof.Receipt, Object: fmt.Sprint(i), Head: proof.Head{Version: 1}, Index: 1}
			must.Do(r.Record(&receipt, store.Request{Data: fmt.Appendf(nil, "%4000d", i)}))
		}
	})
	r.entry(func() { must.Do(r.SaveSplitSnapshot(2, &pb.Bequest{First: 1 << 62})) })
	r.entry(func() { must.Do(r.ReleaseSplitSnapshot(2)) })
	r.checkpoint()
	before := r.Size()
	r.keepUp(plenty)
	r.ReleaseSplitOff(1<<62 - 1)
	r.keepUp(plenty)
	if after := r.Size(); after > before/3 {
		t.Errorf("with a quarter of its objects left, it has %d of %d bytes", after, before)
	}
}
