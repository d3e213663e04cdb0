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
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// The last good directory itself stays beside the kept one, until a later version has passed. Going back exchanges the two again.
// So that needs no room, brings back all that no bundle can hold, and suits whoever has the old directory mounted or open.
//
// A version's directory counts only while it has the version's contents. The directory that the agent first found is not the
// agent's to keep, and its programs may go on writing to it. So the record names that one by its inode.

func (t *target) displaced() string {
	return filepath.Join(filepath.Dir(t.path), t.temporary()+"-displaced")
}

// directoryID names a directory wherever it is moved. A disk that is restored by copying gives the inode to another, which is born later.
type directoryID struct {
	Inode uint64 `json:"inode"`
	Born  int64  `json:"born_ns,omitzero"` // This is 0 if the file system does not tell.
}

func (id directoryID) IsZero() bool { return id == directoryID{} }

// likeness says how well a directory stands for an entry.
type likeness int

const (
	unlike likeness = iota
	sameID          // This counts for less than the contents, since a file system may give an ID again.
	sameContents
	sameBoth
)

// likenessOf takes a nil entry too.
func likenessOf(dir string, e *entry) likeness {
	tree, err := readTree(dir)
	switch hasContents := e != nil && err == nil && sha256.Sum256(tree) == e.Contents; {
	case hasContents && isOriginal(dir, e):
		return sameBoth
	case hasContents:
		return sameContents
	case isOriginal(dir, e):
		return sameID
	}
	return unlike
}

// isOriginal reports whether a directory is the very one that the agent found before its first version. The entry may be nil.
func isOriginal(dir string, e *entry) bool {
	return e != nil && !e.Directory.IsZero() && identifyDirectory(dir) == e.Directory
}

// errOriginalGone ends a write of the directory that the agent first found, if that has been removed and can't be made again.
var errOriginalGone = errors.New("the directory that the agent first found is gone")

// findGoodTree adds the contents of the last good directory, wherever that lies. An original that has changed can only be moved.
func (t *target) findGoodTree(good *entry, contents map[ledgerlock.Hash][]byte) {
	for _, dir := range []string{t.displaced(), t.path} {
		if tree, err := readTree(dir); good != nil && err == nil && sha256.Sum256(tree) == good.Contents {
			contents[good.Contents] = tree
		} else if isOriginal(dir, good) && contents[good.Contents] == nil {
			contents[good.Contents] = encodeTree([]node{{Path: []byte("."), Mode: notRestorable}})
		}
	}
}

// writeTrial puts a version that is on trial in the directory's place. It keeps whichever stands better for the last good one:
// the directory that it displaces, or the one that an earlier write has.
func (t *target) writeTrial(contents []byte, r *record, reached func(step string)) error {
	inPlace, aside := likenessOf(t.path, r.lastPassed()), likenessOf(t.displaced(), r.lastPassed())
	keeps := inPlace > aside || inPlace == aside && r.trial() == nil
	if good := r.lastPassed(); r.installs() && (good == nil || good.Version == 0) {
		original := t.path
		if aside > inPlace {
			original = t.displaced()
		}
		if err := checkStaysClosed(original, contents); err != nil {
			return err
		}
	}
	if !keeps {
		return t.replace(contents, reached)
	}
	return t.exchangeTree(t.path, t.displaced(), contents, reached)
}

// writeGood gives the directory a version that has passed, or the original.
func (t *target) writeGood(contents []byte, e *entry, reached func(step string)) error {
	switch inPlace, aside := likenessOf(t.path, e), likenessOf(t.displaced(), e); {
	case aside > unlike && aside >= inPlace:
		return t.bringBack()
	case !e.Directory.IsZero() && inPlace > unlike:
		return t.disk.sync(host.DirAt(filepath.Dir(t.path)))
	case checkRestorable(contents) != nil:
		return errOriginalGone
	}
	return t.replace(contents, reached)
}

