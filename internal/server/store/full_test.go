package store

import (
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Left to itself, Pebble makes writes wait for a flush that never succeeds, and the node would hang.
func TestWritesOnAFullDiskFail(t *testing.T) {
	full := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	d := must.Get(openDB(Config{FS: full, Dir: "store", Logger: slog.New(slog.DiscardHandler)}))
	defer func() { must.Do(d.close()) }()
	row := make([]byte, 1<<20)
	var err error
	for i := 0; err == nil && i <= 2*maxUnflushed/len(row); i++ {
		err = d.write(0, false, func(_ *pebble.DB, b *pebble.Batch) error { return b.Set(position(i).key(contentsRow), row, nil) })
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("got %v", err)
	}
}
