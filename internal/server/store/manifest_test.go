package store_test

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// stoppedAfterCheckpoints returns a closed store of the whole history, whose manifest has several records.
func stoppedAfterCheckpoints(t *testing.T) *rig {
	r := storedThrough(t, 3)
	r.restart()
	for index := uint64(6); index <= 12; index += 3 {
		r.apply(index)
		r.checkpoint()
	}
	r.crash()
	r.config.FS = r.fs
	return r
}

// files returns the paths of the store's files whose names contain a word, in order.
func (r *rig) files(word string) (paths []string) {
	for _, name := range slices.Sorted(slices.Values(must.Get(r.fs.List("shard")))) {
		if strings.Contains(name, word) {
			paths = append(paths, "shard/"+name)
		}
	}
	return paths
}

// removeManifestCopies leaves the store as an earlier release would have.
func (r *rig) removeManifestCopies() {
	for _, second := range r.files("manifest-copy") {
		must.Do(r.fs.Remove(second))
	}
}

func (r *rig) read(path string) []byte { return must.Get(io.ReadAll(must.Get(r.fs.Open(path)))) }

func (r *rig) overwrite(path string, data []byte) {
	f := must.Get(r.fs.Create(path, vfs.WriteCategoryUnspecified))
	must.Get(f.Write(bytes.Clone(data)))
	must.Do(errors.Join(f.Sync(), f.Close(), must.Get(r.fs.OpenDir("shard")).Sync()))
}

// isRefusedAndReadWhole checks that the store does not open for writing, keeps its tables, and can be copied in full.
func (r *rig) isRefusedAndReadWhole(copyIt bool) {
	r.t.Helper()
	tables := r.files(".sst")
	if _, err := store.Open(r.config); !errors.Is(err, store.ErrCorrupt) || !slices.Equal(r.files(".sst"), tables) {
		r.t.Fatalf("opening it gives %v, and leaves %d of %d tables", err, len(r.files(".sst")), len(tables))
	}
	s := must.Get(store.OpenReadOnly(r.config))
	defer s.Close()
	if must.Equal(r.t, s.Stored().Index, 12); copyIt {
		copied := newRig(r.t, 0)
		must.Equal(r.t, copied.copyPastDamage(s), 0)
		copied.holds(12)
	}
}

func TestAFlippedBitAnywhereInAManifestLosesNothing(t *testing.T) {
	r := stoppedAfterCheckpoints(t)
	path := r.manifest()
	manifest := r.read(path)
	r.removeManifestCopies()
	for at := 0; at < len(manifest); at += 1 + min(at/16, 6) {
		manifest[at] ^= 1 << (at % 8)
		r.overwrite(path, manifest)
		r.isRefusedAndReadWhole(at%50 == 0)
		manifest[at] ^= 1 << (at % 8)
	}
}

// stoppedWithItsCopy is a store whose node was killed, so that what it had not synced is there too.
func stoppedWithItsCopy(t *testing.T) (r *rig, manifest, second string) {
	r = newRig(t, 0)
	for _, through := range []uint64{4, 8, 12} {
		r.apply(through)
		r.checkpoint()
	}
	must.Do(r.Close())
	r.config.FS = r.fs
	return r, r.manifest(), slices.Max(r.files("manifest-copy"))
}

func TestAHoleAnywhereInAManifestIsFilledFromItsCopy(t *testing.T) {
	r, path, second := stoppedWithItsCopy(t)
	manifest := r.read(path)
	must.Equal(t, string(r.read(second)), string(manifest))
	for at := 0; at < len(manifest)-4; at += 23 {
		holed := bytes.Clone(manifest)
		copy(holed[at:], bytes.Repeat([]byte{0xaa}, 100))
		r.overwrite(path, holed)
		r.isRefusedAndReadWhole(at%5 == 0)
	}
	r.overwrite(path, manifest)
	r.config.FS = errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Path == path && op.Kind == errorfs.OpFileRead {
			return syscall.EIO
		}
		return nil
	}))
	r.isRefusedAndReadWhole(true)
}

func TestAManifestsCopyOutlastsAPowerCut(t *testing.T) {
	r := stoppedAfterCheckpoints(t)
	holed := r.read(r.manifest())
	copy(holed[len(holed)*3/4:], bytes.Repeat([]byte{0xaa}, 16))
	r.overwrite(r.manifest(), holed)
	r.isRefusedAndReadWhole(true)
}

func TestAStoreIsReadWholeWithTheSameHoleInItsManifestAndItsCopy(t *testing.T) {
	r, first, second := stoppedWithItsCopy(t)
	holed := r.read(first)
	copy(holed[len(holed)/2:], bytes.Repeat([]byte{0xaa}, 16))
	r.overwrite(first, holed)
	r.overwrite(second, holed)
	s, broken := store.OpenReadOnly(r.config)
	if broken == nil {
		defer s.Close()
		if s.Stored().Index < 12 {
			broken = errors.New("it can be read only as it was before that record")
		}
	}
	known.Issue(t, "manifests-damaged-on-every-replica", broken)
}

