package store_test

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const manyValues = 100

func valueOf(n int) string { return fmt.Sprintf("the value number %03d of a store", n) }

// withManyValues returns a rig whose values take many blocks.
func withManyValues(t *testing.T) *rig {
	r := newRig(t, 0)
	tune := r.config.Tune
	r.config.Tune = func(o *pebble.Options) { tune(o); o.Levels[0].BlockSize = 256 }
	r.restart()
	r.apply(3)
	for n := range manyValues {
		r.SetValue(fmt.Sprintf("v%03d", n), []byte(valueOf(n)))
	}
	r.checkpoint()
	return r
}

// zeroIn overwrites some text in the nth of the tables that have it, and counts those.
func (r *rig) zeroIn(nth int, text string) (tables int) {
	for _, name := range slices.Sorted(slices.Values(must.Get(r.fs.List("shard")))) {
		if path := "shard/" + name; strings.HasSuffix(name, ".sst") {
			data := must.Get(io.ReadAll(must.Get(r.fs.Open(path))))
			at := bytes.Index(data, []byte(text))
			if at < 0 {
				continue
			}
			if tables++; tables == nth {
				clear(data[at : at+len(text)])
				must.Get(must.Get(r.fs.Create(path, vfs.WriteCategoryUnspecified)).Write(data))
			}
		}
	}
	return tables
}

// copiedValues returns the values that a copy of the closed store gets.
func (r *rig) copiedValues() (map[string][]byte, error) {
	s := must.Get(store.OpenReadOnly(r.config))
	defer s.Close()
	cut, err := s.Cut(0, nil)
	if err != nil {
		return nil, err
	}
	defer cut.Close()
	values := map[string][]byte{}
	for !cut.Done() {
		rows, err := cut.Next(300)
		if err != nil {
			return nil, err
		}
		for _, row := range rows {
			store.NoteValue(values, row)
		}
	}
	return values, nil
}

func (r *rig) copiesAllValues() {
	r.t.Helper()
	values := must.Get(r.copiedValues())
	for n := range manyValues {
		must.Equal(r.t, string(values[fmt.Sprintf("v%03d", n)]), valueOf(n))
	}
}

// stop closes the store, and leaves the rig's configuration fit for opening it again.
func (r *rig) stop() {
	r.crash()
	r.config.FS = r.fs
}

func TestACopyTakesEachValueFromWhicheverRowItCanRead(t *testing.T) {
	imported := withManyValues(t)
	copied := newRig(t, 0)
	copied.config.Tune = imported.config.Tune
	copied.restart()
	copied.copyFrom(imported, 1000)
	for _, r := range []*rig{imported, copied} {
		r.stop()
		first := r.fs.CrashClone(vfs.CrashCloneCfg{})
		for table := 1; table <= 2; table++ {
			r.fs = first.CrashClone(vfs.CrashCloneCfg{})
			r.config.FS = r.fs
			must.Equal(t, r.zeroIn(table, valueOf(0)), 2)
			must.Equal(t, r.zeroIn(3-table, valueOf(40)), 2)
			must.Equal(t, r.zeroIn(table, valueOf(80)), 2)
			r.copiesAllValues()
		}
		r.zeroIn(1, valueOf(40))
		_, err := r.copiedValues()
		must.Equal(t, store.IsDamage(err), true)
	}
}

// asPreviousRelease changes a value of the closed store as that release would.
func (r *rig) asPreviousRelease(name, value string) {
	db := must.Get(pebble.Open("shard", &pebble.Options{FS: r.fs, DisableWAL: true, DisableAutomaticCompactions: true}))
	row := store.ValueRow(store.Point{Index: 3}, name, []byte(value))
	must.Do(db.Set(row.Key, row.Value, pebble.NoSync))
	must.Do(db.Flush())
	must.Do(db.Set([]byte("a"), []byte{store.Format, 3, 1}, pebble.NoSync))
	must.Do(db.Flush())
	must.Do(db.Close())
}

func TestSecondRowsThatThePreviousReleaseHasOutdatedAreNotUsed(t *testing.T) {
	const changed = "changed by the previous release"
	r := withManyValues(t)
	r.stop()
	r.asPreviousRelease("v050", changed)
	intact := r.fs.CrashClone(vfs.CrashCloneCfg{})
	must.Equal(t, r.zeroIn(1, changed), 1)
	_, err := r.copiedValues()
	must.Equal(t, store.IsDamage(err), true)

	r.fs = intact
	must.Do(r.open())
	r.apply(4)
	r.checkpoint()
	r.stop()
	must.Equal(t, r.zeroIn(1, changed), 2)
	must.Equal(t, string(must.Get(r.copiedValues())["v050"]), changed)
}
