package store_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/store/pebblefs"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Every write finds the disk full at first, those of the manifest, of flushes and of compactions included.
func TestAStoreOutlastsADiskThatIsFullAtEveryWrite(t *testing.T) {
	r := newRig(t, 0)
	must.Do(r.Close())
	var writes, waits atomic.Int64
	full := errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpLink, errorfs.OpRename, errorfs.OpMkdirAll:
			if writes.Add(1)%2 == 1 {
				return syscall.ENOSPC
			}
		default:
		}
		return nil
	}))
	r.config.FS = pebblefs.WaitingForRoom(full, func(time.Duration) bool { waits.Add(1); time.Sleep(100 * time.Microsecond); return true })
	r.config.Tune = func(o *pebble.Options) { o.L0CompactionThreshold = 1 }
	r.Store = must.Get(store.Open(r.config))
	for index := uint64(1); index <= 12; index++ {
		r.apply(index)
		r.checkpoint()
	}
	must.Equal(t, waits.Load() > 50, true)
	r.restart()
	r.holds(12)
}

// lateFS finds the disk full at two syncs of every three, and then drops what they were to write.
type lateFS struct {
	vfs.FS
	syncs *atomic.Int64
}

type lateFile struct {
	vfs.File
	syncs           *atomic.Int64
	synced, written int
}

func (fs lateFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return &lateFile{File: f, syncs: fs.syncs}, err
}

func (f *lateFile) Write(b []byte) (int, error) {
	f.written += len(b)
	return f.File.Write(b)
}

func (f *lateFile) SyncTo(int64) (bool, error) { return true, f.Sync() }

func (f *lateFile) SyncData() error { return f.Sync() }

func (f *lateFile) Sync() error {
	if f.syncs.Add(1)%3 != 0 {
		must.Get(f.WriteAt(make([]byte, f.written-f.synced), int64(f.synced)))
		return syscall.ENOSPC
	}
	f.synced = f.written
	return f.File.Sync()
}

func TestAStoreOutlastsAFullDiskThatShowsOnlyAtTheSync(t *testing.T) {
	r := newRig(t, 0)
	must.Do(r.Close())
	r.config.FS = pebblefs.WaitingForRoom(lateFS{r.fs, new(atomic.Int64)}, func(time.Duration) bool { time.Sleep(100 * time.Microsecond); return true })
	r.config.Tune = func(o *pebble.Options) { o.L0CompactionThreshold = 1 }
	r.Store = must.Get(store.Open(r.config))
	for index := uint64(1); index <= 12; index++ {
		r.apply(index)
		r.checkpoint()
	}
	r.restart()
	r.holds(12)
}

func TestALargeTableOutlastsAFullDiskAtASyncOfItsFirstPart(t *testing.T) {
	files := pebblefs.WaitingForRoom(lateFS{vfs.NewMem(), new(atomic.Int64)}, func(time.Duration) bool { return true })
	f := must.Get(files.Create("table", vfs.WriteCategoryUnspecified))
	must.Get(f.Write([]byte("rows")))
	must.Get(f.SyncTo(4))
	must.Equal(t, string(must.Get(io.ReadAll(must.Get(files.Open("table"))))), "rows")
}

// droppingFS drops unsynced bytes at random, and reports that once, at the next write or sync, as NFS does.
type droppingFS struct {
	vfs.FS
	random *rand.Rand
}

type droppingFile struct {
	vfs.File
	random          *rand.Rand
	synced, written int
}

func (fs droppingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return &droppingFile{File: f, random: fs.random}, err
}

func (f *droppingFile) drop() error {
	if f.random.IntN(3) > 0 {
		return nil
	}
	from := f.synced + f.random.IntN(f.written-f.synced+1)
	must.Get(f.File.WriteAt(make([]byte, f.written-from), int64(from)))
	return syscall.ENOSPC
}

func (f *droppingFile) Write(b []byte) (int, error) {
	err := f.drop()
	if err != nil {
		b = b[:f.random.IntN(len(b))]
	}
	f.written += must.Get(f.File.Write(b))
	return len(b), err
}

