package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestRootsAgentLeavesItsRecordsToTheUserAbove(t *testing.T) {
	const user = 4711
	home := t.TempDir()
	if os.Geteuid() != 0 || os.Chown(home, user, user) != nil {
		t.Skip("only root can give a file away")
	}
	state := filepath.Join(home, "state")
	r := must.Get(openRecords(state, target{named: "file", path: "file"}))
	defer r.close()
	for range 2 { // The second save follows a removal of the directory.
		must.Do(r.save(record{}))
		for _, path := range []string{state, filepath.Dir(r.path), r.path, r.file()} {
			must.Equal(t, host.OwnerOf(must.Get(os.Stat(path))), user)
		}
		must.Do(os.RemoveAll(state))
		must.Equal(t, r.touched(), true)
	}
}
