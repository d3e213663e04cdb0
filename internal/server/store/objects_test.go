package store_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/storetest"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// fenceAll makes an entry that gives so many objects a fence with the entry's index.
func fenceAll(s *store.Store, index uint64, count int) {
	s.Begin(store.Point{Index: index, Term: 1})
	for n := range count {
		must.Do(s.SetFence(fmt.Sprint("object-", n), proof.Writer{Number: index}))
	}
}

func noCompactions(o *pebble.Options) { o.DisableAutomaticCompactions = true }

// watchReads returns a store's settings, with a function that runs before each read of a table.
func watchReads(onRead func()) store.Config {
	return storetest.Config(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			onRead()
		}
		return nil
	})))
}

func reopen(s *store.Store, c store.Config) *store.Store {
	must.Do(s.Checkpoint()())
	must.Do(s.Close())
	return must.Get(store.Open(c))
}

func TestApplyingReadsNoObjectFromTheDisk(t *testing.T) {
	var reads atomic.Int64
	c := watchReads(func() { reads.Add(1) })
	c.Tune = noCompactions
	s := must.Get(store.Open(c))
	fenceAll(s, 1, 2000)
	s = reopen(s, c)
	defer s.Close()
	before := reads.Load()
	for n, want := range map[int]uint64{0: 1, 1999: 1, 2000: 0} {
		must.Equal(t, s.InMemory(fmt.Sprint("object-", n)), true)
		must.Equal(t, must.Get(s.Object(fmt.Sprint("object-", n))).Fence.Number, want)
	}
	fenceAll(s, 2, 3000)
	must.Equal(t, reads.Load(), before)
}

func TestAStoreWithMoreObjectsThanItKeepsInMemoryAnswersAlike(t *testing.T) {
	r := newRig(t, 0)
	r.config.Objects = objects / 2
	r.restart()
	for index := uint64(3); index <= 12; index += 3 {
		r.apply(index - 1)
		write := r.Checkpoint()
		r.apply(index) // These changes must outlast the eviction.
		must.Do(write())
		r.holds(index)
		r.checkpoint()
		must.Equal(t, index > 3 && r.InMemory("object-0"), false)
		r.restart()
		r.holds(index)
	}
}

func TestASlowReadOfAnObjectHoldsUpNoEntryAndBringsNothingBack(t *testing.T) {
	var slow atomic.Bool
	reading, resume := make(chan struct{}), make(chan struct{})
	c := watchReads(func() {
		if slow.CompareAndSwap(true, false) {
			close(reading)
			<-resume
		}
	})
	c.Objects, c.Tune = 1, noCompactions
	s := must.Get(store.Open(c))
	fenceAll(s, 1, 2000)
	s = reopen(s, c)
	defer s.Close()

	const name = "object-999" // It is the last, so opening has not read its block.
	var reader sync.WaitGroup
	slow.Store(true)
	reader.Go(func() { must.Get(s.Object(name)) })
	<-reading
	// An import changes the row without reading it, and empties the cache, as a checkpoint may.
	source := must.Get(store.Open(storetest.Config(vfs.NewMem())))
	defer source.Close()
	fenceAll(source, 2, 2000)
	must.Do(source.Checkpoint()())
	snapshot, rows := must.Get(source.Snapshot(1)), s.Import()
	defer snapshot.Close()
	for !snapshot.Done() {
		must.Do(rows.Add(must.Get(snapshot.Next(1 << 20))))
	}
	must.Do(rows.Finish(snapshot.Point))
	fenceAll(s, 3, 1)
	close(resume)
	reader.Wait()
	must.Equal(t, must.Get(s.Object(name)).Fence.Number, 2)
}

func TestObjectsThatAnImportHasChangedAreStoredWhenTheyChangeAgain(t *testing.T) {
	source, r := newRig(t, 0), newRig(t, 0)
	source.apply(8)
	source.checkpoint()
	r.apply(5)
	r.checkpoint()
	must.Equal(t, r.copyFrom(source, 1000), true)
	must.Equal(t, r.InMemory("no such object"), true)
	r.holds(8)
	r.applied = 8
	r.apply(12)
	r.checkpoint()
	r.restart()
	r.holds(12)
}
