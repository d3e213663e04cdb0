package store_test

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestCopiedHistoryIsSweptInSteps(t *testing.T) {
	const versions = 300
	source, r := newRig(t, 0), newRig(t, 0)
	receipt := proof.Statement{Kind: proof.Receipt, Object: "object"}
	for receipt.Index = 1; receipt.Index <= versions; receipt.Index++ {
		receipt.Head.Version++
		source.Begin(store.Point{Index: receipt.Index, Term: 1})
		source.Retain(store.Retention{Contents: retention})
		must.Do(source.Record(&receipt, store.Request{Data: []byte("contents")}))
	}
	source.checkpoint()
	snapshot, rows := must.Get(source.Snapshot(0)), r.Import()
	defer snapshot.Close()
	for !snapshot.Done() {
		must.Do(rows.Add(must.Get(snapshot.Next(1))))
	}
	must.Do(rows.Finish(snapshot.Point))

	sweep := func() (kept int) {
		r.Begin(store.Point{Index: r.Stored().Index + 1, Term: 1})
		r.checkpoint()
		for _, found := range must.Get(r.Receipts("object", 1, versions)) {
			if must.Get(r.Request(&found)) != nil {
				kept++
			} else if found.Head.Version == versions {
				t.Error("the head has lost its contents")
			}
		}
		return kept
	}
	must.Equal(t, sweep(), versions)
	r.clock += retention
	if kept := sweep(); kept == 1 || kept == versions {
		t.Errorf("the first sweep kept %d", kept)
	}
	sweep()
	must.Equal(t, sweep(), 1)
}

// Otherwise a wiped replica drops nothing new until it has swept all of a long history again, and may fill its disk.
func TestACopyIsSweptAsFarAsItsSource(t *testing.T) {
	source, r := newRig(t, 0), newRig(t, 0)
	receipt := proof.Statement{Kind: proof.Receipt, Object: "object"}
	commit := func(on *rig) {
		on.entry(func() {
			receipt.Head.Version++
			on.Retain(store.Retention{Contents: retention})
			must.Do(on.Record(&receipt, store.Request{Data: []byte("contents")}))
		})
	}
	age := func(on *rig) (contents int) {
		on.checkpoint()
		on.clock += retention
		on.entry(func() {})
		on.checkpoint()
		_, contents = on.count()
		return contents
	}
	for range 300 {
		commit(source)
	}
	must.Equal(t, age(source), 1)
	snapshot, rows := must.Get(source.Snapshot(0)), r.Import()
	defer snapshot.Close()
	for !snapshot.Done() {
		must.Do(rows.Add(must.Get(snapshot.Next(1))))
		rows.Took(snapshot.Progress(), snapshot.Index)
	}
	must.Do(rows.Finish(snapshot.Point))
	commit(r)
	commit(r)
	must.Equal(t, age(r), 1)
}
