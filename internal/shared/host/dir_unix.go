//go:build unix

package host

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

func (d osDir) openFile(name string, flags int) (*os.File, error) {
	return os.OpenFile(d.path(name), flags, 0o600)
}

func (d osDir) Rename(from, to string) error { return os.Rename(d.path(from), d.path(to)) }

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
		return dirLock{f}, nil
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = ErrLocked
	}
	return nil, errors.Join(fmt.Errorf("%s: %w", d, err), f.Close())
}

type dirLock struct{ *os.File }

// Close unlocks first. Closing alone would leave the lock with a child that has been forked, until that has run its program.
func (l dirLock) Close() error {
	_ = syscall.Flock(int(l.Fd()), syscall.LOCK_UN) // This fails only if the file is closed already.
	return l.File.Close()
}

func (f osFile) chownLike(other os.FileInfo) error {
	owner := other.Sys().(*syscall.Stat_t)
	return f.Chown(int(owner.Uid), int(owner.Gid))
}

// OwnerOf returns the ID of the user who owns a file.
func OwnerOf(info os.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }
