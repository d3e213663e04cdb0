package folder

import (
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// OpenRecords opens the directory of records in an anchor's folder.
func OpenRecords(folder string) (host.Dir, anchor.Identify, error) {
	path := filepath.Join(folder, DataDir, RecordsDir)
	dir, err := host.OpenDir(path)
	return dir, func(name string) (string, error) { return identifyFile(filepath.Join(path, name)) }, err
}
