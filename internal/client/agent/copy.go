package agent

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// The recovery folder is a hidden folder beside the file. It has all that the agent needs to put the file right without the cluster:
// a copy of the good contents during a trial and after going back, with a mirror of the record, and a copy of the file during a hold.
// The check's copy of a new version lies there too. At other times there is no such folder.
// It shares the file's disk, and so its encryption, its snapshots and its free space.
// Only the file's owner may enter it. A copy is named after its SHA-256, and is durable before a record names it.
const copyPrefix = "copy-"

func (t *target) folder() string {
	return filepath.Join(filepath.Dir(t.path), fmt.Sprintf(".ledgerlock-%.8x-recovery", sha256.Sum256([]byte(filepath.Base(t.path)))))
}

func copyName(sum ledgerlock.Hash) string { return fmt.Sprintf("%s%x", copyPrefix, sum[:]) }

func (t *target) copyFile(sum ledgerlock.Hash) string {
	return filepath.Join(t.folder(), copyName(sum))
}

// owner is the ID of the user who has the file, or who will have it.
func (t *target) owner() int {
	if t.seen == nil {
		return os.Geteuid()
	}
	return host.OwnerOf(t.seen)
}

// openFolder makes the recovery folder if there is none, and gives it to a user.
func (t *target) openFolder(owner int) (host.Dir, error) {
	err := os.Mkdir(t.folder(), 0o700)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := giveFolder(t.folder(), owner); err != nil {
		_ = os.Remove(t.folder()) // An empty folder of another user's would be in the agent's way.
		return nil, err
	}
	return host.DirAt(t.folder()), t.disk.sync(host.DirAt(filepath.Dir(t.path)))
}

// giveFolder follows no link, since whoever may write the file's directory may have made one.
func giveFolder(path string, owner int) error {
	named, err := os.Lstat(path)
	if err != nil || !named.IsDir() {
		return fmt.Errorf("%s is not a folder", path)
	} else if host.OwnerOf(named) == owner {
		return nil
	}
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	if opened, _ := f.Stat(); !os.SameFile(named, opened) {
		return fmt.Errorf("%s has been replaced", path)
	}
	return errors.Join(f.Chown(owner, -1), f.Chmod(0o700))
}

// saveCopy returns once the folder durably has some contents. A zero sum stands for no file, which needs no copy.
func (t *target) saveCopy(sum ledgerlock.Hash, contents []byte) error {
	if sum.IsZero() {
		return nil
	}
	dir, err := t.openFolder(t.owner())
	if err != nil {
		return err
	} else if t.loadCopy(sum) != nil {
		return t.disk.sync(dir) // An agent that was killed may have come only as far as the rename.
	}
	return t.writeCopy(dir, copyName(sum), contents)
}

// heldCopy is where "local hold" leaves its copy. That is not in the folder, since the command can't know which user the agent runs as.
func (t *target) heldCopy() string { return t.folder() + "-held" }

// saveHeldCopy keeps a copy that is there already, since the file may have been edited since.
func (t *target) saveHeldCopy(contents []byte) error {
	if exists(t.heldCopy()) {
		return nil
	}
	return t.writeCopy(host.DirAt(filepath.Dir(t.path)), filepath.Base(t.heldCopy()), contents)
}

func (t *target) writeCopy(dir host.Dir, name string, contents []byte) error {
	return t.disk.replace(dir, name, name+".tmp", func(f host.File) error {
		_, err := f.WriteAt(contents, 0)
		if err == nil && t.access != nil {
			err = t.access.Apply(f)
		}
		return err
	})
}

// loadCopy returns nil if the folder lacks those contents.
func (t *target) loadCopy(sum ledgerlock.Hash) []byte { return t.readCopy(t.copyFile(sum), sum) }

// readCopy takes no copy from a user other than the agent's own, or the file's owner.
func (t *target) readCopy(path string, sum ledgerlock.Hash) []byte {
	if sum.IsZero() {
		return []byte{}
	}
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() > ledgerlock.MaxContents {
		return nil
	}
	if owner := host.OwnerOf(info); owner != os.Geteuid() && owner != t.owner() {
		return nil
	}
	if contents, err := os.ReadFile(path); err == nil && sha256.Sum256(contents) == sum {
		return contents
	}
	return nil
}

// spareCopies lists the folder's copies other than those of some contents.
func (t *target) spareCopies(needed ...ledgerlock.Hash) []string {
	names, _ := host.DirAt(t.folder()).List() // What can't be listed can't be removed.
	return slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, copyPrefix) || slices.ContainsFunc(needed, func(sum ledgerlock.Hash) bool { return name == copyName(sum) })
	})
}

func (t *target) removeFromFolder(names ...string) error {
	dir, err := t.openFolder(t.owner())
	for _, name := range names {
		if err == nil && exists(filepath.Join(t.folder(), name)) {
			err = t.disk.remove(dir, name)
		}
	}
	return err
}

// removeFolder removes the mirror last, so that no copy is left for an older record to find.
func (t *target) removeFolder() error {
	if !exists(t.folder()) {
		return nil
	}
	if err := t.removeFromFolder(append(t.spareCopies(), mirrorName+".tmp", mirrorName)...); err != nil {
		return err
	}
	return t.disk.remove(host.DirAt(filepath.Dir(t.path)), filepath.Base(t.folder()))
}

func (t *target) removeHeldCopy() error {
	if !exists(t.heldCopy()) {
		return nil
	}
	return t.disk.remove(host.DirAt(filepath.Dir(t.path)), filepath.Base(t.heldCopy()))
}

// tidyFolder removes what the saved record does not need. A copy that a hold has made stays for as long as the hold.
func (a *agent) tidyFolder() error {
	t, needed := &a.target, a.record.copies()
	if t.former != "" && !isClaimed(t.former) {
		_ = errors.Join(t.at(t.former).removeFolder(), t.at(t.former).removeHeldCopy()) // That directory may be gone, or read-only by now.
	}
	wasHeld := exists(t.heldCopy())
	if t.former = ""; !wasHeld && (!exists(t.folder()) || needed != nil && len(t.spareCopies(needed...)) == 0) {
		return nil
	}
	end, held := a.beginStep()
	defer end()
	switch {
	case held:
		return nil
	case needed == nil:
		return errors.Join(t.removeHeldCopy(), t.removeFolder())
	}
	return errors.Join(t.removeHeldCopy(), t.removeFromFolder(t.spareCopies(needed...)...))
}
