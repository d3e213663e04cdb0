package host

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"unsafe"
)

// BlockSize is the unit of a direct write.
const BlockSize = 4096

// Blocks returns a buffer of at least n bytes that is aligned for direct writes. A large one asks for huge pages:
// a disk, above all a virtual one, takes one long run of memory much faster than hundreds of scattered pages.
func Blocks(n int) []byte {
	const hugePage = 2 << 20
	if n < hugePage/8 {
		return aligned(n, BlockSize)
	}
	b := aligned((n+hugePage-1)/hugePage*hugePage, hugePage)
	adviseHuge(b)
	return b
}

func aligned(n, unit int) []byte {
	b := make([]byte, n+unit)
	skip := -int(uintptr(unsafe.Pointer(&b[0]))) & (unit - 1)
	return b[skip : skip+n : skip+n]
}

// OpenDir returns the directory at path, after making it and its parents durably if they are missing.
func OpenDir(path string) (Dir, error) {
	path = filepath.Clean(path)
	info, err := os.Stat(path)
	if err == nil && !info.IsDir() {
		return nil, fmt.Errorf("%s is not a directory", path)
	}
	if !errors.Is(err, os.ErrNotExist) {
		return osDir(path), err
	}
	parent, err := OpenDir(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	return osDir(path), parent.SyncDir()
}

// DirAt is OpenDir for a directory that must not be made. If it is missing, each use fails.
func DirAt(path string) Dir { return osDir(path) }

type osDir string

func (d osDir) String() string          { return string(d) }
func (d osDir) path(name string) string { return filepath.Join(string(d), name) }

func (d osDir) open(name string, flags int) (osFile, error) {
	f, err := os.OpenFile(d.path(name), os.O_RDWR|flags, 0o600)
	return osFile{f}, err
}

// create makes a new file. Emptying an old one would follow a link, and keep its owner and mode.
func (d osDir) create(name string) (osFile, error) {
	if err := d.Remove(name); err != nil && !errors.Is(err, os.ErrNotExist) {
		return osFile{}, err
	}
	return d.open(name, os.O_CREATE|os.O_EXCL)
}

func (d osDir) Open(name string) (File, error)   { return d.open(name, 0) }
func (d osDir) Create(name string) (File, error) { return d.create(name) }
func (d osDir) Rename(from, to string) error     { return os.Rename(d.path(from), d.path(to)) }
func (d osDir) Remove(name string) error         { return os.Remove(d.path(name)) }

func (d osDir) CreateDirect(name string, size int64) (File, error) {
	f, err := d.create(name)
	if err != nil {
		return nil, err
	}
	if err := f.makeDirect(size); err != nil {
		return nil, errors.Join(&os.PathError{Op: "allocate", Path: f.Name(), Err: err}, f.Close(), d.Remove(name))
	}
	return f, nil
}

func (d osDir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	var names []string
	for _, e := range entries {
		if !e.IsDir() {
			names = append(names, e.Name())
		}
	}
	return names, err
}

func (d osDir) SyncDir() error {
	f, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Lock locks the directory itself, so that replacing or emptying its files can't break the lock.
func (d osDir) Lock() (io.Closer, error) {
	f, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		return f, nil
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = ErrLocked
	}
	return nil, errors.Join(fmt.Errorf("%s: %w", d, err), f.Close())
}

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f osFile) chownLike(other os.FileInfo) error {
	owner := other.Sys().(*syscall.Stat_t)
	return f.Chown(int(owner.Uid), int(owner.Gid))
}
