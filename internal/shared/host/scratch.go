package host

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// A scratch directory is named by a prefix and a number. Its maker locks it while it is empty, and holds the lock for as long as it needs it.

// MakeScratch makes a scratch directory in another, after it has removed any that killed processes have left there.
func MakeScratch(parent, prefix string) (path string, remove func(), err error) {
	_ = RemoveAbandonedScratch(parent, prefix) // Another user's leftovers must not stop this process.
	if path, err = os.MkdirTemp(parent, prefix); err != nil {
		return "", nil, err
	}
	lock, err := DirAt(path).Lock()
	if err != nil {
		return "", nil, errors.Join(err, os.RemoveAll(path))
	}
	return path, func() { _, _ = lock.Close(), os.RemoveAll(path) }, nil // The next maker removes whatever stays.
}

// RemoveAbandonedScratch deletes the scratch directories with a prefix that killed processes have left in a directory.
func RemoveAbandonedScratch(parent, prefix string) error {
	entries, err := os.ReadDir(parent)
	for _, entry := range entries {
		number, ok := strings.CutPrefix(entry.Name(), prefix)
		if !ok || !entry.IsDir() || number == "" || strings.Trim(number, "0123456789") != "" {
			continue
		}
		path := filepath.Join(parent, entry.Name())
		if inside, _ := os.ReadDir(path); len(inside) == 0 { // Its maker may be about to lock it.
			continue
		}
		if lock, failure := DirAt(path).Lock(); failure == nil {
			err = errors.Join(err, lock.Close(), os.RemoveAll(path))
		}
	}
	return err
}
