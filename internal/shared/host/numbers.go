package host

import (
	"errors"
	"fmt"
	"io"
	"os"
)

// LockNumber locks one byte of an empty file. An offset has no room for the number's two lowest bits.
func (d osDir) LockNumber(beside string, n uint64) (io.Closer, error) {
	name := beside + ".lock"
	f, err := d.open(name, os.O_CREATE|os.O_EXCL)
	if errors.Is(err, os.ErrExist) {
		f, err = d.open(name, 0)
	} else if err == nil {
		LeaveToOwner(d, f, beside)
	}
	if err != nil {
		return nil, err
	}
	if err := f.lockByte(int64(n>>2), true); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", d, err), f.Close())
	}
	return f, nil
}

// IsNumberLocked tries for a shared lock on that byte.
func (d osDir) IsNumberLocked(beside string, n uint64) (bool, error) {
	f, err := os.Open(d.path(beside + ".lock"))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer f.Close()
	if err = (osFile{f}).lockByte(int64(n>>2), false); errors.Is(err, ErrLocked) {
		return true, nil
	}
	return false, err
}
