package store_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// rot flips a bit in each of the segments that a test picks.
func (r *rig) rot(names ...string) {
	for _, name := range names {
		segment := must.Get(host.ReadFile(r.logDir, name))
		segment[len(segment)/10] ^= 1
		must.Do(host.WriteFile(r.logDir, name, segment))
	}
}

func storedThrough(t *testing.T, index uint64) *rig {
	r := newRig(t, 0)
	r.apply(index)
	r.checkpoint()
	return r
}

func (r *rig) mendFrom(peer *rig, chunks []store.Chunk) {
	r.t.Helper()
	must.Equal(r.t, len(chunks) > 0, true)
	for _, chunk := range chunks {
		_, left, err := r.Mend(chunk, must.Get(peer.Contents(chunk)))
		must.Equal(r.t, left == 0 && err == nil, true)
	}
}

func TestDamagedContentsNeverKeepAStoreFromOpening(t *testing.T) {
	peer := storedThrough(t, 11)
	for name, damage := range map[string]func(r *rig, segments []string){
		"newest flipped": func(r *rig, segments []string) { r.rot(segments[len(segments)-1]) },
		"newest emptied": func(r *rig, segments []string) { must.Do(host.WriteFile(r.logDir, segments[len(segments)-1], nil)) },
		"oldest deleted": func(r *rig, segments []string) { must.Do(r.logDir.Remove(segments[0])) },
		"all deleted":    func(r *rig, _ []string) { r.logDir = must.Get(host.OpenDir(t.TempDir())) },
	} {
		t.Run(name, func(t *testing.T) {
			r := storedThrough(t, 11)
			r.crash()
			damage(r, must.Get(r.logDir.List()))
			must.Do(r.open())
			r.mendFrom(peer, must.Get(r.Suspect()).Damaged)
			r.holds(11)
		})
	}
}

// faultyDir fails the opening of a file when its countdown reaches 0.
type faultyDir struct {
	host.Dir
	countdown int
	err       error
}

func (d *faultyDir) Open(name string) (host.File, error) {
	if d.countdown--; d.countdown == 0 {
		return nil, d.err
	}
	return d.Dir.Open(name)
}

// scrubThroughErrors makes one whole pass. It returns the damage that it found, and how many steps failed.
func (r *rig) scrubThroughErrors() (damaged []store.Chunk, failures int) {
	for step := (store.Scrubbed{}); !step.Finished; damaged = append(damaged, step.Damaged...) {
		var err error
		if step, err = r.Scrub(4 << 10); err != nil {
			must.Equal(r.t, errors.Is(err, store.ErrCorrupt), false)
			failures++
		}
	}
	return slices.Compact(damaged), failures
}

func TestAFailedReadOfTheLogHidesNoDamageFromAScrub(t *testing.T) {
	r := newRig(t, 0)
	dir := &faultyDir{Dir: r.logDir, err: syscall.EMFILE}
	r.logDir = dir
	r.restart()
	r.apply(12)
	r.checkpoint()
	r.rot(must.Get(dir.List())...)
	want := r.scrub()
	must.Equal(t, len(want) > 1, true)
	for nth := 1; nth <= len(want); nth++ {
		dir.countdown = nth
		found, failures := r.scrubThroughErrors()
		must.Equal(t, slices.Equal(found, want) && failures == 1, true)
	}
}

func TestAFailedReadOfATableHidesNoDamageFromAScrub(t *testing.T) {
	for _, failure := range []error{syscall.EMFILE, syscall.EIO} {
		for nth, failures := 1, 1; failures > 0; nth++ {
			r, countdown := storedThrough(t, 12), 0
			r.rot(must.Get(r.logDir.List())...)
			want := r.scrub()
			must.Do(r.Close())
			r.config.FS = errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileReadAt && countdown > 0 {
					if countdown--; countdown == 0 {
						return failure
					}
				}
				return nil
			}))
			r.Store = must.Get(store.Open(r.config))
			countdown = nth
			var found []store.Chunk
			found, failures = r.scrubThroughErrors()
			must.Equal(t, slices.Equal(found, want) && (failures > 0 || nth > 1), true)
		}
	}
}

// copyPastDamage imports all that can be read of another store, and counts the placeholders.
func (r *rig) copyPastDamage(source *store.Store) (lost int) {
	snapshot, rows := must.Get(source.Snapshot(0)), r.Import()
	defer snapshot.Close()
	for snapshot.PastDamage = true; !snapshot.Done(); {
		frame := must.Get(snapshot.Next(2 << 10))
		must.Do(rows.Add(frame))
		lost += len(slices.DeleteFunc(frame, func(row *pb.Transfer_Row) bool { _, lost := store.Lost(row); return !lost }))
	}
	must.Do(rows.Finish(snapshot.Point))
	return lost
}

// unreadable counts the versions whose contents are reported as damaged. All others must be right, or dropped by a retention.
func (r *rig) unreadable(through uint64) (count int) {
	for _, s := range slices.Concat(history[:through+1]...) {
		if s.Kind != proof.Receipt {
			continue
		}
		found := must.Get(r.ByVersion(s.Object, s.Head.Version))
		if request, err := r.Request(&found); errors.As(err, new(*store.ContentsError)) {
			count++
		} else if must.Do(err); request != nil || r.retention == 0 {
			must.Equal(r.t, string(request), s.request)
		}
	}
	return count
}

