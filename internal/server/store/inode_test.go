package store_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAStoreWithADamagedInodeIsReplaced(t *testing.T) {
	r := storedThrough(t, 12)
	must.Do(r.Close())
	r.config.Dir = "/shard" // A store is quarantined in its parent directory.
	r.config.FS = errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemoveAll || op.Kind == errorfs.OpStat && strings.HasSuffix(op.Path, ".sst") {
			return syscall.EBADMSG
		}
		return nil
	}))
	_, err := store.Open(r.config)
	must.Equal(t, errors.Is(err, store.ErrCorrupt), true)
	must.Do(store.Quarantine(r.config))
	r.Store = must.Get(store.Open(r.config))
	must.Do(r.DropQuarantined(r.config))
	must.Equal(t, len(must.Get(store.Quarantined(r.config))), 0)
}
