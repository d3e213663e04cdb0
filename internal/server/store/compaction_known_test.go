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

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A replica gives up a store in which a checkpoint fails, whether or not the quorum can spare it.
func TestAStoreTakesWritesAfterACompactionHasMetDamage(t *testing.T) {
	files, key, value := vfs.NewMem(), namedKey(objectRow, "o"), []byte(rand.Text())
	d := must.Get(openDB(Config{FS: files, Dir: "shard", Logger: slog.New(slog.DiscardHandler), Tune: func(o *pebble.Options) { o.DisableAutomaticCompactions = true }}))
	defer func() { must.Do(d.close()) }()
	set := func(value []byte) error {
		return d.write(0, true, func(_ *pebble.DB, b *pebble.Batch) error { return b.Set(key, value, nil) })
	}
	must.Do(set(value))
	names := must.Get(files.List("shard"))
	table := must.Get(files.OpenReadWrite("shard/"+names[slices.IndexFunc(names, isTable)], vfs.WriteCategoryUnspecified))
	must.Get(table.WriteAt([]byte{0}, int64(bytes.Index(must.Get(io.ReadAll(table)), value))))
	must.Do(table.Close())
	must.Do(set(nil))
	must.Equal(t, IsDamage(d.compact(d.pebble, key, keyAfter(key))), true)
	var err error
	for i := 0; i < 1000 && err == nil; i++ { // A write succeeds if its flush ends before it begins to wait.
		err = set(nil)
	}
	known.Issue(t, "compaction-sets-needed-store-aside", err)
}
