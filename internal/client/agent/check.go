package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// The check must see what the program will see: a file of that name, among its neighbours. So it gets a link of the file's name,
// in a tree of links that stands in for the file's directory and those above it. The tree lies in the state directory, where
// no program can take it for a configuration. The link leads to a hidden copy beside the file, where the contents are as
// well protected as the file's, and where a check that resolves the link finds the neighbours too.

// maxAncestorEntries bounds the links for a directory above the file's own. A larger one has only the way to the file.
const maxAncestorEntries = 2000

func (d *driver) runCheck(ctx context.Context, e entry) error {
	root, err := d.records.emptyCheckFolder()
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(root) }() // The next check starts by removing it too.
	candidate := d.target.candidate()
	defer func() { _ = os.Remove(candidate) }() // So does the next start.
	link, err := linkNeighbours(root, d.target.named, d.top)
	if err == nil {
		err = errors.Join(writeCandidate(candidate, d.contents[e.Contents]), os.Symlink(candidate, link))
	}
	if err != nil {
		return err
	}
	input, err := os.Open(link)
	if err != nil {
		return err
	}
	defer input.Close()
	cmd := shell(d.Check, "sh", link)
	cmd.Stdin = input
	return d.runCommand(ctx, d.checkRunner, cmd, Version{d.Object, link, e.version})
}

// candidate is the path of the check's copy.
func (t *target) candidate() string { return t.folder() + "-check" }

func writeCandidate(path string, contents []byte) error {
	f, err := host.DirAt(filepath.Dir(path)).Create(filepath.Base(path))
	if err != nil {
		return err
	}
	_, err = f.WriteAt(contents, 0)
	return errors.Join(err, f.Close())
}

// linkNeighbours repeats, below root, the directories that lead from top to a file, and links to all else that they hold.
// It returns the file's place there, which is free.
func linkNeighbours(root, file, top string) (string, error) {
	parent, name := filepath.Split(file)
	own, err := filepath.EvalSymlinks(parent)
	if err == nil {
		err = os.MkdirAll(filepath.Join(root, own), 0o700)
	}
	if err != nil {
		return "", err
	}
	for dir, except := own, name; ; dir, except = filepath.Dir(dir), filepath.Base(dir) {
		entries, err := os.ReadDir(dir)
		if dir == own && err != nil {
			return "", err
		} else if dir != own && len(entries) > maxAncestorEntries {
			entries = nil
		}
		for _, e := range entries {
			if e.Name() == except || strings.HasPrefix(e.Name(), ".ledgerlock-") {
				continue
			}
			if err := os.Symlink(filepath.Join(dir, e.Name()), filepath.Join(root, dir, e.Name())); err != nil {
				return "", err
			}
		}
		if dir == top || dir == filepath.Dir(dir) {
			return filepath.Join(root, own, name), nil
		}
	}
}

// emptyCheckFolder makes the folder for a check's links. Root gives it to the state directory's user, who may have to remove it.
// If root has left something there that only root can remove, the user has a folder beside it.
func (r *records) emptyCheckFolder() (string, error) {
	dir := filepath.Join(r.path, "check")
	if os.RemoveAll(dir) != nil {
		dir = fmt.Sprint(dir, "-", os.Geteuid())
		if err := os.RemoveAll(dir); err != nil {
			return "", err
		}
	}
	_, _ = host.OpenUsersDir(dir) // Its sync may fail, since the folder need not be durable. MkdirAll meets any other error.
	return dir, os.MkdirAll(dir, 0o700)
}
