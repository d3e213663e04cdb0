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
// the copies that the machine asks for, each durable before a record needs it, and a mirror of the record.
// It shares the file's disk, and so its encryption, its snapshots and its free space.
//
// Anyone may list it, since a service that walks its directory may give up at a folder that it can't enter. So a copy has
// the file's own access, and a name that says nothing of its contents. It is known by its SHA-256.
const (
	copyPrefix   = "copy-"
	folderMode   = 0o755
	folderSuffix = "-recovery"
)

func (t *target) folder() string {
	return filepath.Join(filepath.Dir(t.path), fmt.Sprintf(".ledgerlock-%.8x%s", sha256.Sum256([]byte(filepath.Base(t.path))), folderSuffix))
}

// heldCopy is where "local hold" leaves its copy. That is not in the folder, since the command can't know which user the agent runs as.
func (t *target) heldCopy() string { return t.folder() + "-held" }

// owner is the ID of the user who has the file, or who will have it.
func (t *target) owner() int {
	if t.seen == nil {
		return os.Geteuid()
	}
	return host.OwnerOf(t.seen)
}

// openFolder makes the recovery folder if there is none, and gives it to a user.
func (t *target) openFolder(owner int) (host.Dir, error) {
	if err := checkNotWithinKept(t.path); err != nil {
		return nil, err
	}
	err := os.Mkdir(t.folder(), folderMode)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	if err := t.giveFolder(owner); err != nil {
		_ = os.Remove(t.folder()) // An empty folder of another user's would be in the agent's way.
		return nil, err
	}
	return host.DirAt(t.folder()), t.disk.sync(host.DirAt(filepath.Dir(t.path)))
}

// giveFolder follows no link, since whoever may write the file's directory may have made one.
func (t *target) giveFolder(owner int) error {
	path := t.folder()
	named, err := os.Lstat(path)
	if err != nil || !named.IsDir() {
		return fmt.Errorf("%s is not a folder", path)
	} else if host.OwnerOf(named) == owner && named.Mode().Perm() == folderMode {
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
	for _, name := range t.listCopies() { // Release 0.5 kept its folder closed, and named each copy after its SHA-256.
		if len(name) > 2*sha256.Size && err == nil {
			err = t.disk.move(filepath.Join(path, name), host.DirAt(path), t.freeName())
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(f.Chown(owner, -1), f.Chmod(folderMode))
}

// ballast is a file that holds room during a trial, on a file system where even a rename needs some.
func (t *target) ballast() string { return filepath.Join(t.folder(), "ballast") }

// dropBallast makes that room free at once.
func (t *target) dropBallast() {
	if os.Remove(t.ballast()) == nil {
		_ = t.disk.sync(host.DirAt(t.folder())) // The write that needs the room meets any error.
	}
}

func (t *target) listCopies() (names []string) {
	entries, _ := os.ReadDir(t.folder()) // What can't be listed can be neither read nor removed.
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), copyPrefix) && e.IsDir() == t.isDir {
			names = append(names, e.Name())
		}
	}
	return names
}

func (t *target) freeName() string {
	for n, taken := 1, t.listCopies(); ; n++ {
		if name := fmt.Sprint(copyPrefix, n); !slices.Contains(taken, name) {
			return name
		}
	}
}

// copyNames returns the name of each whole copy in the folder, by its SHA-256. A temporary file may not have been synced.
func (t *target) copyNames() map[ledgerlock.Hash]string {
	names := map[ledgerlock.Hash]string{}
	for _, name := range t.listCopies() {
		if contents := t.readCopy(filepath.Join(t.folder(), name)); contents != nil && !strings.HasSuffix(name, ".tmp") {
			names[sha256.Sum256(contents)] = name
		}
	}
	return names
}

// findCopies returns the contents of every copy, by their SHA-256. It also looks where a link led before.
// If the file is gone, it takes the file's access from a copy, which has the same.
func (t *target) findCopies() map[ledgerlock.Hash][]byte {
	places := []*target{t}
	if t.former != "" {
		places = append(places, t.at(t.former))
	}
	found := map[ledgerlock.Hash][]byte{}
	for _, at := range places {
		paths := []string{at.heldCopy()}
		for _, name := range at.listCopies() {
			if !strings.HasSuffix(name, ".tmp") {
				paths = append(paths, filepath.Join(at.folder(), name))
			}
		}
		for _, path := range paths {
			if t.seen == nil && at == t {
				t.takeAccess(path)
			}
			t.addCopy(found, path)
		}
	}
	return found
}

