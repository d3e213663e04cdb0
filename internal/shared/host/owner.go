package host

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
)

// LeaveToOwner gives a file that root has just made to the user whose directory it is in, who could not open it otherwise.
// If the directory is root's own, the file gets the owner of the one that is named like. For any other user it does nothing.
// Nor does it where root may not give files away, as in a container, since root then needs the file for itself.
func LeaveToOwner(dir Dir, f File, like string) {
	d, onThisMachine := dir.(osDir)
	file, isReal := f.(osFile)
	if !onThisMachine || !isReal || os.Geteuid() != 0 {
		return
	}
	for _, name := range []string{".", like} {
		if info, err := os.Stat(d.path(name)); err == nil && OwnerOf(info) != 0 {
			_ = file.chownLike(info)
			return
		}
	}
}

// OpenUsersDir is OpenDir for a directory that root may be the first to use. Each directory that root makes in one of another user
// goes to that user, who could not enter it otherwise.
func OpenUsersDir(path string) (Dir, error) {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); os.Geteuid() == 0 && errors.Is(err, os.ErrNotExist) {
		parent, err := OpenUsersDir(filepath.Dir(path))
		if err != nil {
			return nil, err
		}
		if makeForOwner(filepath.Dir(path), filepath.Base(path)) {
			return osDir(path), parent.SyncDir()
		}
	}
	return OpenDir(path)
}

// makeForOwner reports whether it has made a directory for the owner of its parent. It works through open directories,
// since that user can replace any name meanwhile.
func makeForOwner(parent, name string) (made bool) {
	root, err := os.OpenRoot(parent)
	if err != nil {
		return false
	}
	defer root.Close()
	owner, err := root.Stat(".")
	if err != nil || OwnerOf(owner) == 0 {
		return false
	}
	// It gets its name only once it is the user's. Otherwise another of root's processes could keep what it makes inside.
	if temporary := ".new-" + rand.Text(); makeLike(root, temporary, owner) == nil {
		if renameUnlessTaken(root, temporary, name) == nil {
			return true
		}
		_ = root.Remove(temporary) // It is empty, and nothing looks for it.
	}
	return makeLike(root, name, owner) == nil
}

// makeLike makes a directory, and gives it to the owner of another.
func makeLike(root *os.Root, name string, owner os.FileInfo) error {
	if err := root.Mkdir(name, 0o700); err != nil {
		return err
	}
	if f, err := root.Open(name); err == nil {
		defer f.Close()
		opened, _ := f.Stat()
		if named, err := root.Lstat(name); err == nil && named.IsDir() && os.SameFile(opened, named) {
			_ = osFile{f}.chownLike(owner) // Where root may not give it away, root keeps it.
		}
	}
	return nil
}

// InheritAccess lets all who may read and write a directory do so with a file that has just been made in it.
// Root also gives it to the directory's owner, where it may.
func InheritAccess(f *os.File) error {
	dir, err := os.Stat(filepath.Dir(f.Name()))
	if err != nil {
		return err
	}
	_ = osFile{f}.chownLike(dir) // Any other user keeps it.
	return unlessModeless(f.Chmod(dir.Mode() & 0o666))
}

// MakeInheritingDir makes a directory as InheritAccess would leave it, unless it exists. It has its mode before it has its name.
func MakeInheritingDir(path string) error {
	root, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer root.Close()
	parent, err := root.Stat(".")
	if err != nil {
		return err
	}
	temporary := ".new-" + rand.Text()
	if err := makeLike(root, temporary, parent); err != nil {
		return err
	}
	defer func() { _ = root.Remove(temporary) }()
	if err := unlessModeless(root.Chmod(temporary, parent.Mode())); err != nil {
		return err
	}
	if err := root.Rename(temporary, filepath.Base(path)); !errors.Is(err, os.ErrExist) {
		return err
	}
	return nil
}

// unlessModeless drops the error with which a file system that keeps no modes refuses one. Its mount then says who may use a file.
func unlessModeless(err error) error {
	if errors.Is(err, os.ErrPermission) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
