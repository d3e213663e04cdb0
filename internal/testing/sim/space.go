package sim

import (
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// limitDisk leaves a machine, or every node, anything from no space to a little more than its reserve. What it writes then fills the rest.
func (s *sim) limitDisk(p *program, _ scene) bool {
	victims, lasts := []*program{p}, s.downtime()+s.elections(1, 12)
	if p.Role == pki.Node && s.Chance(0.5) {
		victims = s.programs(pki.Node)
	}
	size := int64(pick(s, 256<<10, 2<<20) + 32*s.maxContents)
	for _, victim := range victims {
		disk, reserves := victim.data.disk, pick(s, 0, 0.3, 0.7, 1, 1, 1.2)+s.Rand.Float64()/10
		disk.Limit(size, int64(reserves*float64(anchoredlog.ReserveOf(size))))
		s.until(lasts, func() { disk.Limit(0, 0) })
	}
	return true
}

// GetDiskUsage answers only the node. Pebble asks too, about a store's own directory, from goroutines that no seed orders.
func (f *storeFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if path != storeDir {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	size, free := f.disk.Space()
	return vfs.DiskUsage{TotalBytes: uint64(size), AvailBytes: uint64(free), UsedBytes: uint64(size - free)}, nil
}

// table is a file of a store that takes its space from the log's disk.
type table struct {
	vfs.File
	fs   *storeFS
	name string
}

func (t table) Write(b []byte) (int, error) {
	if t.fs.full.Load() || !t.fs.disk.Take(int64(len(b))) {
		t.fs.full.Store(true)
		return 0, &fs.PathError{Op: "write", Path: t.name, Err: syscall.ENOSPC}
	}
	return t.File.Write(b)
}
