package store

import (
	"bytes"
	"crypto/rand"
	"io"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A replica gives up a store in which a checkpoint fails for good, whether or not the quorum can spare it.
func TestAStoreTakesWritesAfterACompactionHasMetDamage(t *testing.T) {
	files, key, value := vfs.NewMem(), namedKey(valueRow, "v"), []byte(rand.Text())
	c := Config{
		FS: files, Dir: "shard", Logger: slog.New(slog.DiscardHandler), Log: new(wal.Log).Pins(0), Elapsed: host.Real.Elapsed,
		Tune: func(o *pebble.Options) {
			o.DisableAutomaticCompactions, o.MemTableSize, o.Levels[0].BlockSize = true, 1<<20, 1
		},
	}
	s := must.Get(Open(c))
	checkpoint := func(value []byte) error {
		s.Begin(Point{Index: s.Stored().Index + 1, Term: 1})
		s.SetValue("v", value)
		s.Retain(Retention{})
		return s.Checkpoint()()
	}
	must.Do(checkpoint(value))
	must.Do(checkpoint(nil))
	for _, name := range slices.DeleteFunc(must.Get(files.List("shard")), func(name string) bool { return !pebblefs.IsTable(name) }) {
		table := must.Get(files.OpenReadWrite("shard/"+name, vfs.WriteCategoryUnspecified))
		if at := bytes.Index(must.Get(io.ReadAll(table)), value); at >= 0 {
			must.Get(table.WriteAt([]byte{0}, int64(at)))
		}
		must.Do(table.Close())
	}
	must.Equal(t, s.CannotCompact(), false)
	must.Equal(t, IsDamage(s.db.compact(s.db.pebble, key, keyAfter(key))), true)
	<-s.db.failed
	must.Equal(t, s.CannotCompact(), true)
	must.Do(s.Close())

	c.Uncompacted, c.Tune = true, func(o *pebble.Options) { o.MemTableSize = 1 << 20 }
	s = must.Get(Open(c))
	defer func() { must.Do(s.Close()) }()
	for range 100 {
		must.Do(checkpoint(nil))
	}
	var err error
	for i := 0; i < 100 && err == nil; i++ {
		err = checkpoint(nil)
	}
	known.Issue(t, "compaction-sets-needed-store-aside", err)
}
