package store_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const (
	plenty = math.MaxInt64 / 4
	// neighbour is a shard that shares the rig's log.
	neighbour = 1
)

// newSharingRig returns a store that points to half of each of about so many segments. Its neighbour has pinned the other halves.
func newSharingRig(t *testing.T, segments int) (r *rig, versions int) {
	r = newPointingRig(t)
	for range segments {
		r.writeVersions("o", 4, largeVersion)
		r.logForNeighbour(4 * largeVersion)
	}
	r.checkpoint()
	r.logForNeighbour(512 << 10) // This ends the last segment.
	for _, id := range r.log.Segments()[:segments] {
		r.log.Pins(neighbour).Pin(id)
		r.log.Pins(neighbour).Weigh(id, 4*largeVersion)
	}
	return r, 4 * segments
}

func (r *rig) logForNeighbour(size int) {
	record := &wal.Record{Kind: wal.Reset, Promise: &pb.Promise{Shard: neighbour}, Entries: []*raftpb.Entry{{Data: bytes.Repeat([]byte{1}, size)}}}
	must.Do(r.log.Write(r.starts, []*wal.Record{record}))
}

// keepUp takes all steps that are due, and returns the damage that they have met.
func (r *rig) keepUp(room int64) (damaged []store.Chunk) {
	for advanced := true; advanced; {
		step := r.NextUpkeep(room)
		if step == nil {
			break
		}
		found, more, err := step()
		must.Do(err)
		damaged, advanced = append(damaged, found...), more
		must.Do(r.log.Collect())
	}
	return damaged
}

func (r *rig) segmentFiles() int { return len(must.Get(r.logDir.List())) }

// readsAll requires the contents of every version.
func (r *rig) readsAll(versions int) {
	r.t.Helper()
	receipts := must.Get(r.Receipts("o", 1, 1<<20))
	must.Equal(r.t, len(receipts), versions)
	for i := range receipts {
		if request, err := r.Request(&receipts[i]); err != nil || len(request) < largeVersion {
			r.t.Fatalf("version %d has %d bytes: %v", i+1, len(request), err)
		}
	}
}

// reopen starts the rig again on some files, with a log that may delete segments.
func (r *rig) reopen(fs *vfs.MemFS, logDir host.Dir) {
	r.close()
	r.fs, r.logDir = fs, logDir
	must.Do(r.open())
	r.log.Stored(0, r.Stored().Index)
	r.logForNeighbour(1)
}

func (r *rig) copyOfLog() host.Dir {
	dir := must.Get(host.OpenDir(r.t.TempDir()))
	for _, name := range must.Get(r.logDir.List()) {
		f := must.Get(dir.Create(name))
		must.Get(f.WriteAt(must.Get(host.ReadFile(r.logDir, name)), 0))
		must.Do(f.Close())
	}
	return dir
}

// watchFiles opens the rig's store again, on files that call a function before each operation that writes.
func (r *rig) watchFiles(bulk int, before func(errorfs.Op) error) {
	must.Do(r.Close())
	r.config.Bulk, r.config.FS = bulk, errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return before(op)
	}))
	r.Store = must.Get(store.Open(r.config))
}

func TestAStoreLeavesASegmentOnlyOnceThatIsSparse(t *testing.T) {
	r, versions := newSharingRig(t, 6)
	r.keepUp(plenty)
	must.Equal(t, r.segmentFiles(), 7)
	r.log.Pins(neighbour + 1).PinAll() // So does a store that is kept.
	r.log.Drop(neighbour)
	must.Equal(t, r.NextUpkeep(plenty) == nil, true)
	r.log.Drop(neighbour + 1)
	r.keepUp(plenty)
	must.Equal(t, r.segmentFiles(), 1)
	r.readsAll(versions)
	r.restart()
	r.readsAll(versions)
	must.Equal(t, len(r.scrub()), 0)
}

// The segments are still there at the next start, since the node stopped before it deleted them.
func TestAnEvacuationLeavesNoPinForTheNextStart(t *testing.T) {
	r, versions := newSharingRig(t, 3)
	whole := r.copyOfLog()
	r.log.Drop(neighbour)
	r.keepUp(plenty)
	r.reopen(r.fs.CrashClone(vfs.CrashCloneCfg{}), whole)
	must.Do(r.log.Collect())
	must.Equal(t, r.segmentFiles() <= 2, true)
	r.readsAll(versions)
}

// The store's own sweep is about to follow, and copies only the heads.
func TestASegmentThatANeighbourHasSweptIsNotEvacuated(t *testing.T) {
	r, _ := newSharingRig(t, 3)
	for _, id := range r.log.Segments() {
		r.log.Pins(neighbour).Unpin(id)
	}
	must.Equal(t, r.NextUpkeep(plenty) == nil, true)
}

