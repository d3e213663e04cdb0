package store_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Eight versions of largeVersion bytes fill a segment of a pointing rig, and three make it worth pinning.
const largeVersion = 60 << 10

// newPointingRig returns a store with a contents retention of a minute, whose segments hold several entries.
func newPointingRig(t *testing.T) *rig {
	r := newRig(t, 0)
	r.close()
	var err error
	r.log, _, err = wal.Open(r.logDir, 512<<10)
	must.Do(err)
	r.config.Log = r.log.Pins(0)
	r.Store = must.Get(store.Open(r.config))
	return r
}

// writeVersions commits an object's next versions through the log, one entry each.
func (r *rig) writeVersions(object string, count, size int) {
	for range count {
		r.entry(func() {
			head := must.Get(r.Object(object)).Head
			s := proof.Statement{Kind: proof.Receipt, Object: object, ID: proof.NewID(time.Now()), Previous: head.Hash, Head: proof.Head{Version: head.Version + 1}, Index: r.applied}
			s.Head.Hash = s.Link()
			data := must.Get((&pb.Request{Object: object, Call: &pb.Request_Commit{Commit: &pb.Transaction{Ciphertext: []byte(strings.Repeat("x", size))}}}).MarshalVT())
			record := &wal.Record{Kind: wal.Append, Promise: &pb.Promise{LastIndex: r.applied}, Entries: []*raftpb.Entry{{Index: new(r.applied), Data: data}}}
			must.Do(r.log.Write(r.starts, []*wal.Record{record}))
			must.Do(r.Record(&s, store.Request{Data: data, Place: record.Places[0], Checksum: store.Checksum(data)}))
		})
	}
}

func (r *rig) keepContentsFor(d time.Duration) {
	r.entry(func() { r.Retain(store.Retention{Contents: d}) })
}

// wait lets time pass, and then makes a checkpoint.
func (r *rig) wait(d time.Duration) {
	r.clock += d
	r.entry(func() {})
	r.checkpoint()
}

func (r *rig) hasContentsOfHead(object string) {
	r.t.Helper()
	head := must.Get(r.ByVersion(object, must.Get(r.Object(object)).Head.Version))
	if request, err := r.Request(&head); err != nil || request == nil {
		r.t.Errorf("the head of %s has lost its contents: %v", object, err)
	}
}

// A sweep releases the current segment while a backup's snapshot is open, and the next checkpoint points into it again.
func TestAReleasedSegmentThatIsPinnedAgainStays(t *testing.T) {
	r := newPointingRig(t)
	r.keepContentsFor(time.Minute)
	r.writeVersions("a", 3, largeVersion)
	r.checkpoint() // pins the segment
	backup := must.Get(r.Snapshot(0))
	r.wait(40 * time.Second)
	r.wait(21 * time.Second) // releases it
	r.writeVersions("head", 1, largeVersion)
	r.wait(14 * time.Second) // pins it again
	backup.Close()
	r.writeVersions("b", 8, largeVersion)
	r.wait(47 * time.Second)
	r.hasContentsOfHead("head")
}

func TestASegmentStaysUntilTheSnapshotsThatNeedItAreClosed(t *testing.T) {
	r := newPointingRig(t)
	r.keepContentsFor(time.Minute)
	r.writeVersions("a", 20, largeVersion)
	r.checkpoint()
	backup := must.Get(r.Snapshot(0))
	r.wait(2 * time.Minute)
	r.wait(2 * time.Minute)
	for !backup.Done() {
		must.Get(backup.Next(1 << 20))
	}
	backup.Close()
	r.wait(0)
	must.Equal(t, len(must.Get(r.logDir.List())), 1)
}

// A parent goes on sweeping after its split. A child that copies it late must not take its own next entries for swept.
func TestAChildThatCopiesItsParentLateKeepsItsHeads(t *testing.T) {
	parent, child := newPointingRig(t), newPointingRig(t)
	parent.keepContentsFor(time.Minute)
	parent.writeVersions("a", 1, 10)
	parent.entry(func() { must.Do(parent.SaveSplitSnapshot(2, new(pb.Bequest))) })
	parent.writeVersions("other", 10, 10)
	parent.checkpoint()
	parent.wait(2 * time.Minute)

	cut, rows := must.Get(parent.Cut(0, &pb.ShardInfo{Id: 2, Last: math.MaxUint64})), child.Import()
	defer cut.Close()
	for !cut.Done() {
		must.Do(rows.Add(must.Get(cut.Next(1 << 20))))
		rows.Took(cut.Progress(), cut.Index)
	}
	must.Do(rows.Finish(cut.Point))
	child.writeVersions("head", 1, largeVersion)
	child.writeVersions("a", 20, largeVersion)
	child.checkpoint()
	child.wait(2 * time.Minute)
	child.hasContentsOfHead("head")
	_, contents := child.count()
	must.Equal(t, contents, 2)
}

// The first release could leave a child's store swept beyond its last entry. Such a store keeps its heads too.
func TestPointersBeforeTheSweptPositionAreNotLeftDangling(t *testing.T) {
	r := newPointingRig(t)
	r.keepContentsFor(time.Minute)
	r.checkpoint()
	must.Do(r.SetSwept(10))
	r.writeVersions("head", 1, largeVersion)
	r.writeVersions("a", 20, largeVersion)
	r.checkpoint()
	r.wait(2 * time.Minute)
	r.hasContentsOfHead("head")
}

func TestARetentionDropsWhatAnInterruptedCopyHasBrought(t *testing.T) {
	for _, order := range []string{"before the next begins", "while the next is under way"} {
		source, r := newPointingRig(t), newPointingRig(t)
		source.keepContentsFor(time.Minute)
		source.writeVersions("o", 20, 1<<10)
		source.checkpoint()
		rows := r.Import()
		interrupted := r.Import()
		take := func(rows *store.Import, frames int) store.Point {
			snapshot := must.Get(source.Snapshot(0))
			defer snapshot.Close()
			for ; frames > 0 && !snapshot.Done(); frames-- {
				must.Do(rows.Add(must.Get(snapshot.Next(16 << 10))))
				rows.Took(snapshot.Progress(), snapshot.Index)
			}
			must.Do(rows.Flush())
			return snapshot.Point
		}
		take(interrupted, 1)
		source.wait(2 * time.Minute)
		if order == "before the next begins" {
			rows = r.Import()
		}
		must.Do(rows.Finish(take(rows, math.MaxInt)))
		r.applied = source.applied
		r.wait(2 * time.Minute)
		r.hasContentsOfHead("o")
		if _, contents := r.count(); contents != 1 {
			t.Errorf("a copy that breaks off %s leaves the contents of %d versions", order, contents)
		}
	}
}
