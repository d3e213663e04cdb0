package pebblefs

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A read that fails twice in a row with an I/O error has met a bad sector or inode. That is damage, like a wrong checksum, whoever
// was reading. A write's error says nothing of what the store holds, so this is decided here and not by the store.

type sectorFS struct{ vfs.FS }

func (fs sectorFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, badSector(err, func() error {
			f, err := fs.FS.Open(name, opts...)
			if err != nil {
				return err
			}
			return f.Close()
		})
	}
	return sectorFile{f}, nil
}

func (fs sectorFS) Stat(name string) (vfs.FileInfo, error) {
	info, err := fs.FS.Stat(name)
	return info, badSector(err, func() error {
		_, err := fs.FS.Stat(name)
		return err
	})
}

func (fs sectorFS) List(dir string) ([]string, error) {
	names, err := fs.FS.List(dir)
	return names, badSector(err, func() error {
		_, err := fs.FS.List(dir)
		return err
	})
}

type sectorFile struct{ vfs.File }

func (f sectorFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	err = badSector(err, func() error {
		_, err := f.File.ReadAt(b, offset)
		return err
	})
	if errors.Is(err, ErrCorrupt) { // A salvage tells one damaged block from the next by its error.
		err = fmt.Errorf("%w, at offset %d", err, offset)
	}
	return n, err
}

func (f sectorFile) Read(b []byte) (int, error) {
	n, err := f.File.Read(b)
	return n, badSector(err, func() error {
		_, err := f.File.Read(b[n:])
		return err
	})
}

// badSector returns a read's error, as damage if the read fails again in the same way.
func badSector(err error, again func() error) error {
	if host.Damaged(err) && host.Damaged(again()) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