// No space comes back until the slowest store has left a segment.
func TestAStoreCopiesNoMoreThanItsRoomAheadOfItsNeighbour(t *testing.T) {
	for room, want := range map[int64]int{100 << 10: 0, 500 << 10: 1, 1600 << 10: 3, plenty: 16} {
		r, versions := newSharingRig(t, 20)
		r.log.Condemn(r.log.Newest())
		r.keepUp(room)
		r.log.Pins(neighbour).UnpinAllBut(func(wal.SegmentID) bool { return false })
		must.Do(r.log.Collect())
		must.Equal(t, 21-r.segmentFiles(), want)
		r.readsAll(versions)
	}
}

func TestACondemnedSegmentGoesHoweverDenseItIs(t *testing.T) {
	r := newPointingRig(t)
	r.writeVersions("o", 20, largeVersion)
	r.checkpoint()
	r.writeVersions("o", 1, largeVersion)
	barrier := r.log.Newest()
	r.log.Condemn(barrier)
	must.Do(r.log.Write(r.starts, nil))
	r.checkpoint()
	r.keepUp(plenty)
	must.Equal(t, r.log.Segments()[0].Compare(barrier) > 0 && r.segmentFiles() == 1, true)
	r.readsAll(21)
}

// The power is cut before each of the store's operations, with and without what was not synced, and once the log has deleted the segments.
func TestAnEvacuationSurvivesAPowerCutAtEveryStep(t *testing.T) {
	for _, bulk := range []int{0, math.MaxInt} {
		r, versions := newSharingRig(t, 2)
		var mu sync.Mutex
		var cuts []*vfs.MemFS
		var armed bool
		r.watchFiles(bulk, func(op errorfs.Op) error {
			mu.Lock() // Pebble deletes files in the background.
			defer mu.Unlock()
			if op.Kind == errorfs.OpFileWrite && len(cuts)%7 != 0 { // A table takes hundreds.
				return nil
			}
			for _, kept := range []int{0, 50, 100} {
				if armed {
					cuts = append(cuts, r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rand.New(rand.NewPCG(uint64(len(cuts)), 0))}))
				}
			}
			return nil
		})
		r.log.Drop(neighbour)
		whole := r.copyOfLog()
		mu.Lock()
		armed = true
		mu.Unlock()
		r.keepUp(plenty)
		mu.Lock()
		armed = false
		mu.Unlock()
		must.Equal(t, len(cuts) > 20 && r.segmentFiles() == 1, true)
		r.reopen(r.fs.CrashClone(vfs.CrashCloneCfg{}), r.logDir)
		r.readsAll(versions)
		for _, files := range cuts {
			r.logDir = whole
			r.reopen(files, r.copyOfLog())
			must.Do(r.log.Collect())
			r.readsAll(versions)
			r.keepUp(plenty)
			must.Equal(t, r.segmentFiles() <= 2, true) // Those of the neighbour's last two writes may be left.
			r.readsAll(versions)
		}
	}
}

