package store_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARetentionDropsAChildsContentsFromItsParentOnceTheSplitIsOver(t *testing.T) {
	const count = 10_000 // These take more than one step.
	r := newRig(t, 0)
	r.entry(func() {
		r.Retain(store.Retention{Contents: retention})
		for i := range count {
			receipt := proof.Statement{Kind: proof.Receipt, Object: fmt.Sprint(i), Head: proof.Head{Version: 1}, Index: 1}
			must.Do(r.Record(&receipt, store.Request{Data: []byte("contents")}))
		}
	})
	keepsUpTo := func(last uint64) {
		t.Helper()
		r.checkpoint()
		for range 3 {
			must.Do(r.Collect())
			r.entry(func() {})
			r.checkpoint()
			r.restart()
		}
		for i := 0; i < count; i += 7 {
			name := fmt.Sprint(i)
			if kept := must.Get(r.Request(&must.Get(r.Receipts(name, 1, 1))[0])) != nil; kept != (proof.Locate(name) <= last) {
				t.Fatalf("the contents of %s, at %x, are kept: %v", name, proof.Locate(name), kept)
			}
		}
	}
	owned := uint64(math.MaxUint64)
	for child := range uint32(2) {
		r.entry(func() { must.Do(r.SaveSplitSnapshot(child, &pb.Bequest{First: owned/2 + 1})) })
		r.checkpoint()
		r.clock += 2 * retention
		keepsUpTo(owned)

		r.entry(func() { must.Do(r.ReleaseSplitSnapshot(child)) })
		keepsUpTo(owned) // A read that was decided before the split may still be under way.
		r.clock += 2 * retention
		owned /= 2
		keepsUpTo(owned)
	}
}
