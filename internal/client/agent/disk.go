package agent

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// disk makes every change that must outlast a power cut, so that a test can cut the power during each.
// Each is durable once it returns, and each but overwrite is atomic.
type disk interface {
	replace(dir host.Dir, name, temporary string, fill func(host.File) error) error
	// overwrite changes a regular file in place.
	overwrite(dir host.Dir, name string, data []byte) error
	// remove succeeds if there is no such file.
	remove(dir host.Dir, name string) error
	// move gives a file of another directory a name in this one.
	move(from string, dir host.Dir, name string) error
	sync(dir host.Dir) error

	// flush makes a file or a directory of a new tree durable.
	flush(f *os.File) error
	// exchange swaps two trees, or renames the first if there is no second. That is durable only once their directories are synced.
	exchange(from, to string) error
	// mounts lists the mounts of parts of file systems, in every process that the agent may see.
	mounts() []mount
}

type realDisk struct{}

func (realDisk) sync(dir host.Dir) error { return dir.SyncDir() }

func (realDisk) mounts() []mount { return readMounts() }

func (realDisk) flush(f *os.File) error { return f.Sync() }

func (realDisk) exchange(from, to string) error { return exchange(from, to) }

func (realDisk) replace(dir host.Dir, name, temporary string, fill func(host.File) error) error {
	return host.Replace(dir, name, temporary, fill)
}

// overwrite opens the file within its directory, so that a link which takes its place can't lead the write elsewhere.
func (realDisk) overwrite(dir host.Dir, name string, data []byte) error {
	root, err := os.OpenRoot(dir.String())
	if err != nil {
		return err
	}
	defer root.Close()
	f, err := root.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}

func (d realDisk) move(from string, dir host.Dir, name string) error {
	if err := os.Rename(from, filepath.Join(dir.String(), name)); err != nil {
		return err
	}
	return d.sync(dir)
}

func (d realDisk) remove(dir host.Dir, name string) error {
	if err := dir.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.sync(dir)
}
