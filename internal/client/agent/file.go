package agent

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// target is the file that the agent keeps.
type target struct {
	named  string // This is the absolute path that the user gave, which may go through links.
	path   string
	isDir  bool
	former string // A link led here before, so this may still have a recovery folder. It is usually empty.
	disk   disk
	seen   fs.FileInfo  // This is the file as it was last read or written. It is nil if the file has never existed.
	access *host.Access // This is the file's last known access. It is nil if the file has never existed.
}

// findTarget follows symbolic links, so that they stay links. The file need not exist, but its directory must.
func findTarget(path string) (t target, err error) {
	t.disk = realDisk{}
	if t.named, err = host.Abs(path); err == nil {
		t.named = cmp.Or(strings.TrimRight(t.named, "/"), "/")
		t.path, err = resolveLinks(t.named)
	}
	return t, err
}

// at returns the same file at another path.
func (t *target) at(path string) *target {
	other := *t
	other.path = path
	return &other
}

func resolveLinks(path string) (string, error) {
	const maxLinks = 40
	for range maxLinks {
		dir, name := filepath.Split(path)
		dir, err := filepath.EvalSymlinks(dir)
		if err != nil {
			return "", fmt.Errorf("the directory of %s must exist: %w", path, err)
		}
		path = filepath.Join(dir, name)
		if info, err := os.Lstat(path); err != nil || info.Mode()&fs.ModeSymlink == 0 {
			return path, nil // Reading the file reports any error but its absence.
		}
		if path, err = os.Readlink(path); err != nil {
			return "", err
		} else if !filepath.IsAbs(path) {
			path = dir + string(filepath.Separator) + path // Join would take a ".." to undo the link before it.
		}
		path = cmp.Or(strings.TrimRight(path, "/"), "/")
	}
	return "", fmt.Errorf("%s: %w", path, syscall.ELOOP)
}

// followLinks reports whether the path has come to lead to another file, which is the target from then on.
// A link into a directory that does not exist changes nothing. A tree stays where it is.
func (t *target) followLinks() (moved bool) {
	path, err := resolveLinks(t.named)
	if moved = err == nil && path != t.path && !t.isDir; moved {
		t.former, t.path = t.path, path
	}
	return moved
}

// checkUnlinked refuses a tree whose path goes through a link. That may lead to any directory, such as a backup, whose files would all be removed.
func (t *target) checkUnlinked() error {
	if !t.isDir {
		return nil
	}
	path, err := resolveLinks(t.named)
	if err == nil && path != filepath.Clean(t.named) {
		return fmt.Errorf("%s leads through a link to %s, and the agent replaces all that is in its directory: remove the link, or give --dir the real path", t.named, path)
	}
	return err
}

// checkReplaceable tries the steps of replace that change nothing, and returns an error that would never go away.
// Others, such as a full disk, are left for replace to meet.
func (t *target) checkReplaceable() error {
	if t.isDir {
		return t.checkTreeReplaceable()
	}
	dir := host.DirAt(filepath.Dir(t.path))
	temporary := filepath.Join(dir.String(), t.temporary())
	f, err := dir.Create(t.temporary())
	if err == nil {
		if t.access != nil {
			err = t.access.Apply(f)
		}
		err = errors.Join(err, f.Close(), os.Remove(temporary))
	}
	if host.IsReadOnly(err) {
		return fmt.Errorf("the agent must be able to make a file like it in its directory: %w", err)
	}

	// A hard link can't cross a mount, just as a rename can't replace one.
	if err = os.Link(t.path, temporary); err == nil {
		return os.Remove(temporary)
	} else if errors.Is(err, syscall.EXDEV) {
		return errors.New("it is a mount point, such as a single file that is mounted into a container: mount its directory instead")
	}
	if isImmutable(t.path) {
		return errors.New("it is immutable")
	}
	return nil
}

// checkTreeReplaceable exchanges two empty directories, and then asks whether the real one can be moved at all.
func (t *target) checkTreeReplaceable() error {
	if err := checkMounts(t.path); err != nil {
		return err
	}
	trial := filepath.Join(filepath.Dir(t.path), t.temporary())
	defer func() { _ = removeTree(trial) }() // The next change meets any error.
	err := errors.Join(vacate(trial), os.MkdirAll(trial+"/a", 0o700), os.MkdirAll(trial+"/b", 0o700))
	if err == nil {
		err = exchange(trial+"/a", trial+"/b")
	}
	switch {
	case host.IsReadOnly(err):
		return fmt.Errorf("the agent must be able to write the directory above it: %w", err)
	case errors.Is(err, syscall.EINVAL), errors.Is(err, syscall.ENOSYS):
		return errors.New("its file system can't exchange two directories in one step")
	case err != nil:
		return nil
	}

	// No rename replaces a directory that has entries, but the system first says if the source can't be moved.
	switch err := syscall.Rename(t.path, trial); {
	case errors.Is(err, syscall.EXDEV):
		return errors.New("it comes from the lower layer of an overlay, which can't move it: make it anew in the upper layer, or mount the overlay with redirect_dir=on")
	case errors.Is(err, syscall.EPERM):
		return errors.New("it is immutable, or is another user's in a directory with the sticky bit")
	}
	return nil
}

