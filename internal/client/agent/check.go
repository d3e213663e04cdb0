package agent

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// runCheck gives the check a copy of the new contents. The copy has the file's own name, since some programs go by its
// ending. It lies in the state directory, where no program that reads the file's directory can take it for a configuration.
// That name is only a link. The contents lie in the recovery folder, where they are as well protected as the file.
func (a *agent) runCheck(v Version, contents []byte) error {
	if a.Check == "" {
		return nil
	}
	dir, err := a.records.emptyCheckFolder()
	if err != nil {
		return err
	}
	v.File = filepath.Join(dir, filepath.Base(a.target.named))
	defer func() { _ = os.RemoveAll(dir) }() // The next check starts by removing it too.
	defer a.removeCandidate()
	if err := a.target.linkCandidate(v.File, contents); err != nil {
		return err
	}
	input, err := os.Open(v.File)
	if err != nil {
		return err
	}
	defer input.Close()
	cmd := shell(a.Check, "sh", v.File)
	cmd.Stdin = input
	return a.runCommand(a.checkRunner, cmd, v, a.lookAfterFile)
}

// candidateName is that of the check's copy. One that a crash leaves is removed like any spare copy.
const candidateName = copyPrefix + "to-check"

func (t *target) linkCandidate(link string, contents []byte) error {
	dir, err := t.openFolder(t.owner())
	if err != nil {
		return err
	}
	f, err := dir.Create(candidateName)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(contents, 0)
	return errors.Join(err, f.Close(), os.Symlink(filepath.Join(t.folder(), candidateName), link))
}

func (a *agent) removeCandidate() {
	_ = os.Remove(filepath.Join(a.target.folder(), candidateName))
	end, held := a.beginStep()
	defer end()
	if !held {
		_ = os.Remove(a.target.folder()) // This fails unless the folder is empty.
	}
}

// emptyCheckFolder makes the folder for a check's copy. Root gives it to the state directory's user, who may have to remove it.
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
