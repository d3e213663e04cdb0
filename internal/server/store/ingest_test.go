package store_test

import (
	"errors"
	"math"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
)

// failing restarts the store on a disk that fails what inject says.
func (r *rig) failing(inject errorfs.InjectorFunc) {
	r.config.Tune = func(o *pebble.Options) { o.FS, o.DisableAutomaticCompactions = errorfs.Wrap(o.FS, inject), true }
	r.restart()
}

// Records that have a file of their own are in place before the flush of the rest.
func TestACheckpointWhoseFlushFailsChangesNothing(t *testing.T) {
	for _, bulk := range []int{0, math.MaxInt} {
		r := newRig(t, 0)
		r.apply(5)
		r.checkpoint()
		r.bulks = []int{bulk}
		r.failing(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		})
		r.apply(9)
		if err := r.Checkpoint()(); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, store.ErrCorrupt) {
			t.Fatalf("a checkpoint on a full disk: %v", err)
		}
		r.failing(func(errorfs.Op) error { return nil })
		r.holds(5)
		r.apply(7) // so the next file overlaps that one
		r.checkpoint()
		r.restart()
		r.holds(7)
	}
}
