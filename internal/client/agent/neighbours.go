package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// The check's folder stands for the root directory, and the new contents have their real path within it. A file lies there
// among copies of its neighbours, and no link leads out of those. All else along the way is a link to the real thing, so a
// path with ".." finds what the program will. Each copy has its original's access, so the check may run as the program's user.

// The copies of a file's neighbours have at most so many entries and bytes. The nearest come first.
// Large files have as many bytes again, so that they crowd out no small one.
const maxNeighbours, maxNeighbourBytes, largeFile = 5000, 16 << 20, 1 << 20

// maxListed bounds the entries of a directory that can't be lent as a whole: the file's own, or one above it.
const maxListed = 20_000

var errTooLarge = fmt.Errorf("the copy has room for %d entries and %d MiB", maxNeighbours, maxNeighbourBytes>>20)

// neighbours makes the check's copy, breadth first. Its paths within the root have no leading slash.
type neighbours struct {
	root            *os.Root
	own, state      string            // These are the real paths of the file's directory, and of the state directory, which is left out.
	copies          map[string]string // This has the path within the root for each real one that has been copied.
	queue           []string          // These real directories have been made, and are still empty.
	entries         int
	size, largeSize int64
	// originals pairs each copy that is to get its original's access with that original, from the top down.
	originals [][2]string

	mayLend bool
	lent    []loan // This is the view's.
}

// stage writes the new contents, and all that lies around them. It returns their path within the root.
func (c *neighbours) stage(t *target, contents []byte) (name string, err error) {
	parent, base := filepath.Split(t.named)
	if c.own, err = filepath.EvalSymlinks(parent); err != nil {
		return "", err
	}
	dir := path.Join(".", c.own)
	name = path.Join(dir, base)
	if err := c.root.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	if t.isDir {
		err = c.stageTree(name, contents, t.access)
	} else {
		c.copies[c.own], c.copies[t.path] = dir, name
		err = c.stageFile(name, contents, t.access)
	}
	for _, pair := range slices.Backward(c.originals) {
		c.giveAccess(pair[0], pair[1])
	}
	return name, err
}

func (c *neighbours) stageTree(name string, contents []byte, access *host.Access) error {
	if err := makeTree(c.root, name, contents, access, func(*os.File) error { return nil }); err != nil {
		return err
	}
	return c.linkBeside("/" + name)
}

func (c *neighbours) stageFile(name string, contents []byte, access *host.Access) error {
	f, err := c.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if _, err = f.Write(contents); err == nil && access != nil {
		err = access.ApplyToOpen(f)
	}
	if err := errors.Join(err, f.Close(), c.linkBeside(c.own)); err != nil {
		return err
	}
	c.queue, c.originals = []string{c.own}, append(c.originals, [2]string{c.copies[c.own], c.own})
	for len(c.queue) > 0 {
		next := c.queue[0]
		c.queue = c.queue[1:]
		if err := c.copyEntries(next, name); err != nil {
			return err
		}
	}
	return nil
}

// list returns a directory's entries but the agents' own. One above the file that the agent's user can't list has none.
func list(dir string) ([]fs.DirEntry, error) {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return strings.HasPrefix(e.Name(), ".ledgerlock-") }), err
}

// linkBeside fills each directory above a real path with links to its other entries.
func (c *neighbours) linkBeside(real string) error {
	dir := filepath.Dir(real)
	if dir == real {
		return nil
	} else if err := c.linkBeside(dir); err != nil {
		return err
	}
	if dir != "/" { // The folder itself stays the agent's.
		c.originals = append(c.originals, [2]string{path.Join(".", dir), dir})
	}
	entries, err := list(dir)
	if len(entries) > maxListed {
		return fmt.Errorf("%s has more than %d entries", dir, maxListed)
	}
	for _, e := range entries {
		if other := filepath.Join(dir, e.Name()); other != real && err == nil {
			err = c.root.Symlink(other, path.Join(".", other))
		}
	}
	return err
}

