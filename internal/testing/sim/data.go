package sim

import (
	"io/fs"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

const storeDir = "store"

// data is a data directory.
type data struct {
	disk  *machine.Disk
	store *vfs.MemFS // nil except for a node
	// acknowledged is, for an anchor, the newest record of each node that it has acknowledged from this very disk.
	acknowledged map[*member]*pb.Stamp
	promises     [2]promisesFile
}

func (s *sim) newData(id pki.Identity) *data {
	d := &data{disk: s.NewDisk(id.Name)}
	if id.Role == pki.Node {
		d.store = vfs.NewCrashableMem()
	}
	return d
}

func (d *data) copy() *data { return &data{disk: d.disk.Copy(), store: d.copyStore(true)} }

// copyStore takes all or none of what is not synced: in between, Pebble's choice follows the order of a map.
func (d *data) copyStore(unsynced bool) *vfs.MemFS {
	if d.store == nil {
		return nil
	}
	config := vfs.CrashCloneCfg{}
	if unsynced {
		config = vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}
	}
	return d.store.CrashClone(config)
}

// detachStore leaves a dead process with a store of its own to close, so that none of that reaches the disk.
func (d *data) detachStore(unsynced bool) { d.store = d.copyStore(unsynced) }

// storeFiles lists, in a fixed order, the files that a shard's store needs: its tables and its newest manifest.
// Pebble removes others in the background.
func (d *data) storeFiles(dir string) (paths []string) {
	names, _ := d.store.List(dir) // none if it is missing
	slices.Sort(names)
	var manifest []string
	for _, name := range names {
		if path := d.store.PathJoin(dir, name); strings.HasSuffix(name, ".sst") {
			paths = append(paths, path)
		} else if strings.HasPrefix(name, "MANIFEST") {
			manifest = []string{path}
		}
	}
	return append(paths, manifest...)
}

// tuneStore leaves Pebble no work in the background that could change a run: it writes only in flushes
// that the node waits for.
func (s *sim) tuneStore(o *pebble.Options) {
	o.DisableAutomaticCompactions, o.MemTableSize = true, uint64(max(1<<20, 64*s.maxContents))
}

// storeFS shares the log's disk: once that is full, this process makes no more tables.
type storeFS struct {
	vfs.FS
	disk *machine.Disk
	full atomic.Bool // for good, since Pebble goes on trying in the background
}

func (f *storeFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") && (f.full.Load() || f.disk.Full) {
		f.full.Store(true)
		runtime.Gosched() // Pebble tries again at once, which on one thread would take a whole time slice at each switch of the run.
		return nil, &fs.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	file, err := f.FS.Create(name, category)
	if err == nil && (strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".tmp")) {
		file = table{file, f, name}
	}
	return file, err
}
