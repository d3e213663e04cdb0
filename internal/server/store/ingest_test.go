package store_test

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"strings"
	"sync/atomic"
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

// countingFS has no room for large incoming files or tables of compactions, and counts those that are open.
type countingFS struct {
	vfs.FS
	open *atomic.Int64
}

func (fs countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, pebblefs.Incoming) && category != pebblefs.CompactionCategory {
		return file, err
	}
	fs.open.Add(1)
	return &fullFile{File: file, open: fs.open}, nil
}

// fullFile has room for one write.
type fullFile struct {
	vfs.File
	open   *atomic.Int64
	writes int
}

func (f *fullFile) Write(b []byte) (int, error) {
	if f.writes++; f.writes > 1 {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(b)
}

func (f *fullFile) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

func TestAFileThatDoesNotFitIsClosedSoThatItsSpaceComesBack(t *testing.T) {
	var open atomic.Int64
	p := must.Get(store.Plant(store.Config{
		FS: countingFS{vfs.NewMem(), &open}, Dir: "store", Logger: slog.Default(), Elapsed: func() time.Duration { return 0 },
	}, 1<<20, nil))
	defer p.Close()
	frame := new(pb.Transfer)
	for entry := range uint64(64) {
		frame.Rows = append(frame.Rows, &pb.Transfer_Row{Key: binary.BigEndian.AppendUint64([]byte{'c'}, (entry+1)*store.MaxRecords), Value: make([]byte, 16<<10)})
	}
	if err := p.Add(frame, store.Point{Index: 64}); !errors.Is(err, syscall.ENOSPC) || open.Load() != 0 {
		t.Fatalf("a full disk gives %v, and leaves %d files open", err, open.Load())
	}
}

func TestTheTableOfACompactionThatIsPutOffIsClosedToo(t *testing.T) {
	r, putOff := newRig(t, 0), make(chan struct{}, 1)
	must.Do(r.Close())
	var open atomic.Int64
	r.config.FS = pebblefs.WaitingForRoom(countingFS{r.fs, &open}, func(time.Duration) bool {
		select {
		case putOff <- struct{}{}:
		default:
		}
		time.Sleep(time.Millisecond)
		return true
	})
	r.config.Tune, r.config.Bulk = func(o *pebble.Options) { o.L0CompactionThreshold = 1 }, math.MaxInt
	r.Store = must.Get(store.Open(r.config))
	for index := range uint64(2) { // The table is large enough to fail at a write, which leaves its only sync to Close.
		r.Begin(store.Point{Index: index + 1, Term: 1})
		for _, name := range strings.Fields("a b c d e f g h i j k l") {
			value := make([]byte, 100<<10)
			rand.Read(value)
			r.SetValue(name, value)
		}
		r.Retain(store.Retention{})
		must.Do(r.Checkpoint()())
	}
	<-putOff
	must.Do(r.Close())
	must.Equal(t, open.Load(), 0)
}