func (c *neighbours) copyEntries(dir, except string) error {
	entries, err := list(dir)
	switch {
	case err != nil:
		return err
	case dir != c.own && c.entries+len(entries) > maxNeighbours:
		return c.lend(loan{dir, c.copies[dir], false}, errTooLarge)
	case len(entries) > maxListed:
		return fmt.Errorf("%s has more than %d entries", dir, maxListed)
	}
	for _, e := range entries {
		if from, to := filepath.Join(dir, e.Name()), path.Join(c.copies[dir], e.Name()); to != except && from != c.state {
			c.entries++
			if err := c.copy(from, to, e.Type() == fs.ModeSymlink); err != nil {
				return err
			}
		}
	}
	return nil
}

// copy follows a link that leads out of the file's directory. Any other comes to lead to a copy.
func (c *neighbours) copy(from, to string, isLink bool) error {
	if isUnreadable(from) { // The check meets the same refusal, unless it has more rights, as under sudo.
		return c.root.Symlink(from, to)
	}
	real := from
	if isLink {
		var err error
		if real, err = resolveLinks(from); err != nil {
			return nil // It leads nowhere, so the program would not find it either.
		}
	}
	copied, isCopied := c.copies[real]
	if within, err := filepath.Rel(c.own, real); !isCopied && isLink && err == nil && filepath.IsLocal(within) {
		copied, isCopied = path.Join(c.copies[c.own], within), true
	}
	if isCopied {
		relative, err := filepath.Rel(path.Dir(to), copied)
		if err != nil {
			return err
		}
		return c.root.Symlink(relative, to)
	}
	info, err := os.Stat(real)
	if err != nil || !info.IsDir() && !info.Mode().IsRegular() {
		return nil
	}
	if !isLink || isInOpenDirectory(real) { // Otherwise a directory above the original protects it, and none would protect the copy.
		c.originals = append(c.originals, [2]string{to, real})
	}
	if info.IsDir() {
		c.copies[real], c.queue = to, append(c.queue, real)
		return c.root.Mkdir(to, 0o700)
	}
	return c.copyFile(real, to, info)
}

// isUnreadable reports whether the agent's user is refused a file or a directory.
func isUnreadable(path string) bool {
	info, err := os.Stat(path)
	if err == nil && (info.IsDir() || info.Mode().IsRegular()) {
		var f *os.File
		if f, err = os.OpenFile(path, os.O_RDONLY|noWaiting, 0); err == nil {
			_ = f.Close() // Nothing was written.
		}
	}
	return errors.Is(err, fs.ErrPermission)
}

func (c *neighbours) copyFile(real, to string, info fs.FileInfo) error {
	var data []byte
	err, used, isLarge := errTooLarge, &c.size, info.Size() > largeFile
	if isLarge {
		used = &c.largeSize
	}
	if c.entries <= maxNeighbours && *used+info.Size() <= maxNeighbourBytes {
		data, err = readAtMost(os.OpenFile, real, info.Size())
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err == nil:
		*used += info.Size()
		err = c.root.WriteFile(to, data, 0o600|info.Mode()&0o100)
	}
	if err == nil {
		return nil
	}
	return errors.Join(c.lend(loan{real, to, isLarge}, err), c.root.WriteFile(to, nil, 0o600))
}

// lend has a real file or directory mounted in the place of its copy. Without that, a wildcard could match nothing, and pass a bad version.
func (c *neighbours) lend(l loan, why error) error {
	if !c.mayLend {
		return fmt.Errorf("it would lack %s (%w): give the file a directory of its own, or let the agent mount", l.real, why)
	}
	l.place = filepath.Join(c.root.Name(), l.place)
	c.lent = append(c.lent, l)
	return nil
}

// giveAccess leaves a copy to the agent's user alone if that user may not give it away.
func (c *neighbours) giveAccess(name, original string) {
	info, err := os.Stat(original)
	if err != nil {
		return
	}
	access, err := host.ReadAccess(original, info)
	if err != nil {
		return
	}
	if f, err := c.root.Open(name); err == nil {
		_ = access.ApplyToOpen(f)
		_ = f.Close() // Nothing was written.
	}
}

// isInOpenDirectory reports whether every user may enter all the directories above a path.
func isInOpenDirectory(real string) bool {
	return dirAbove(real, func(dir string) bool {
		info, err := os.Stat(dir)
		return err != nil || info.Mode()&0o011 != 0o011
	}) == ""
}
