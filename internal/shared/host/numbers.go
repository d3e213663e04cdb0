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
	if err := f.lockBytes(int64(n>>2), 1, true); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", d, err), f.Close())
	}
	return f, nil
}

func (d osDir) IsNumberLocked(beside string, n uint64) (bool, error) {
	return d.IsAnyNumberLocked(beside, n, n)
}

// IsAnyNumberLocked tries for a shared lock on those bytes.
func (d osDir) IsAnyNumberLocked(beside string, first, last uint64) (bool, error) {
	f, err := os.Open(d.path(beside + ".lock"))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer f.Close()
	if err = (osFile{f}).lockBytes(int64(first>>2), int64(last>>2-first>>2+1), false); errors.Is(err, ErrLocked) {
		return true, nil
	}
	return false, err
}