func TestAManifestThatIsCutWithinARecordIsFilledFromItsCopy(t *testing.T) {
	r, path, _ := stoppedWithItsCopy(t)
	whole := r.read(path)
	for at := 0; at < len(whole); { // Each record is one piece, whose header has 7 bytes.
		end := at + 7 + int(binary.LittleEndian.Uint16(whole[at+4:]))
		for _, cut := range []int{at + 1, at + 7, end - 1} {
			r.overwrite(path, whole[:cut])
			r.isRefusedAndReadWhole(cut == end-1)
		}
		at = end
	}
	r.overwrite(path, nil)
	r.isRefusedAndReadWhole(true)
}

// recordStarts returns the offsets of a manifest's records. Each is one piece, whose header has 7 bytes.
func recordStarts(manifest []byte) (starts []int) {
	for at := 0; at < len(manifest); at += 7 + int(binary.LittleEndian.Uint16(manifest[at+4:])) {
		starts = append(starts, at)
	}
	return starts
}

func TestAManifestThatIsCutBetweenRecordsLosesNoCheckpoint(t *testing.T) {
	r, path, _ := stoppedWithItsCopy(t)
	whole := r.read(path)
	for _, at := range recordStarts(whole) {
		r.overwrite(path, whole[:at])
		r.isRefusedAndReadWhole(true)
	}
}

// A record that crosses the end of a block is two pieces, so such a cut leaves a whole piece.
func TestAManifestThatIsCutAtTheEndOfABlockLosesNoCheckpoint(t *testing.T) {
	const block = 32 << 10
	r := newRig(t, 0)
	for len(r.read(r.manifest())) <= block {
		r.entry(func() { r.SetValue(strings.Repeat("x", 3000), nil) }) // The manifest has each table's first and last keys.
		r.checkpoint()
	}
	last := r.Stored()
	must.Do(r.Close())
	r.overwrite(r.manifest(), r.read(r.manifest())[:block])
	_, err := store.Open(r.config)
	must.Equal(t, errors.Is(err, store.ErrCorrupt), true)
	r.Store = must.Get(store.OpenReadOnly(r.config))
	must.Equal(t, r.Stored(), last)
}

func TestADeletedManifestIsReadFromItsCopy(t *testing.T) {
	for _, withMarker := range []bool{false, true} {
		r, _, _ := stoppedWithItsCopy(t)
		for _, path := range r.files("MANIFEST") {
			if withMarker || !strings.Contains(path, "marker") {
				must.Do(r.fs.Remove(path))
			}
		}
		r.isRefusedAndReadWhole(true)
	}
}

// The directory was copied while it took a checkpoint: first the tables, then the manifest, and then the manifest's copy.
func TestAManifestsCopyDoesNotCountWhereItsTablesAreUnfinished(t *testing.T) {
	for _, missing := range []bool{false, true} {
		r, path, _ := stoppedWithItsCopy(t)
		whole, newest := r.read(path), slices.Max(r.files(".sst"))
		r.overwrite(path, whole[:slices.Max(recordStarts(whole))])
		if r.overwrite(newest, r.read(newest)[:100]); missing {
			must.Do(r.fs.Remove(newest))
		}
		s := must.Get(store.OpenReadOnly(r.config))
		must.Equal(t, s.Stored().Index, 8)
		must.Do(errors.Join(s.Close(), r.open()))
		r.holds(8)
	}
}

// The damage raises a table's first key, so that a look-up would pass that table over.
func TestWiderDamageToAManifestThatPassesForAFlippedBitHidesNoRow(t *testing.T) {
	r, path, second := stoppedWithItsCopy(t)
	must.Do(r.fs.Remove(second))
	manifest := r.read(path)
	name := manifest[bytes.LastIndex(manifest, []byte("applied")):]
	subtle.XORBytes(name, name, []byte{0xf1, 0x76, 0xec, 0x05}) // This changes a CRC-32C just as flipping the next bit does.
	r.overwrite(path, manifest)
	s, err := store.OpenReadOnly(r.config)
	if err == nil {
		defer s.Close()
		t.Fatalf("the store opens at entry %d, with the value %v", s.Stored().Index, must.Get(s.Value("applied")))
	}
	must.Equal(t, errors.Is(err, store.ErrCorrupt), true)
}

func TestAManifestsCopyNeverMakesASoundStoreLookDamaged(t *testing.T) {
	other, otherPath, _ := stoppedWithItsCopy(t)
	other.config.FS = other.fs
	must.Do(other.open())
	for name, change := range map[string]func(second []byte) []byte{
		"cut short":  func(b []byte) []byte { return b[:len(b)/2] },
		"damaged":    func(b []byte) []byte { clear(b[len(b)/2:][:16]); return b },
		"longer":     func(b []byte) []byte { return slices.Concat(b, b) },
		"of another": func([]byte) []byte { return other.read(max(otherPath, other.manifest())) },
	} {
		r, _, second := stoppedWithItsCopy(t)
		r.overwrite(second, change(r.read(second)))
		if err := r.open(); err != nil {
			t.Fatal(name, err)
		}
		r.holds(12)
	}
}

func TestAStoreWithoutItsEmptyFilesLosesNothing(t *testing.T) {
	for _, missing := range []string{"marker.manifest", "marker.format", "marker"} {
		r := stoppedAfterCheckpoints(t)
		for _, path := range r.files(missing) {
			must.Do(r.fs.Remove(path))
		}
		r.overwrite("shard/MANIFEST-999999", r.read(r.manifest())[:20]) // A crash has cut this one short.
		r.isRefusedAndReadWhole(true)
	}
}

// manifest returns the path of the newest.
func (r *rig) manifest() string {
	return slices.Max(slices.DeleteFunc(r.files("MANIFEST"), func(path string) bool { return strings.Contains(path, "marker") }))
}

func TestAHoleInAManifestIsDamageAndATornEndIsNot(t *testing.T) {
	r := stoppedAfterCheckpoints(t)
	path := r.manifest()
	manifest := r.read(path)
	holed := bytes.Clone(manifest)
	clear(holed[len(holed)/2:][:16])
	r.overwrite(path, holed)
	_, err := store.Open(r.config)
	must.Equal(t, errors.Is(err, store.ErrCorrupt), true)

	for _, end := range [][]byte{manifest[:5], manifest[:30], make([]byte, 100)} {
		r.overwrite(path, slices.Concat(manifest, end))
		must.Do(r.open())
		r.holds(12)
		r.crash()
	}
}

func TestTablesThatAManifestHasLostStayUntilTheyAreDropped(t *testing.T) {
	for _, keep := range []bool{false, true} {
		r := stoppedAfterCheckpoints(t)
		r.removeManifestCopies()
		path, tables := r.manifest(), r.files(".sst")
		r.overwrite(path, r.read(path)[:len(r.read(path))-3])
		for range 2 {
			must.Do(r.open())
			must.Equal(t, r.Stored().Index < 12 && r.HasUnlisted(), true)
			r.close()
			must.Equal(t, slices.Equal(r.files(".sst"), tables), true)
		}
		if must.Do(r.open()); keep {
			must.Do(r.KeepUnlisted())
		}
		r.DropUnlisted()
		r.close()
		must.Equal(t, len(r.files(".sst")) == len(tables), keep)
	}
}

func TestAScrubReadsTheManifest(t *testing.T) {
	r := storedThrough(t, 12)
	manifest := r.read(r.manifest())
	manifest[20] ^= 1
	r.overwrite(r.manifest(), manifest)
	_, err := r.Scrub(1 << 30)
	must.Equal(t, errors.Is(err, store.ErrCorrupt), true)
}

func TestAScrubFindsAManifestThatIsCutBetweenRecords(t *testing.T) {
	r := storedThrough(t, 12)
	manifest := r.read(r.manifest())
	r.overwrite(r.manifest(), manifest[:slices.Max(recordStarts(manifest))])
	_, err := r.Scrub(1 << 30)
	must.Equal(t, errors.Is(err, store.ErrCorrupt), true)
}

func TestDamagedOptionsKeepNoStoreFromOpening(t *testing.T) {
	r := stoppedAfterCheckpoints(t)
	path := slices.Max(r.files("OPTIONS"))
	r.overwrite(path, bytes.Replace(r.read(path), []byte("comparer=l"), []byte("comparer=m"), 1))
	must.Do(r.open())
	r.holds(12)
}

func TestABadSectorIsDamageToEveryReader(t *testing.T) {
	r, bad := stoppedAfterCheckpoints(t), ""
	r.config.FS = errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if bad != "" && strings.Contains(op.Path, bad) && (op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead) {
			return syscall.EIO
		}
		return nil
	}))
	bad = "MANIFEST"
	_, err := store.Open(r.config)
	must.Equal(t, errors.Is(err, store.ErrCorrupt), true)

	bad = ""
	r.Store = must.Get(store.Open(r.config))
	must.Do(r.Close())
	r.Store = must.Get(store.OpenReadOnly(r.config))
	bad = ".sst"
	_, err = r.ByVersion("object-1", 1)
	must.Equal(t, errors.Is(err, store.ErrCorrupt), true)
}

func TestContentsBehindADamagedNeighbourAreStillSent(t *testing.T) {
	r := newRig(t, 0)
	r.copyFrom(storedThrough(t, 12), 1000) // This puts all contents in Pebble.
	chunk := store.Chunk(2 * store.MaxRecords)
	whole := must.Get(r.Contents(chunk))
	r.crash()
	for _, path := range r.files(".sst") {
		if data := r.read(path); bytes.Contains(data, whole[0].Value) {
			data[bytes.Index(data, whole[0].Value)] ^= 1
			r.overwrite(path, data)
		}
	}
	must.Do(r.open())
	rows, err := r.Contents(chunk)
	must.Equal(t, errors.Is(err, store.ErrCorrupt) && len(rows) > 0, true)
	must.Equal(t, string(rows[len(rows)-1].Key), string(whole[len(whole)-1].Key))
}