func TestACopyGoesPastDamagedContentsAndIsMendedLater(t *testing.T) {
	peer := storedThrough(t, 12)
	inLog := storedThrough(t, 12)
	inLog.rot(must.Get(inLog.logDir.List())...)
	inPebble := newRig(t, 0)
	inPebble.copyFrom(peer, 1000)
	inPebble.crash()
	for _, name := range must.Get(inPebble.fs.List("shard")) {
		data := must.Get(io.ReadAll(must.Get(inPebble.fs.Open("shard/" + name))))
		if at := strings.Index(string(data), strings.Repeat("object-23", 50)); at >= 0 {
			data[at] ^= 1
			must.Get(must.Get(inPebble.fs.Create("shard/"+name, vfs.WriteCategoryUnspecified)).Write(data))
		}
	}
	must.Do(inPebble.open())

	for _, source := range []*rig{inLog, inPebble} {
		must.Do(source.Close())
		source.config.FS = errorfs.Wrap(source.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
				return syscall.EROFS
			}
			return nil
		}))
		source.Store = must.Get(store.OpenReadOnly(source.config))
		r := newRig(t, 0)
		lost := r.copyPastDamage(source.Store)
		must.Equal(t, lost > 0 && lost < 20 && r.unreadable(12) == lost, true)

		// A peer that has not asked for placeholders would take them for contents.
		snapshot := must.Get(r.Snapshot(0))
		_, err := snapshot.Next(1 << 30)
		must.Equal(t, errors.Is(err, store.ErrCorrupt), true)
		snapshot.Close()

		r.restart()
		r.mendFrom(peer, r.scrub())
		r.holds(12)
	}
}

func TestASweepGoesPastDamagedContentsAndKeepsThemMendable(t *testing.T) {
	r := newRig(t, retention)
	r.apply(11)
	r.checkpoint()
	segments := must.Get(r.logDir.List())
	for _, name := range segments {
		must.Do(host.WriteFile(r.logDir, name, nil))
	}
	r.restart()
	r.clock += 2 * retention
	r.Begin(store.Point{Index: 12, Term: 1})
	r.checkpoint()
	must.Equal(t, r.unreadable(11), objects) // the heads
	r.mendFrom(storedThrough(t, 11), r.scrub())
	must.Equal(t, r.unreadable(11), 0)
}

func TestOnlyAReplacementDeletesAStoreThatIsAside(t *testing.T) {
	r := newRig(t, 0)
	must.Do(r.Close())
	r.config.Dir = "stores/shard"
	reopen := func(move func(store.Config) error) {
		must.Do(r.Close())
		must.Do(move(r.config))
		r.Store = must.Get(store.Open(r.config))
		r.applied = r.Stored().Index
	}
	reopen(func(store.Config) error { return nil })
	for _, through := range []uint64{5, 8} { // The first replacement is damaged too.
		r.apply(through)
		r.checkpoint()
		reopen(store.Quarantine)
	}
	reopen(store.Reinstate)
	must.Do(r.DropQuarantined(r.config))
	r.holds(5)
	second := must.Get(store.OpenReadOnly(must.Get(store.Quarantined(r.config))[0]))
	must.Equal(t, second.Stored().Index, 8)
	must.Do(second.Close())

	reopen(store.Quarantine)
	must.Do(r.DropQuarantined(r.config))
	must.Equal(t, len(must.Get(store.Quarantined(r.config))), 0)
}

func TestAStoreIsReadOnlyAsOfOneCheckpointWhereverItsManifestIsCut(t *testing.T) {
	r := storedThrough(t, 5)
	r.restart() // which starts a new manifest, with a list of the tables so far
	r.apply(8)
	r.checkpoint()
	r.crash()
	r.removeManifestCopies()
	names := slices.DeleteFunc(must.Get(r.fs.List("shard")), func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") })
	path := "shard/" + slices.Max(names)
	manifest, refused := must.Get(io.ReadAll(must.Get(r.fs.Open(path)))), 0
	r.config.FS = r.fs
	for size := 1; size <= len(manifest); size += 7 {
		must.Get(must.Get(r.fs.Create(path, vfs.WriteCategoryUnspecified)).Write(manifest[:size]))
		s, err := store.OpenReadOnly(r.config)
		if err != nil {
			must.Equal(t, errors.Is(err, store.ErrCorrupt), true)
			refused++
			continue
		}
		must.Equal(t, s.Stored().Index == 5 || s.Stored().Index == 8, true)
		must.Do(s.Close())
	}
	must.Equal(t, refused > 0, true)
}

func TestAReplacedStoreStaysDeletedAfterACrash(t *testing.T) {
	r := newRig(t, 0)
	r.config.Dir = "/stores/shard"
	r.restart()
	r.close()
	must.Do(store.Quarantine(r.config))
	must.Do(r.open())
	must.Do(r.DropQuarantined(r.config))
	r.restart()
	must.Equal(t, len(must.Get(store.Quarantined(r.config))), 0)
}
