package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Pebble's own compaction is due, fails, and is picked again ahead of the one that is asked for.
func TestReclaimingSpaceEndsWhenACompactionMeetsDamage(t *testing.T) {
	files, key, value := vfs.NewMem(), namedKey(valueRow, "v"), []byte(rand.Text())
	c := Config{
		FS: files, Dir: "shard", Logger: slog.New(slog.DiscardHandler), Log: new(wal.Log).Pins(0), Elapsed: host.Real.Elapsed,
		Uncompacted: true,
		Tune:        func(o *pebble.Options) { o.MemTableSize, o.L0CompactionThreshold = 1<<20, 1 },
	}
	d := must.Get(openDB(c))
	for _, row := range [][]byte{value, nil} {
		must.Do(d.write(0, true, func(_ *pebble.DB, b *pebble.Batch) error { return b.Set(key, row, nil) }))
	}
	must.Do(d.close())
	for _, name := range slices.DeleteFunc(must.Get(files.List("shard")), func(name string) bool { return !pebblefs.IsTable(name) }) {
		table := must.Get(files.OpenReadWrite("shard/"+name, vfs.WriteCategoryUnspecified))
		if at := bytes.Index(must.Get(io.ReadAll(table)), value); at >= 0 {
			must.Get(table.WriteAt([]byte{0}, int64(at)))
		}
		must.Do(table.Close())
	}

	c.Uncompacted = false
	d = must.Get(openDB(c))
	defer func() { must.Do(d.close()) }()
	reclaim := func() {
		err := d.use(func(p *pebble.DB) error { return d.compact(p, key, keyAfter(key)) })
		must.Equal(t, errors.Is(err, ErrCorrupt) && pebble.IsCorruptionError(err), true)
	}
	reclaim()
	<-d.failed
	reclaim()
}
