package deploy

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// scratchPrefix and a number name the directory in which a machine's folder is written.
const scratchPrefix = ".new-"

// install writes a machine's folder, which appears whole or not at all.
func (c newCluster) install(dir string, role pki.Role, m *topology.Machine) error {
	top, err := host.OpenDir(dir)
	if err != nil {
		return err
	}
	scratch, remove, err := host.MakeScratch(dir, scratchPrefix)
	if err != nil {
		return err
	}
	defer remove()
	if err := c.writeMachine(filepath.Join(scratch, m.Name), role, m); err != nil {
		return err
	}
	return cmp.Or(os.Rename(filepath.Join(scratch, m.Name), filepath.Join(dir, m.Name)), top.SyncDir())
}

// RemoveAbandoned deletes the half-written folders, with their keys, that killed commands have left in dir.
func RemoveAbandoned(dir string) error { return host.RemoveAbandonedScratch(dir, scratchPrefix) }