func TestAnEvacuationThatFindsTheDiskFullLetsNothingGo(t *testing.T) {
	for fails := 1; ; fails++ {
		r, versions := newSharingRig(t, 2)
		var mu sync.Mutex
		left := math.MaxInt
		r.watchFiles(0, func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind != errorfs.OpCreate || !strings.HasSuffix(op.Path, ".sst") && !strings.HasSuffix(op.Path, ".tmp") {
				return nil
			}
			if left--; left <= 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		r.log.Drop(neighbour)
		_, _, err := r.NextUpkeep(plenty)() // This one weighs.
		must.Do(err)
		mu.Lock()
		left = fails
		mu.Unlock()
		if _, _, err = r.NextUpkeep(plenty)(); err == nil {
			must.Equal(t, fails > 2, true)
			return
		}
		must.Equal(t, store.IsDamage(err), false)
		must.Do(r.log.Collect())
		must.Equal(t, r.segmentFiles(), 3)
		r.readsAll(versions)
		r.reopen(r.fs.CrashClone(vfs.CrashCloneCfg{}), r.logDir)
		r.readsAll(versions)
	}
}

func TestContentsThatCannotBeReadKeepTheirSegmentUntilTheyAreMended(t *testing.T) {
	for _, mended := range []bool{false, true} {
		r, versions := newSharingRig(t, 3)
		peer := newPointingRig(t)
		must.Equal(t, peer.copyFrom(r, 1000), true)
		name := r.log.Segments()[1].String()
		intact := must.Get(host.ReadFile(r.logDir, name))
		rotten := bytes.Clone(intact)
		rotten[largeVersion*3/2]++
		must.Do(host.WriteFile(r.logDir, name, rotten))
		r.log.Drop(neighbour)
		damaged := r.keepUp(plenty)
		must.Equal(t, len(damaged), 1)
		must.Equal(t, r.segmentFiles(), 2)
		r.reopen(r.fs.CrashClone(vfs.CrashCloneCfg{}), r.logDir)
		must.Equal(t, len(r.keepUp(plenty)), 1)
		must.Equal(t, r.NextUpkeep(plenty) == nil, true)

		if mended {
			count, _, err := r.Mend(damaged[0], must.Get(peer.Contents(damaged[0])))
			must.Equal(t, count == 1 && err == nil, true)
		} else { // The disk reads it again.
			must.Do(host.WriteFile(r.logDir, name, intact))
		}
		r.readsAll(versions)
		r.clock += time.Minute
		must.Equal(t, len(r.keepUp(plenty)), 0)
		must.Equal(t, r.log.Segments()[0].String() > name, true)
		r.restart()
		r.readsAll(versions)
	}
}

func TestACopyThatBeganBeforeAnEvacuationReadsAllOfTheStore(t *testing.T) {
	r, versions := newSharingRig(t, 3)
	r.log.Drop(neighbour)
	step := r.NextUpkeep(plenty)
	snapshot, copied := must.Get(r.Snapshot(0)), newPointingRig(t)
	_, _, err := step()
	must.Do(err)
	must.Do(r.log.Collect())
	rows := copied.Import()
	for !snapshot.Done() {
		must.Do(rows.Add(must.Get(snapshot.Next(1 << 20))))
	}
	must.Do(rows.Finish(snapshot.Point))
	copied.readsAll(versions)
	snapshot.Close()
	r.keepUp(plenty)
	must.Equal(t, r.segmentFiles(), 1)
}

// The first release could release a segment that a child's store still pointed into, and then pin it again for later contents.
func TestPointersBeforeTheirPinAreEvacuatedWithIt(t *testing.T) {
	r, versions := newSharingRig(t, 2)
	must.Do(r.NarrowPins())
	r.reopen(r.fs, r.logDir)
	r.keepUp(plenty)
	must.Equal(t, r.segmentFiles() <= 2, true)
	r.readsAll(versions)
}

func (r *rig) filesHold(text string) bool {
	for _, name := range must.Get(r.fs.List("shard")) {
		if f, err := r.fs.Open("shard/" + name); err == nil && bytes.Contains(must.Get(io.ReadAll(f)), []byte(text)) {
			return true
		}
	}
	return false
}

func TestAPurgeLeavesNoEarlierValueInAnyFile(t *testing.T) {
	r := newRig(t, 0)
	set := func(name, value string) {
		r.entry(func() { r.SetValue(name, []byte(value)) })
		r.checkpoint()
	}
	for i := range 5 {
		set(fmt.Sprint("key-", i), "under the old root")
	}
	backup := must.Get(r.Snapshot(0))
	for i := range 5 {
		set(fmt.Sprint("key-", i), "under the new root")
	}
	r.WantPurge(7)
	backup.Close()
	step := r.NextUpkeep(plenty)
	must.Equal(t, step != nil, true)

	// A reader that has begun keeps the tables of that time.
	endReading := r.BeginIterator()
	for range 3 {
		r.keepUp(plenty)
	}
	must.Equal(t, r.filesHold("under the old root") && !r.Purged(7), true)
	endReading()
	r.keepUp(plenty)
	must.Equal(t, r.Purged(7) && !r.Purged(8), true)
	r.restart()
	must.Equal(t, r.Purged(7) && !r.filesHold("under the old root"), true)
	must.Equal(t, string(must.Get(r.Value("key-3"))), "under the new root")
}

// A compaction keeps what a snapshot has seen, in one table with the later version.
func TestAPurgeThatMeetsASnapshotIsRepeated(t *testing.T) {
	r := newRig(t, 0)
	r.entry(func() { r.SetValue("key", []byte("under the old root")) })
	r.checkpoint()
	r.WantPurge(1)
	step, backup := r.NextUpkeep(plenty), must.Get(r.Snapshot(0))
	r.entry(func() { r.SetValue("key", []byte("under the new root")) })
	r.checkpoint()
	_, _, err := step()
	must.Equal(t, err == nil && !r.Purged(1), true)
	backup.Close()
	r.keepUp(plenty)
	must.Equal(t, r.Purged(1) && !r.filesHold("under the old root"), true)
}
