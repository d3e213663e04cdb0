package agent

import (
	"errors"
	"io/fs"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// disk makes every change that must outlast a power cut, so that a test can cut the power during each.
// Both changes are atomic, and are durable once they return.
type disk interface {
	replace(dir host.Dir, name, temporary string, fill func(host.File) error) error
	// remove succeeds if there is no such file.
	remove(dir host.Dir, name string) error
	sync(dir host.Dir) error
}

type realDisk struct{}

func (realDisk) sync(dir host.Dir) error { return dir.SyncDir() }

func (realDisk) replace(dir host.Dir, name, temporary string, fill func(host.File) error) error {
	return host.Replace(dir, name, temporary, fill)
}

func (d realDisk) remove(dir host.Dir, name string) error {
	if err := dir.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.sync(dir)
}
