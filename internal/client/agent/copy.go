package agent

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// The copy holds the good contents during a trial, and for as long as the agent has gone back to them. At other times there is none.
// It is durable before a record names it. It has mode 0600, and unlike the record it stays root's in another user's state directory.
const copyName = "good"

func (r *records) copyFile() string { return filepath.Join(r.path, copyName) }

func (r *records) saveCopy(dir host.Dir, good entry, contents []byte) error {
	if r.loadCopy(good, nil) != nil {
		return r.disk.sync(dir) // An agent that was killed may have come only as far as the rename.
	}
	return r.disk.replace(dir, copyName, copyName+".tmp", func(f host.File) error {
		_, err := f.WriteAt(contents, 0)
		return err
	})
}

// loadCopy returns an entry's contents, or nil if the copy does not have them.
// It takes no copy from a user other than the agent's own, or the owner of the kept file, which may be nil.
func (r *records) loadCopy(good entry, file fs.FileInfo) []byte {
	if good.Contents.IsZero() {
		return []byte{}
	}
	info, err := os.Lstat(r.copyFile())
	if err != nil || !info.Mode().IsRegular() || info.Size() > ledgerlock.MaxContents {
		return nil
	}
	if owner := host.OwnerOf(info); owner != os.Geteuid() && (file == nil || owner != host.OwnerOf(file)) {
		return nil
	}
	if contents, err := os.ReadFile(r.copyFile()); err == nil && sha256.Sum256(contents) == good.Contents {
		return contents
	}
	return nil
}

// ownsCopy reports whether the copy has an entry's contents, and lies where no other user can exchange it.
func (r *records) ownsCopy(good entry) bool {
	for _, path := range []string{r.path, filepath.Dir(r.path), filepath.Dir(filepath.Dir(r.path))} {
		if info, err := os.Stat(path); err != nil || host.OwnerOf(info) != os.Geteuid() {
			return false
		}
	}
	return r.loadCopy(good, nil) != nil
}

func (r *records) removeCopy(dir host.Dir) (err error) {
	for _, name := range []string{copyName, copyName + ".tmp"} {
		if exists(filepath.Join(r.path, name)) {
			err = errors.Join(err, r.disk.remove(dir, name))
		}
	}
	return err
}
