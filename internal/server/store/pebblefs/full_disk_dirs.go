package pebblefs

import (
	"fmt"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A directory has no bytes to write again. So after its sync has found no room, a store does what a new process would:
// it syncs again, and goes by the names that are there. If the system has dropped a new one, the sync fails.

// newNames are the names that no sync of their directory has covered yet.
type newNames struct {
	wasFull atomic.Bool // Some directory's sync has found no room.

	mu    sync.Mutex
	paths map[string]uint64 // Each has its number among all that were added.
	added atomic.Uint64
}

func (n *newNames) add(path string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.paths[filepath.Clean(path)] = n.added.Add(1)
}

// forget comes before a path, and all below it, is removed.
func (n *newNames) forget(path string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	path = filepath.Clean(path)
	maps.DeleteFunc(n.paths, func(p string, _ uint64) bool {
		return p == path || strings.HasPrefix(p, path+string(filepath.Separator))
	})
}

// cover follows a sync of a directory that began when so many names had been added.
func (n *newNames) cover(files vfs.FS, dir string, added uint64) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	for path, number := range n.paths {
		if number > added || filepath.Dir(path) != dir {
			continue
		}
		if n.wasFull.Load() {
			if _, err := files.Stat(path); err != nil {
				return fmt.Errorf("a new file did not outlast a full disk: %w", err)
			}
		}
		delete(n.paths, path)
	}
	return nil
}

func (fs waitingFS) makeName(path string, write func() error) error {
	err := fs.retry(write)
	if err == nil {
		fs.names.add(path)
	}
	return err
}

func (fs waitingFS) Remove(path string) error {
	fs.names.forget(path)
	return fs.FS.Remove(path)
}

func (fs waitingFS) RemoveAll(path string) error {
	fs.names.forget(path)
	return fs.FS.RemoveAll(path)
}

func (fs waitingFS) OpenDir(path string) (vfs.File, error) {
	dir, err := fs.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return waitingDir{dir, fs, filepath.Clean(path)}, nil
}

type waitingDir struct {
	vfs.File
	fs   waitingFS
	path string
}

func (d waitingDir) Sync() error {
	added := d.fs.names.added.Load()
	err := d.fs.retry(func() error {
		err := d.File.Sync()
		if host.NoRoom(err) {
			d.fs.names.wasFull.Store(true)
		}
		return err
	})
	if err != nil {
		return err
	}
	return d.fs.names.cover(d.fs.FS, d.path, added)
}
