package folder

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAMissingMountIsNotTakenForAWipedDisk(t *testing.T) {
	folder := t.TempDir()
	marker := filepath.Join(folder, DataDir, MarkerFile)
	must.Do(checkMount(folder, false)) // It has never had a disk of its own.
	must.Do(checkMount(folder, true))
	must.Fail(t, checkMount(folder, false), "mount that disk")
	must.Do(checkMount(folder, true)) // An empty disk that is mounted is a wiped one.

	must.Do(os.Mkdir(filepath.Dir(marker), 0o700))
	must.Do(os.WriteFile(marker, nil, 0o600))
	must.Do(checkMount(folder, false)) // The data has been moved into the folder, where it may then be wiped.
	must.Do(os.Remove(marker))
	must.Do(checkMount(folder, false))
}
