package store

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Only the race detector sees this fail by a race.
func TestSizesAreEstimatedBesideFlushesAndCompactions(t *testing.T) {
	d := must.Get(openDB(Config{FS: vfs.NewMem(), Dir: "store", Logger: slog.New(slog.DiscardHandler)}))
	defer func() { must.Do(d.close()) }()
	const rowBytes = 8 << 10
	for round := range 200 {
		must.Do(d.write(0, true, func(_ *pebble.DB, b *pebble.Batch) error {
			return b.Set([]byte{'h', byte(round)}, make([]byte, rowBytes), nil)
		}))
		var estimates sync.WaitGroup
		for range 4 {
			estimates.Go(func() {
				size, err := bytesBetween(d.pebble, []byte{0}, []byte{0xff})
				if err != nil || size < uint64(round+1)*rowBytes {
					t.Errorf("%d rows take %d bytes: %v", round+1, size, err)
				}
			})
		}
		d.pebble.Metrics()
		estimates.Wait()
	}
	if size := must.Get(bytesBetween(d.pebble, []byte{'h', 10}, []byte{'h', 19})); size < 10*rowBytes || size > 30*rowBytes {
		t.Errorf("10 rows take %d bytes", size)
	}
}
