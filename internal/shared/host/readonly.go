package host

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// IsReadOnly reports whether an error says that this process may not write there.
func IsReadOnly(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

// OpenReadOnly opens a file without needing the right to write it.
func OpenReadOnly(dir Dir, name string) (File, error) {
	d, onThisMachine := dir.(osDir)
	if !onThisMachine {
		return dir.Open(name)
	}
	f, err := os.Open(d.path(name))
	return osFile{f}, err
}
