package host

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
)

func (d osDir) openLocks(beside string) (osFile, error) {
	name := beside + ".lock"
	f, err := d.open(name, os.O_CREATE|os.O_EXCL)
	if errors.Is(err, os.ErrExist) {
		f, err = d.open(name, 0)
	} else if err == nil {
		LeaveToOwner(d, f, beside)
	}
	return f, err
}

// identityAt is past the byte of the number 0, whose lock would keep a reader out on Windows.
const identityAt = 8

// Identity is all that the file of the locks holds. It is not synced, since only running processes need it.
func (d osDir) Identity(beside string) uint64 {
	f, err := d.openLocks(beside)
	if err != nil {
		return 0
	}
	defer f.Close()
	var field [8]byte
	if _, err = f.ReadAt(field[:], identityAt); err == nil && field != [8]byte{} {
		return binary.BigEndian.Uint64(field[:])
	}
	identity := Random() | 1
	if _, err = f.WriteAt(binary.BigEndian.AppendUint64(nil, identity), identityAt); err != nil {
		return 0
	}
	return identity
}

// LockNumber locks one byte, far past the end of a file. An offset has no room for the number's two lowest bits.
func (d osDir) LockNumber(beside string, n uint64) (io.Closer, error) {
	f, err := d.openLocks(beside)
	if err != nil {
		return nil, err
	}
	if err := f.lockBytes(int64(n>>2), 1, true); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", d, err), f.Close())
	}
	return numberLock{f, int64(n >> 2)}, nil
}

type numberLock struct {
	osFile
	offset int64
}

// Close unlocks first. Closing alone would leave the lock with a child that has been forked, until that has run its program.
func (l numberLock) Close() error {
	_ = l.unlockBytes(l.offset, 1) // Closing ends the lock too, if later.
	return l.osFile.Close()
}

func (d osDir) IsNumberLocked(beside string, n uint64) (bool, error) {
	return d.IsAnyNumberLocked(beside, n, n)
}

func (d osDir) IsAnyNumberLocked(beside string, first, last uint64) (bool, error) {
	f, err := os.Open(d.path(beside + ".lock"))
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer f.Close()
	return osFile{f}.hasLockedBytes(int64(first>>2), int64(last>>2-first>>2+1))
}