// bringBack puts the displaced directory in its place again, and removes the one that was there.
func (t *target) bringBack() error {
	if err := errors.Join(checkMounts(t.path), t.giveAccess(t.displaced())); err != nil {
		return err
	}
	if err := t.disk.exchange(t.displaced(), t.path); err != nil {
		return err
	}
	t.takeAccess(t.path)
	if err := t.disk.sync(host.DirAt(filepath.Dir(t.path))); err != nil {
		return err
	}
	_ = t.discard(t.displaced()) // The next tidy meets any error.
	return nil
}

// giveAccess gives a directory the access that the kept one has now, since that may have been closed meanwhile.
func (t *target) giveAccess(dir string) error {
	if t.access == nil {
		return nil
	}
	beside, err := os.OpenRoot(filepath.Dir(dir))
	if err != nil {
		return err
	}
	defer beside.Close()
	f, err := beside.Open(filepath.Base(dir))
	if err != nil {
		return err
	}
	return errors.Join(t.access.ApplyToOpen(f), f.Sync(), f.Close())
}

// checkFitsBundle refuses a directory that no version could hold. That is most likely the wrong one, such as a database's.
func checkFitsBundle(dir string) error {
	var entries, size int64
	return filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err != nil || path == dir {
			return nil // Reading the directory meets any error.
		}
		if info, err := e.Info(); err == nil && info.Mode().IsRegular() {
			size += info.Size()
		}
		entries++
		if entries > envelope.MaxEntries || size > envelope.MaxSize {
			return fmt.Errorf("the agent would remove all that is in %s, and that is more than a version can hold, which is %d bytes in %d files and directories: "+
				"move what is not configuration elsewhere", dir, envelope.MaxSize, envelope.MaxEntries)
		}
		return nil
	})
}

// discard frees the name of a directory that the agent no longer needs. One that a mount still shows is only moved aside.
func (t *target) discard(dir string) error {
	if exists(dir) && t.isShown(dir) {
		return moveAside(dir)
	}
	return vacate(dir)
}

// tidyTrees removes what has been moved aside, and the displaced directory unless that is needed.
func (t *target) tidyTrees(needsDisplaced bool) error {
	beside := filepath.Dir(t.path)
	entries, _ := os.ReadDir(beside) // The next tidy tries again.
	for _, e := range entries {
		if dir := filepath.Join(beside, e.Name()); strings.HasPrefix(e.Name(), t.temporary()) && strings.Contains(e.Name(), asideInfix) && !t.isShown(dir) {
			_ = removeTree(dir) // It may be another user's.
		}
	}
	if needsDisplaced || !exists(t.displaced()) {
		return nil
	}
	if err := t.disk.sync(host.DirAt(beside)); err != nil { // A kill may have left an exchange unsynced.
		return err
	}
	return t.discard(t.displaced())
}

// mount is a line of some process's mountinfo. It shows root, a path within its file system, at point.
type mount struct {
	process     string
	root, point string
}

// staleMounts returns the mounts that show a directory which this one has replaced, or a part of one. A mount follows its
// directory, so it has the agent's hidden name by now. One that lay over the kept directory itself has moved away with that,
// and hides nothing.
func (t *target) staleMounts() []mount {
	name := "/" + t.temporary()
	return slices.DeleteFunc(t.disk.mounts(), func(m mount) bool { return !strings.Contains(m.root, name) || strings.Contains(m.point, name) })
}

func (t *target) isShown(dir string) bool {
	return slices.ContainsFunc(t.staleMounts(), func(m mount) bool {
		return strings.Contains(m.root+"/", "/"+filepath.Base(dir)+"/") && !strings.HasSuffix(m.root, "//deleted")
	})
}

// checkUnshown fails while some process sees an earlier directory through a mount, since that process does not have the version.
func (t *target) checkUnshown() error {
	if stale := t.staleMounts(); len(stale) > 0 {
		return fmt.Errorf("process %s still has the former directory mounted at %s: mount the directory above %s, or have the hook start the container again",
			stale[0].process, stale[0].point, t.path)
	}
	return nil
}
