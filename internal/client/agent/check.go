package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// The check must see what the program will see, and must not be able to change that by writing where it is told to look.
// So it is given a copy, in a hidden folder beside the file (neighbours.go). If the agent may mount, the new contents also
// stand at the real path, for the check only, and what the copy lacks is mounted into it. Otherwise such a copy fails the check.

// view is what a check sees in a mount namespace of its own.
type view struct {
	// The new contents at staged stand at path too. Nothing need be there yet.
	staged, path string
	lent         []loan
}

// loan is a real file or directory that stands at its empty place in the copy.
type loan struct {
	real, place string
	// writable is only for a large file. That is most often a log, which the check opens as its program would.
	writable bool
}

// errDisturbed ends a check whose mount may have gone, since the file has been replaced under it. It is no failure.
var errDisturbed = errors.New("the file was replaced during the check")

// prepareForChecks finds out whether the agent may mount.
func (d *driver) prepareForChecks() {
	err := inNamespace(func() error { return bind(filepath.Dir(d.File), filepath.Dir(d.File)) })
	if d.mayMount = err == nil; err != nil {
		d.Note("this agent may not mount (%v), so its check finds the new contents only at \"$1\", and the old ones at %s", err, d.File)
	}
}

func (d *driver) runCheck(ctx context.Context, e entry) error {
	t := &d.target
	defer func() { _ = removeTree(t.checkFolder()) }() // The next check, and the next start, remove it too.
	v, err := d.stage(d.contents[e.Contents])
	if err != nil {
		return fmt.Errorf("cannot make its copy: %w", err)
	}
	cmd := command{Cmd: shell(d.Check, "sh", v.staged)}
	if !t.isDir {
		input, err := os.Open(v.staged)
		if err != nil {
			return err
		}
		defer input.Close()
		cmd.Stdin = input
	}
	version := Version{d.Object, v.staged, e.version}
	if !d.mayMount {
		return d.runCommand(ctx, d.checkRunner, cmd, version)
	}

	cmd.view, d.mountedCheck = v, cmd.Cmd
	covered, _ := os.Lstat(v.path) // It is nil if there is no file.
	err = d.runCommand(ctx, d.checkRunner, cmd, version)
	now, _ := os.Lstat(v.path)
	wasStopped := d.mountedCheck == nil
	d.mountedCheck = nil
	if wasStopped || covered != nil && !os.SameFile(covered, now) {
		return errDisturbed
	}
	return err
}

// stopCheck comes before each write. That would take a running check's mount away, and lay the real file open to it.
func (d *driver) stopCheck() {
	if d.mountedCheck != nil {
		killGroup(d.mountedCheck.Process.Pid)
		d.mountedCheck = nil
	}
}

// stage makes the check's copy. Only the agent's user can enter the folder until that is complete.
func (d *driver) stage(contents []byte) (*view, error) {
	t := &d.target
	root, err := t.emptyCheckFolder()
	if err != nil {
		return nil, err
	}
	defer root.Close()
	c := &neighbours{root: root, mayLend: d.mayMount, copies: map[string]string{}}
	c.state, _ = filepath.EvalSymlinks(d.StateDir) // A state directory that is not there needs no leaving out.
	name, err := c.stage(t, contents)
	if err != nil {
		return nil, err
	}
	return &view{filepath.Join(root.Name(), name), t.path, c.lent}, root.Chmod(".", folderMode)
}

const checkSuffix = "-check"

func (t *target) checkFolder() string { return t.folder() + checkSuffix }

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
