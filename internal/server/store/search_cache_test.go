package store_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// countingReads opens a store with a block cache of some size, and counts the reads of its tables.
func countingReads(t *testing.T, cacheSize int64) (*rig, *atomic.Int64) {
	r, reads := newRig(t, 0), new(atomic.Int64)
	must.Do(r.Close())
	r.config.Cache = pebble.NewCache(cacheSize)
	defer r.config.Cache.Unref()
	r.config.FS = errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	}))
	r.Store = must.Get(store.Open(r.config))
	for index := range uint64(12) {
		r.apply(index + 1)
		r.checkpoint()
	}
	return r, reads
}

func TestMemtablesTakeNoRoomFromTheBlockCache(t *testing.T) {
	r, reads := countingReads(t, 256<<10) // That is the size of a first memtable.
	must.Get(r.Receipts("object-1", 1, 100))
	must.Equal(t, reads.Swap(0) > 0, true)
	must.Get(r.Receipts("object-1", 1, 100))
	must.Equal(t, reads.Load(), 0)
}

func TestASearchThatIsRepeatedReadsNoTable(t *testing.T) {
	r, reads := countingReads(t, 0)
	receipt := must.Get(r.ByVersion("object-1", 2))
	newest := must.Get(r.ByID("object-1", receipt.ID))
	must.Equal(t, reads.Swap(0) > 0, true)
	must.Equal(t, must.Get(r.ByVersion("object-1", 2)).Statement, receipt.Statement)
	must.Equal(t, must.Get(r.ByID("object-1", receipt.ID)).Statement, newest.Statement)
	must.Equal(t, reads.Load(), 0)
}

func TestASearchIsNotRememberedPastItsAnswer(t *testing.T) {
	r := newRig(t, 0)
	for range 3 {
		r.commitTo("o", 1)
	}
	r.checkpoint()
	closure := proof.Statement{Kind: proof.Closure, Reason: proof.Resolved, Object: "o", ID: proof.ID{0, 1}, Head: must.Get(r.Object("o")).Head}
	must.Equal(t, must.Get(r.ByID("o", closure.ID)).Kind, 0)
	r.entry(func() { must.Do(r.Record(&closure, store.Request{})) })
	must.Equal(t, must.Get(r.ByID("o", closure.ID)).Kind, proof.Closure)
	r.checkpoint()
	must.Equal(t, must.Get(r.ByID("o", closure.ID)).Kind, proof.Closure)

	must.Equal(t, must.Get(r.ByVersion("o", 1)).Kind, proof.Receipt)
	r.entry(func() { r.Retain(store.Retention{Horizon: r.applied}) })
	must.Equal(t, must.Get(r.ByVersion("o", 1)).Kind, 0)
}
