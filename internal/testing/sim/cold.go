package sim

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// slowReads makes each read of a node's files take time, as with a cold page cache. Its replicas then apply in
// the background for a while, and read ahead, and its copies rest.
func slowReads(p *program, d time.Duration) (undo func()) {
	disk := p.data.disk
	disk.ReadTime = d / 64 // One look-up or start makes dozens.
	return func() { disk.ReadTime = 0 }
}

// Open makes a store's reads take the time that its disk asks for.
func (f *storeFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return timedFile{file, f.disk}, nil
}

type timedFile struct {
	vfs.File
	disk *machine.Disk
}

func (f timedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.disk.ChargeRead(len(b))
	return f.File.ReadAt(b, offset)
}