// temporary is always the same name, so crashes leave at most one such file behind, until the next start or change.
func (t *target) temporary() string {
	return fmt.Sprintf(".ledgerlock-%.8x", sha256.Sum256([]byte(t.path)))
}

// read copies the file to w, and returns its SHA-256, which is zero if there is no file. It stops just past the size of any contents.
func (t *target) read(w io.Writer) (sum ledgerlock.Hash, err error) {
	info, err := os.Stat(t.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return sum, nil
	case err != nil:
		return sum, err
	case t.isDir && !info.IsDir():
		return sum, fmt.Errorf("%s is not a directory", t.path)
	case !t.isDir && !info.Mode().IsRegular():
		return sum, fmt.Errorf("%s is not a regular file", t.path)
	}
	f, err := os.Open(t.path)
	if err != nil {
		return sum, err
	}
	defer f.Close()
	access, err := host.ReadAccess(t.path, info)
	if err != nil {
		return sum, err
	}
	t.seen, t.access = info, access
	contents := io.LimitReader(f, ledgerlock.MaxContents+1)
	if t.isDir {
		tree, err := readTree(t.path)
		if err != nil {
			return sum, err
		}
		contents = bytes.NewReader(tree)
	}
	hash := sha256.New()
	_, err = io.Copy(io.MultiWriter(w, hash), contents)
	return ledgerlock.Hash(hash.Sum(nil)), err
}

// isLike reports whether something is of the target's kind: a regular file, or a directory.
func (t *target) isLike(info fs.FileInfo) bool {
	return t.isDir && info.IsDir() || !t.isDir && info.Mode().IsRegular()
}

// canRestore reports whether the agent could write again what contents has returned.
func (t *target) canRestore(found []byte) bool {
	if t.isDir {
		return checkRestorable(found) == nil
	}
	return len(found) <= ledgerlock.MaxContents
}

// contents is read for a caller that keeps them. They are not nil, even if there is no file.
func (t *target) contents() ([]byte, ledgerlock.Hash, error) {
	found := bytes.NewBuffer([]byte{})
	sum, err := t.read(found)
	return found.Bytes(), sum, err
}

// takeAccess makes a copy's access the one that the file will be given.
func (t *target) takeAccess(path string) {
	if info, err := os.Lstat(path); err == nil && t.isLike(info) {
		if access, err := host.ReadAccess(path, info); err == nil {
			t.seen, t.access = info, access
		}
	}
}

func unchanged(path string, seen fs.FileInfo) bool {
	now, err := os.Stat(path)
	return err == nil && os.SameFile(now, seen) && now.Size() == seen.Size() && now.ModTime().Equal(seen.ModTime())
}

// remove removes the file durably.
func (t *target) remove() error {
	if t.isDir {
		return t.dropTree(filepath.Dir(t.path), filepath.Base(t.path), t.temporary())
	}
	return t.disk.remove(host.DirAt(filepath.Dir(t.path)), filepath.Base(t.path))
}

// replace gives the file new contents, atomically and durably, with the access that it last had.
func (t *target) replace(contents []byte, reached func(step string)) error {
	dir, temporary := filepath.Dir(t.path), t.temporary()
	if t.isDir {
		return t.replaceTree(t.path, filepath.Join(dir, temporary), contents, reached)
	}
	var written fs.FileInfo
	err := t.disk.replace(host.DirAt(dir), filepath.Base(t.path), temporary, func(f host.File) (err error) {
		reached("created")
		if _, err = f.WriteAt(contents, 0); err == nil && t.access != nil {
			err = t.access.Apply(f)
		}
		if err == nil {
			written, err = os.Stat(filepath.Join(dir, temporary))
			reached("written")
		}
		return err
	})
	if err == nil || unchanged(t.path, written) { // Only the directory's sync may have failed.
		reached("renamed")
		t.seen = written
	}
	return err
}

// replaceWithCopy is replace for a disk that is full. It moves a copy into place, from a folder in which no other user can exchange it.
// It returns noRoom if there is no such copy.
func (t *target) replaceWithCopy(sum ledgerlock.Hash, noRoom error) error {
	if t.copyNames()[sum] == "" {
		return noRoom
	}
	dir, err := t.openFolder(os.Geteuid())
	name := t.copyNames()[sum]
	if err != nil || name == "" {
		return errors.Join(noRoom, err)
	}
	if t.isDir {
		if err := errors.Join(t.disk.sync(dir), t.discard(t.displaced())); err != nil {
			return err
		}
		if err := t.disk.exchange(filepath.Join(t.folder(), name), t.displaced()); err != nil {
			return err
		}
		return errors.Join(t.bringBack(), t.disk.sync(dir))
	}
	f, err := dir.Open(name)
	if err != nil {
		return err
	}
	if t.access != nil {
		err = t.access.Apply(f)
	}
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err = t.disk.move(filepath.Join(t.folder(), name), host.DirAt(filepath.Dir(t.path)), filepath.Base(t.path)); err == nil {
		t.seen, err = os.Stat(t.path)
	}
	return err
}
