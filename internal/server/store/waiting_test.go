package store

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func openInMemory(t *testing.T, c Config) *db {
	c.FS, c.Dir, c.Elapsed = vfs.NewMem(), "store", func() time.Duration { return 0 }
	d := must.Get(openDB(c))
	t.Cleanup(func() { must.Do(d.close()) })
	return d
}

// A waiting writer of a lock holds up its later readers, so collection would pass a copy's slow read on to every commit.
func TestALookUpDoesNotWaitForCollectionThatWaitsForACopy(t *testing.T) {
	d := openInMemory(t, Config{})
	quiet := make(chan bool)
	must.Do(d.use(func(*pebble.DB) error {
		go func() { quiet <- d.quiet() }()
		for d.following.TryRLock() {
			d.following.RUnlock()
			time.Sleep(time.Millisecond)
		}
		_, err := d.getNamed(objectRow, "any")
		return err
	}))
	must.Equal(t, <-quiet, true)
}

func TestCompactionsRestUnlessSomebodyWaitsForThem(t *testing.T) {
	var rests atomic.Int64
	d := openInMemory(t, Config{Rest: func(time.Duration) { rests.Add(1) }, Tune: func(o *pebble.Options) { o.DisableAutomaticCompactions = true }})
	from, to := []byte{contentsRow}, []byte{contentsRow + 1}
	overwrite := func() {
		must.Do(d.write(0, true, func(_ *pebble.DB, b *pebble.Batch) error {
			for at := range position(64) {
				_ = b.Set(at.key(contentsRow), make([]byte, compactionStep/16), nil)
			}
			return nil
		}))
	}
	overwrite()
	overwrite()
	must.Do(d.compact(d.pebble, from, to))
	must.Equal(t, rests.Load(), 0)

	overwrite()
	must.Do(d.pebble.Compact(t.Context(), from, to, false))
	must.Equal(t, rests.Load() > 0, true)
}
