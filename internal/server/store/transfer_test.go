package store

import (
	"bytes"
	"log/slog"
	"math"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Pebble keeps a row that has been replaced since a snapshot apart from its key, so reading it can fail by itself.
// The asker keeps the rows that come before an error, and asks no other source for them.
func TestASnapshotPassesOnNoRowThatItCouldNotRead(t *testing.T) {
	old := bytes.Repeat([]byte("old"), 100)
	for _, kind := range []byte{contentsRow, recordsRow} {
		for goodReads, done := 0, false; !done; goodReads++ {
			left := math.MaxInt
			d := must.Get(openDB(Config{
				Dir: "store", Logger: slog.New(slog.DiscardHandler), Tune: func(o *pebble.Options) { o.DisableAutomaticCompactions = true },
				FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt {
						if left--; left < 0 {
							return syscall.EIO
						}
					}
					return nil
				})),
			}))
			set := func(key, row []byte, durable bool) {
				must.Do(d.write(0, durable, func(_ *pebble.DB, b *pebble.Batch) error { return b.Set(key, row, nil) }))
			}
			set([]byte{appliedRow}, []byte{Format, 1, 1}, false)
			set(firstOf(1).key(kind), old, false)
			snapshot := must.Get((&Store{db: d}).Snapshot(0))
			set(firstOf(1).key(kind), []byte("new"), true)

			left = goodReads
			var err error
			found := 0
			for err == nil && !snapshot.Done() {
				rows, failure := snapshot.Next(1 << 20)
				for _, row := range rows {
					if found++; !bytes.Equal(row.Value, old) {
						t.Errorf("after %d reads, the row of kind %c is passed on as %q, with the error %v", goodReads, kind, row.Value, failure)
					}
				}
				err = failure
			}
			if done = err == nil; done {
				must.Equal(t, found, 1)
			}
			must.Do(d.close())
		}
	}
}
