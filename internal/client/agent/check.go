package agent

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/ledgerlock/ledgerlock"
)

// The check must see what the program will see, and must not be able to change that by writing where it is told to look.
// So all that it is given is a copy, in a hidden folder beside the file, where contents are as well protected as the file's.
// A file lies there among copies of its neighbours, and no link leads out. A tree lies there alone. If the agent may mount,
// that copy also stands in the real tree's place, for the check only, so that absolute paths lead to the new files.

// The copies of a file's neighbours have at most so many entries and bytes. The nearest come first.
const maxNeighbours, maxNeighbourBytes = 5000, 16 << 20

func (d *driver) runCheck(ctx context.Context, e entry) error {
	t, contents := &d.target, d.contents[e.Contents]
	defer func() { _ = removeTree(t.checkFolder()) }() // The next check, and the next start, remove it too.
	root, err := t.emptyCheckFolder()
	if err != nil {
		return err
	}
	defer root.Close()
	name := filepath.Base(t.named)
	if t.isDir {
		err = makeTree(root, name, contents, t.access, func(*os.File) error { return nil })
	} else {
		name, err = d.stageFile(root, contents)
	}
	if err != nil {
		return fmt.Errorf("cannot make its copy: %w", err)
	}
	staged := filepath.Join(t.checkFolder(), name)
	cmd := command{Cmd: shell(d.Check, "sh", staged)}
	if !t.isDir {
		input, err := root.Open(name)
		if err != nil {
			return err
		}
		defer input.Close()
		cmd.Stdin = input
	} else if d.mayMount && exists(t.path) {
		cmd.mountFrom, cmd.mountAt = staged, t.path
	}
	return d.runCommand(ctx, d.checkRunner, cmd, Version{d.Object, staged, e.version})
}

func (t *target) checkFolder() string { return t.folder() + "-check" }

func (t *target) emptyCheckFolder() (*os.Root, error) {
	if err := vacate(t.checkFolder()); err != nil {
		return nil, err
	}
	beside, err := os.OpenRoot(filepath.Dir(t.path))
	if err != nil {
		return nil, err
	}
	defer beside.Close()
	if err := beside.Mkdir(filepath.Base(t.checkFolder()), 0o700); err != nil {
		return nil, err
	}
	return beside.OpenRoot(filepath.Base(t.checkFolder()))
}

// stageFile writes a file's new contents among copies of its neighbours, and returns its path within the root.
func (d *driver) stageFile(root *os.Root, contents []byte) (string, error) {
	parent, name := filepath.Split(d.target.named)
	own, err := filepath.EvalSymlinks(parent)
	if err != nil {
		return "", err
	}
	dir := strings.TrimPrefix(filepath.Base(own), "/")
	name = path.Join(dir, name)
	if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
		return "", err
	}
	if err := root.WriteFile(name, contents, 0o600); err != nil {
		return "", err
	}
	c := neighbours{root: root, own: own, copies: map[string]string{own: path.Dir(name), d.target.path: name}, queue: []string{own}}
	c.state, _ = filepath.EvalSymlinks(d.StateDir)
	for len(c.queue) > 0 {
		next := c.queue[0]
		c.queue = c.queue[1:]
		c.copyEntries(next, name)
	}
	if len(c.omitted) > 0 {
		d.Note("the check lacks %d of the file's neighbours, such as %q, which are too large or too many, or can't be copied", len(c.omitted), c.omitted[0])
	}
	return name, nil
}

// neighbours copies a directory, breadth first. It follows a link that leads out of it, and any other comes to lead to a copy.
type neighbours struct {
	root       *os.Root
	own, state string            // These are the real paths of that directory, and of the state directory, which is left out.
	copies     map[string]string // This has the path within the root for each real one that has been copied.
	queue      []string          // These real directories have been made, and are still empty.
	entries    int
	size       int64
	omitted    []string
}

func (c *neighbours) copyEntries(dir, except string) {
	if c.entries >= maxNeighbours {
		c.omitted = append(c.omitted, dir)
		return
	}
	entries, err := os.ReadDir(dir)
	if err != nil {
		c.omitted = append(c.omitted, dir)
	}
	for _, e := range entries {
		from, to := filepath.Join(dir, e.Name()), path.Join(c.copies[dir], e.Name())
		if to == except || from == c.state || strings.HasPrefix(e.Name(), ".ledgerlock-") {
			continue
		}
		if c.entries++; c.entries > maxNeighbours || c.copy(from, to, e.Type() == fs.ModeSymlink) != nil {
			c.omitted = append(c.omitted, from)
		}
	}
}

func (c *neighbours) copy(from, to string, isLink bool) error {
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
	switch {
	case err != nil || !info.IsDir() && !info.Mode().IsRegular():
		return nil
	case info.IsDir():
		c.copies[real], c.queue = to, append(c.queue, real)
		return c.root.Mkdir(to, 0o700)
	case info.Size() > ledgerlock.MaxContents || c.size+info.Size() > maxNeighbourBytes:
		return bytes.ErrTooLarge
	}
	c.size += info.Size()
	data, err := readAtMost(os.OpenFile, real, info.Size())
	if err != nil {
		return err
	}
	if err = c.root.WriteFile(to, data, 0o600|info.Mode()&0o100); err != nil {
		_ = c.root.Remove(to) // Part of a file would mislead the check.
	}
	return err
}
