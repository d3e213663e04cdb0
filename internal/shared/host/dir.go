package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"unsafe"
)

// A direct write is made of whole blocks. Some devices need several at once, up to maxWriteUnit bytes.
const BlockSize, maxWriteUnit = 4096, 64 << 10

// WriteUnit is what the offsets and sizes of writes to a file from CreateDirect must be multiples of. It is whole blocks.
func WriteUnit(f File) int {
	if device, ok := f.(interface{ Alignment() int }); ok {
		return max(device.Alignment(), BlockSize)
	}
	return BlockSize
}

// Blocks returns a buffer of at least n bytes that is aligned for direct writes. A large one asks for huge pages:
// a disk, above all a virtual one, takes one long run of memory much faster than hundreds of scattered pages.
func Blocks(n int) []byte {
	const hugePage = 2 << 20
	if n < hugePage/8 {
		return aligned(n, maxWriteUnit)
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
	f, err := d.openFile(name, os.O_RDWR|flags)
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
func (d osDir) Remove(name string) error         { return os.Remove(d.path(name)) }

func (d osDir) CreateDirect(name string, size int64) (File, error) {
	f, err := d.create(name)
	if err != nil {
		return nil, err
	}
	if err := f.makeDirect(size); err != nil {
		return nil, errors.Join(&os.PathError{Op: "allocate", Path: f.Name(), Err: err}, f.Close(), d.Remove(name))
	}
	return &directFile{osFile: f, size: size}, nil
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

type osFile struct{ *os.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