func (f *droppingFile) WriteAt(b []byte, offset int64) (int, error) {
	if err := f.drop(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(b, offset)
}

func (f *droppingFile) SyncTo(int64) (bool, error) { return false, f.drop() }

func (f *droppingFile) Sync() error {
	err := f.drop()
	if err == nil {
		f.synced = f.written
	}
	return err
}

func TestAFileHasNoHoleWhicheverCallReportsTheFullDisk(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		files := pebblefs.WaitingForRoom(droppingFS{vfs.NewMem(), random}, func(time.Duration) bool { return true })
		f := must.Get(files.Create("table", vfs.WriteCategoryUnspecified))
		var want string
		for i := range 20 {
			row := fmt.Sprint("row ", i, ",")
			must.Equal(t, must.Get(f.Write([]byte(row))), len(row))
			want += row
			switch random.IntN(8) {
			case 0:
				must.Do(f.Sync())
			case 1:
				must.Get(f.SyncTo(int64(len(want))))
			}
		}
		must.Do(f.Sync())
		must.Equal(t, string(must.Get(io.ReadAll(must.Get(files.Open("table"))))), want)
	}
}

func TestAStoreOutlastsAFullDiskAtTheSyncOfADirectory(t *testing.T) {
	for _, dropped := range []bool{false, true} {
		var failed atomic.Bool
		disk := vfs.NewMem()
		full := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileSync || failed.Swap(true) {
				return nil
			}
			if dropped {
				must.Do(disk.Remove("store/table"))
			}
			return syscall.ENOSPC
		}))
		files := pebblefs.WaitingForRoom(full, func(time.Duration) bool { return true })
		must.Do(files.MkdirAll("store", 0o700))
		must.Do(must.Get(files.Create("store/incoming", vfs.WriteCategoryUnspecified)).Close())
		must.Do(files.Link("store/incoming", "store/linked"))
		must.Do(files.Rename("store/linked", "store/table"))
		must.Do(files.Remove("store/incoming"))
		dir := must.Get(files.OpenDir("store"))
		must.Equal(t, dir.Sync() != nil, dropped)
		must.Equal(t, dir.Sync() != nil, dropped)
	}
}

// crampedFS has no room for a compaction's table while full is set.
type crampedFS struct {
	vfs.FS
	full *atomic.Bool
}

func (fs crampedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == pebblefs.CompactionCategory && fs.full.Load() {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(name, category)
}

// A snapshot that is open during a sweep makes the compaction as large as all that was dropped. A full node writes
// no more rows, so nothing else would make Pebble give that space back.
func TestAReclaimThatFoundNoRoomIsRepeated(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r, full := newRig(t, 0), new(atomic.Bool)
		r.close()
		var err error
		r.log, _, err = wal.Open(r.logDir, 1<<30) // No segment is dense enough to point into.
		must.Do(err)
		r.config.Log = r.log.Pins(0)
		open := func() {
			r.config.FS = pebblefs.WaitingForRoom(crampedFS{r.fs, full}, func(time.Duration) bool { time.Sleep(time.Millisecond); return true })
			r.config.Tune, r.config.Bulk = nil, 0
			r.Store = must.Get(store.Open(r.config))
			r.Advise(store.Advice{Urgent: true, Contents: new(time.Minute)})
		}
		tables := func() (size int64) {
			for _, name := range must.Get(r.fs.List("shard")) {
				if info, err := r.fs.Stat("shard/" + name); err == nil && pebblefs.IsTable(name) {
					size += info.Size()
				}
			}
			return size
		}
		open()
		r.writeVersions("o", 40, 100<<10)
		r.checkpoint()
		before := tables()
		r.clock += time.Hour
		full.Store(true)
		r.collectAll()
		must.Equal(t, tables() >= before, true)
		if restarts {
			must.Do(r.Close())
			open()
		}
		full.Store(false)
		r.collectAll()
		must.Do(r.Close()) // This waits for Pebble to delete its files.
		if after := tables(); after > before/10 {
			t.Errorf("with a restart (%v), the tables went from %d bytes to %d", restarts, before, after)
		}
	}
}
