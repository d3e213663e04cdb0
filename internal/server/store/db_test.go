package store

import (
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes a damaged end of its manifest for a torn write. It may then keep its tables and forget their
// sequence numbers, so that old rows come back over newer ones.
func TestACutManifestNeverLetsOldRowsWin(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	set := func(d *db, value string, times int) {
		check(d.write(0, true, func(_ *pebble.DB, b *pebble.Batch) (err error) {
			for range times {
				err = errors.Join(err, b.Set([]byte("h"), []byte(value), nil))
			}
			return err
		}))
	}
	intact := vfs.NewMem()
	c := Config{FS: intact, Dir: "store", Logger: slog.New(slog.DiscardHandler)}
	for start := range 2 { // the second writes a new manifest
		d, err := openDB(c)
		if check(err); start == 0 {
			set(d, "old", 100)
		}
		check(d.close())
	}
	names, _ := intact.List("store")
	manifest := "store/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "MANIFEST") }))
	f, err := intact.Open(manifest)
	check(err)
	whole, err := io.ReadAll(f)
	check(errors.Join(err, f.Close()))

	for size := range len(whole) + 1 {
		c.FS = vfs.NewMem()
		_, err := vfs.Clone(intact, c.FS, "store", "store")
		check(err)
		f, err := c.FS.Create(manifest, vfs.WriteCategoryUnspecified)
		check(err)
		_, err = f.Write(slices.Clone(whole[:size]))
		check(errors.Join(err, f.Close()))

		d, err := openDB(c)
		if errors.Is(err, ErrCorrupt) && size < len(whole) {
			continue
		}
		check(err)
		set(d, "new", 1)
		check(d.write(0, true, func(_ *pebble.DB, b *pebble.Batch) (err error) {
			for range 200 {
				err = errors.Join(err, b.Set([]byte("other"), nil, nil))
			}
			return err
		}))
		if value, err := get(d.pebble, []byte("h")); string(value) != "new" {
			t.Errorf("with %d of the manifest's %d bytes, the row holds %q (%v)", size, len(whole), value, err)
		}
		check(d.close())
	}
}
