package store_test

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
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

// countingFS counts the incoming files that are open.
type countingFS struct {
	vfs.FS
	open *int
}

func (fs countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, pebblefs.Incoming) {
		return file, err
	}
	*fs.open++
	return &fullFile{File: file, open: fs.open}, nil
}

// fullFile takes one write, and can't sync that.
type fullFile struct {
	vfs.File
	open    *int
	written bool
}

func (f *fullFile) Write(b []byte) (int, error) {
	if f.written {
		return 0, syscall.ENOSPC
	}
	f.written = true
	return len(b), nil
}

func (*fullFile) Sync() error     { return syscall.ENOSPC }
func (*fullFile) SyncData() error { return syscall.ENOSPC }

func (f *fullFile) Close() error {
	*f.open--
	return f.File.Close()
}

func TestAFileThatDoesNotFitIsClosedSoThatItsSpaceComesBack(t *testing.T) {
	open := 0
	p := must.Get(store.Plant(store.Config{
		FS: vfs.NewMem(), Dir: "store", Logger: slog.Default(), Elapsed: func() time.Duration { return 0 },
		Tune: func(o *pebble.Options) { o.FS = countingFS{o.FS, &open} },
	}, 1<<20, nil))
	defer p.Close()
	frame := new(pb.Transfer)
	for entry := range uint64(64) {
		frame.Rows = append(frame.Rows, &pb.Transfer_Row{Key: binary.BigEndian.AppendUint64([]byte{'c'}, (entry+1)*store.MaxRecords), Value: make([]byte, 16<<10)})
	}
	if err := p.Add(frame, store.Point{Index: 64}); !errors.Is(err, syscall.ENOSPC) || open != 0 {
		t.Fatalf("a full disk gives %v, and leaves %d files open", err, open)
	}
}
