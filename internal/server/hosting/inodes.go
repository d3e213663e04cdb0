package hosting

import (
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A file system with plenty of bytes can run out of inodes. So a node keeps a reserve of those too, with empty files as its ballast.

const (
	inodeBallastDir = "reserve-inodes"
	maxInodeBallast = 64
)

// measureInodes returns the zero value if the file system has no limit, or is not this machine's.
func (w *diskWatcher) measureInodes() anchoredlog.Inodes {
	if w.StoreFS != vfs.Default {
		return anchoredlog.Inodes{}
	}
	space := host.SpaceOf(w.StoreDir)
	return anchoredlog.InodesOf(space.Inodes, space.FreeInodes, w.inodeBallast)
}

// tendInodeBallast lets the ballast go once the inodes have run out, and holds it again when there are enough.
func (w *diskWatcher) tendInodeBallast(disk *anchoredlog.Disk) {
	switch removed := w.Map().Node(w.ID) == nil; {
	case w.inodeBallast > 0 && (removed || w.steady >= steadyAfter && disk.Inodes.Exhausted()):
		w.dropInodeBallast()
	case w.inodeBallast == 0 && disk.Inodes.Reserve > 0 && !disk.Short && !removed && w.Runtime.Elapsed() >= w.nextAttempt:
		dir := w.StoreFS.PathJoin(w.StoreDir, inodeBallastDir)
		for err := w.StoreFS.MkdirAll(dir, 0o700); err == nil && w.inodeBallast < min(disk.Inodes.Reserve/2, maxInodeBallast); {
			var f vfs.File
			if f, err = w.StoreFS.Create(w.StoreFS.PathJoin(dir, strconv.FormatInt(w.inodeBallast, 10)), vfs.WriteCategoryUnspecified); err == nil {
				w.inodeBallast, err = w.inodeBallast+1, f.Close()
			}
		}
	}
}

func (w *diskWatcher) dropInodeBallast() {
	_ = w.StoreFS.RemoveAll(w.StoreFS.PathJoin(w.StoreDir, inodeBallastDir)) // What is left only takes a few inodes.
	w.inodeBallast = 0
}
