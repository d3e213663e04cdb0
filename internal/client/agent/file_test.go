//go:build unix

package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAParentDirectoryIsThatOfALinksTarget(t *testing.T) {
	root := must.Get(filepath.EvalSymlinks(t.TempDir()))
	must.Do(os.MkdirAll(root+"/releases/5", 0o700))
	must.Do(os.Symlink("releases/5", root+"/current"))
	t.Chdir(root + "/current")
	for _, path := range []string{"../config", root + "/current/../config"} {
		must.Equal(t, must.Get(findTarget(path)).path, root+"/releases/config")
	}
}
