package local

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

// DataDir is where a machine keeps all its state.
func (c *Cluster) DataDir(name string) string { return filepath.Join(c.Path(name), folder.DataDir) }

// SaveData copies a machine's data directory, and returns the copy's path. The copy of a running machine
// may be torn, as that of a real backup may be.
func (c *Cluster) SaveData(name string) (string, error) {
	if c.Process(name) == nil {
		return "", c.errUnknown(name)
	}
	saved, err := os.MkdirTemp(c.dir, "saved-"+name+"-")
	if err != nil {
		return "", err
	}
	return saved, CopyDir(c.DataDir(name), saved)
}

// RestoreData puts back what SaveData copied. The machine must be down.
func (c *Cluster) RestoreData(name, saved string) error {
	if _, err := os.Stat(saved); err != nil {
		return err
	}
	if err := c.Wipe(name); err != nil {
		return err
	}
	return CopyDir(saved, c.DataDir(name))
}

// Wipe empties a machine's data directory. The machine must be down.
func (c *Cluster) Wipe(name string) error {
	return c.act(name, func(p *Process) error {
		if p.Running() {
			return errors.New("kill or stop it before changing its disk")
		}
		if err := os.RemoveAll(c.DataDir(name)); err != nil {
			return err
		}
		return os.Mkdir(c.DataDir(name), 0o700)
	})
}

// CopyDir copies a directory's tree into another. Unlike os.CopyFS, it skips what vanishes meanwhile.
func CopyDir(from, to string) error {
	err := filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			relative, _ := filepath.Rel(from, path)
			err = copyEntry(path, filepath.Join(to, relative), entry)
		}
		if path != from && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("copying %s: %w", from, err)
	}
	return nil
}

func copyEntry(from, to string, entry fs.DirEntry) error {
	if entry.IsDir() {
		return os.MkdirAll(to, 0o700)
	}
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
