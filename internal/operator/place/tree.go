package place

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// tree is a Store in a directory. An object is written under a hidden name, and then linked to its own, which fails if that is taken.
type tree string

const (
	unfinishedPrefix = ".unfinished-"
	// abandonedAfter is how long an unfinished file stays after its last write. Removing one that is still in use only fails its Create.
	abandonedAfter = time.Hour
)

func (t tree) String() string { return string(t) }

func (t tree) path(name string) string { return filepath.Join(string(t), filepath.FromSlash(name)) }

func (t tree) Create(ctx context.Context, name string, fill func(io.Writer) error) error {
	return t.create(ctx, name, fill, host.OpenDir, func(*os.File) error { return nil })
}

// create makes an object's directory with open, and passes its empty file to prepare.
func (t tree) create(ctx context.Context, name string, fill func(io.Writer) error, open func(path string) (host.Dir, error), prepare func(*os.File) error) error {
	if err := errors.Join(checkName(name), context.Cause(ctx)); err != nil {
		return err
	}
	parent := filepath.Dir(t.path(name))
	dir, err := open(parent)
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(parent, unfinishedPrefix)
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	if err = prepare(file); err == nil {
		err = fill(blob.Syncing(file))
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return linkDurably(dir, file.Name(), t.path(name))
}

// sharedTree is a tree that several users write. Whatever is made in it gets the permissions of its directory, whatever the umask.
// It has those before it has its name, so a writer that is killed shuts no other out.
type sharedTree struct{ tree }

func (t sharedTree) Create(ctx context.Context, name string, fill func(io.Writer) error) error {
	return t.create(ctx, name, fill, t.openDir, host.InheritAccess)
}

// openDir is host.OpenDir for the tree's own directory, or one below it.
func (t sharedTree) openDir(path string) (host.Dir, error) {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == t.path("") {
		return host.OpenUsersDir(path)
	}
	parent, err := t.openDir(filepath.Dir(path))
	if err == nil {
		err = host.MakeInheritingDir(path)
	}
	if err != nil {
		return nil, err
	}
	return host.DirAt(path), parent.SyncDir()
}

// linkDurably syncs the directory even if the name is taken, since the object's writer may have been killed before it synced.
// A caller relies on the object after fs.ErrExist, so a failed sync comes without that error.
func linkDurably(dir host.Dir, from, to string) error {
	linked := os.Link(from, to)
	return cmp.Or(dir.SyncDir(), linked)
}

func (t tree) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if err := errors.Join(checkName(name), context.Cause(ctx)); err != nil {
		return nil, err
	}
	return os.Open(t.path(name))
}

func (tree) MayBeDeleted(string) bool { return false }

// Delete also removes the directories that it leaves empty.
func (t tree) Delete(_ context.Context, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	if err := os.Remove(t.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for dir := path.Dir(name); dir != "." && t.removeIfEmpty(dir); {
		dir = path.Dir(dir)
	}
	return nil
}

// removeIfEmpty removes a directory that has nothing but abandoned files.
func (t tree) removeIfEmpty(name string) bool {
	dir, err := os.Open(t.path(name))
	if err != nil {
		return false
	}
	entries, _ := dir.ReadDir(64)
	_ = dir.Close()
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), unfinishedPrefix) {
			return false
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.Remove(t.path(name + "/" + entry.Name()))
		}
	}
	return syscall.Rmdir(t.path(name)) == nil // A link to a directory stays.
}

func (t tree) List(ctx context.Context, prefix, after string) iter.Seq2[blob.Object, error] {
	return func(yield func(blob.Object, error) bool) {
		if err := t.walk(ctx, "", prefix, after, yield); err != nil && !errors.Is(err, fs.SkipAll) {
			yield(blob.Object{}, err)
		}
	}
}

// walk lists a directory, whose name is empty or ends with a slash. It returns fs.SkipAll once the caller has had enough.
func (t tree) walk(ctx context.Context, dir, prefix, after string, yield func(blob.Object, error) bool) error {
	entries, err := os.ReadDir(t.path(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return checkNoLink(t.path(dir))
	} else if err = errors.Join(err, context.Cause(ctx)); err != nil {
		return err
	}
	var names []string // A directory's name has its slash, by which it sorts as its objects do.
	for _, entry := range entries {
		name, isDir := dir+entry.Name(), entry.IsDir()
		if entry.Type()&fs.ModeSymlink != 0 {
			target, err := os.Stat(t.path(name))
			isDir = err != nil || target.IsDir() // If it is wanted, walk then fails on it.
		}
		if isDir {
			name += "/"
		}
		leadsTo := func(other string) bool { return isDir && strings.HasPrefix(other, name) }
		if !strings.HasPrefix(entry.Name(), ".") && name != "lost+found/" && (strings.HasPrefix(name, prefix) || leadsTo(prefix)) && (name > after || leadsTo(after)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		var info fs.FileInfo
		if strings.HasSuffix(name, "/") {
			err = t.walk(ctx, name, prefix, after, yield)
		} else if info, err = os.Stat(t.path(name)); err == nil && !yield(blob.Object{Name: name, Size: info.Size()}, nil) {
			err = fs.SkipAll
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// checkNoLink keeps a link to a disk that is not mounted from passing for an empty directory.
func checkNoLink(path string) error {
	if target, err := os.Readlink(path); err == nil {
		return fmt.Errorf("%s is a link that leads nowhere: %s is missing", path, target)
	}
	return nil
}
