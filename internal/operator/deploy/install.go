package deploy

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// scratchPrefix and a number name the directory in which a machine's folder is written. Its writer locks it while it is empty.
const scratchPrefix = ".new-"

// install writes a machine's folder, which appears whole or not at all.
func (c newCluster) install(dir string, role pki.Role, m *topology.Machine) error {
	top, err := host.OpenDir(dir)
	if err != nil {
		return err
	}
	_ = RemoveAbandoned(dir) // Another user's leftovers must not stop this machine.
	scratch, err := os.MkdirTemp(dir, scratchPrefix)
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	lock, err := lockDir(scratch)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := c.writeMachine(filepath.Join(scratch, m.Name), role, m); err != nil {
		return err
	}
	return cmp.Or(os.Rename(filepath.Join(scratch, m.Name), filepath.Join(dir, m.Name)), top.SyncDir())
}

// RemoveAbandoned deletes the half-written folders, with their keys, that killed commands have left in dir.
func RemoveAbandoned(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		number, ok := strings.CutPrefix(entry.Name(), scratchPrefix)
		if !ok || !entry.IsDir() || number == "" || strings.Trim(number, "0123456789") != "" {
			continue
		}
		scratch := filepath.Join(dir, entry.Name())
		if inside, _ := os.ReadDir(scratch); len(inside) == 0 { // Its writer may be about to lock it.
			continue
		}
		if lock, failure := lockDir(scratch); failure == nil {
			err = errors.Join(err, lock.Close(), os.RemoveAll(scratch))
		}
	}
	return err
}

func lockDir(path string) (io.Closer, error) {
	dir, err := host.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return dir.Lock()
}
