package folder

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// ReadOnly is a directory whose files are only read, as on a write-protected disk.
func ReadOnly(path string) host.Dir { return readOnlyDir{host.DirAt(path)} }

type readOnlyDir struct{ host.Dir }

func (d readOnlyDir) Open(name string) (host.File, error) {
	f, err := os.Open(filepath.Join(d.String(), name))
	return readOnlyFile{f}, err
}

func (readOnlyDir) SyncDir() error { return nil }

type readOnlyFile struct{ *os.File }

func (f readOnlyFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (readOnlyFile) Sync() error { return nil }

// OnReadOnlyDisk reports whether any of a node's data directory is on a file system that refuses all writes.
func OnReadOnlyDisk(folder string) bool {
	return slices.ContainsFunc([]string{".", LogDir, StoreDir}, func(dir string) bool {
		// On any other, this finds no such file.
		return errors.Is(os.Remove(filepath.Join(folder, DataDir, dir, "no-such-file")), syscall.EROFS)
	})
}