func (t *target) addCopy(all map[ledgerlock.Hash][]byte, path string) {
	if contents := t.readCopy(path); contents != nil {
		all[sha256.Sum256(contents)] = contents
	}
}

// heldSum returns the SHA-256 of the hold's copy. It is zero if there is none.
func (t *target) heldSum() ledgerlock.Hash {
	if contents := t.readCopy(t.heldCopy()); contents != nil {
		return sha256.Sum256(contents)
	} else if exists(t.heldCopy()) {
		return unreadable
	}
	return ledgerlock.Hash{}
}

// readCopy returns nil if there is no such copy. It takes none from a user other than the agent's own, or the file's owner.
func (t *target) readCopy(path string) []byte {
	info, err := os.Lstat(path)
	if err != nil || !t.isLike(info) || info.Size() > ledgerlock.MaxContents {
		return nil
	}
	if owner := host.OwnerOf(info); owner != os.Geteuid() && owner != t.owner() {
		return nil
	}
	read := os.ReadFile
	if t.isDir {
		read = readTree
	}
	contents, err := read(path)
	if err != nil {
		return nil
	}
	return contents
}

// saveCopy returns once the folder durably has some contents. A zero sum stands for no file, which needs no copy.
func (t *target) saveCopy(sum ledgerlock.Hash, contents []byte) error {
	if sum.IsZero() {
		return nil
	}
	dir, err := t.openFolder(t.owner())
	if err != nil {
		return err
	} else if t.copyNames()[sum] != "" {
		return t.disk.sync(dir) // An agent that was killed may have come only as far as the rename.
	}
	return t.writeCopy(dir, t.freeName(), contents)
}

// saveHeldCopy keeps a copy that is there already, since the file may have been edited since.
func (t *target) saveHeldCopy(contents []byte) error {
	if exists(t.heldCopy()) {
		return nil
	}
	return t.writeCopy(host.DirAt(filepath.Dir(t.path)), filepath.Base(t.heldCopy()), contents)
}

func (t *target) writeCopy(dir host.Dir, name string, contents []byte) error {
	if t.isDir {
		return t.replaceTree(filepath.Join(dir.String(), name), filepath.Join(dir.String(), name+".tmp"), contents, func(string) {})
	}
	return t.disk.replace(dir, name, name+".tmp", func(f host.File) error {
		_, err := f.WriteAt(contents, 0)
		if err == nil && t.access != nil {
			err = t.access.Apply(f)
		}
		return err
	})
}

// removeCopy may leave part of a tree if it is cut short. That has another SHA-256, so it passes for no copy that is needed.
func (t *target) removeCopy(dir host.Dir, name string) error {
	if path := filepath.Join(dir.String(), name); t.isDir && !strings.HasPrefix(name, mirrorName) {
		if err := errors.Join(t.disk.sync(host.DirAt(filepath.Dir(t.path))), removeTree(path)); err != nil { // A kill may have left an exchange unsynced.
			return err
		}
	}
	return t.disk.remove(dir, name)
}

// removeCopies removes the hold's copy, and those in the folder but some.
func (t *target) removeCopies(needed []ledgerlock.Hash) error {
	if exists(t.heldCopy()) {
		if err := t.removeCopy(host.DirAt(filepath.Dir(t.path)), filepath.Base(t.heldCopy())); err != nil {
			return err
		}
	}
	names := t.copyNames()
	return t.removeFromFolder(slices.DeleteFunc(t.listCopies(), func(name string) bool {
		return slices.ContainsFunc(needed, func(sum ledgerlock.Hash) bool { return names[sum] == name })
	}))
}

// removeFolder is for a file that the agent no longer keeps. The mirror goes last, so that no copy is left for an older record to find.
func (t *target) removeFolder() error {
	t.dropBallast()
	if err := t.removeCopies(nil); err != nil || !exists(t.folder()) {
		return err
	}
	if err := t.removeFromFolder([]string{mirrorName + ".tmp", mirrorName}); err != nil {
		return err
	}
	return t.disk.remove(host.DirAt(filepath.Dir(t.path)), filepath.Base(t.folder()))
}

func (t *target) removeFromFolder(names []string) error {
	if len(names) == 0 {
		return nil
	}
	dir, err := t.openFolder(t.owner())
	for _, name := range names {
		if err == nil && exists(filepath.Join(t.folder(), name)) {
			err = t.removeCopy(dir, name)
		}
	}
	return err
}
