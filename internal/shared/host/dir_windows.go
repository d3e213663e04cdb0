package host

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/windows"
)

// A state directory's log is replaced while it is open. Windows allows that only for the opens and renames of an os.Root.

func (d osDir) openFile(name string, flags int) (*os.File, error) {
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return nil, err
	}
	defer root.Close()
	return root.OpenFile(name, flags, 0o600)
}

func (d osDir) Rename(from, to string) error {
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return err
	}
	defer root.Close()
	return root.Rename(from, to)
}

func (d osDir) SyncDir() error {
	f, err := os.OpenFile(string(d), os.O_WRONLY|windows.O_FILE_FLAG_BACKUP_SEMANTICS, 0)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Lock locks a file in the directory, since Windows can't lock a directory. Nobody can delete that file while it is open.
func (d osDir) Lock() (io.Closer, error) {
	f, err := os.OpenFile(d.path(".lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	const flags = windows.LOCKFILE_EXCLUSIVE_LOCK | windows.LOCKFILE_FAIL_IMMEDIATELY
	if err = windows.LockFileEx(windows.Handle(f.Fd()), flags, 0, 1, 0, new(windows.Overlapped)); err == nil {
		return f, nil
	}
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		err = ErrLocked
	}
	return nil, errors.Join(fmt.Errorf("%s: %w", d, err), f.Close())
}

// chownLike fails, since a new file would have its directory's access control list in place of the other's.
func (osFile) chownLike(os.FileInfo) error { return errors.ErrUnsupported }

// OwnerOf returns what os.Geteuid does, since Windows has no user IDs.
func OwnerOf(os.FileInfo) int { return -1 }
