package place

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

type unsyncableDir struct{ host.Dir }

func (unsyncableDir) SyncDir() error { return syscall.EIO }

func TestATakenNameIsReportedOnlyOnceItIsDurable(t *testing.T) {
	dir := host.DirAt(t.TempDir())
	from, to := filepath.Join(dir.String(), "from"), filepath.Join(dir.String(), "to")
	must.Do(os.WriteFile(from, nil, 0o600))
	for _, attempt := range []string{"the first attempt", "the retry"} {
		if err := linkDurably(unsyncableDir{dir}, from, to); !errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrExist) {
			t.Errorf("%s should report only the failed sync, and gives: %v", attempt, err)
		}
	}
	must.Equal(t, errors.Is(linkDurably(dir, from, to), fs.ErrExist), true)
}
