package agent

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock"
)

// runCheck gives the check a copy of the new contents. The copy has the file's own name, since some programs go by its
// ending. It lies in the state directory, where no program that reads the file's directory can take it for a configuration.
func (a *agent) runCheck(value ledgerlock.Value) error {
	if a.Check == "" {
		return nil
	}
	dir := filepath.Join(a.records.path, "check")
	v := a.versionOf(value)
	v.File = filepath.Join(dir, filepath.Base(a.target.named))
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)); err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }() // The next check starts by removing it too.
	if err := os.WriteFile(v.File, value.Contents, 0o600); err != nil {
		return err
	}
	input, err := os.Open(v.File)
	if err != nil {
		return err
	}
	defer input.Close()
	cmd := shell(a.Check, "sh", v.File)
	cmd.Stdin = input
	return a.runCommand(&a.checkRunner, cmd, v, a.lookAfterFile)
}
