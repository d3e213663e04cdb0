package agent

import (
	"crypto/sha256"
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
	r := must.Get(openRecords(state, &target{named: "file", path: "file"}))
	defer r.close()
	for range 2 { // The second save follows a removal of the directory.
		must.Do(r.save(record{}, nil))
		for _, path := range []string{state, filepath.Dir(r.path), r.path, r.file()} {
			must.Equal(t, host.OwnerOf(must.Get(os.Stat(path))), user)
		}
		must.Do(os.RemoveAll(state))
		must.Equal(t, r.touched(), true)
	}
}

func TestRootsCopyIsNotTheStateDirectorysUsers(t *testing.T) {
	const user = 4711
	home := t.TempDir()
	if os.Geteuid() != 0 || os.Chown(home, user, user) != nil {
		t.Skip("only root can give a file away")
	}
	file := must.Get(findTarget(filepath.Join(home, "file")))
	r := must.Get(openRecords(filepath.Join(home, "state"), &file))
	defer r.close()
	good := entry{Contents: sha256.Sum256([]byte("secret"))}
	must.Do(r.save(record{State: trying, Good: &good}, []byte("secret")))
	info := must.Get(os.Stat(file.copyFile(good.Contents)))
	must.Equal(t, host.OwnerOf(info), 0)
	must.Equal(t, info.Mode(), 0o600)
	must.Equal(t, string(file.loadCopy(good.Contents)), "secret")
	must.Do(os.Chown(file.copyFile(good.Contents), user, user))
	must.Equal(t, file.loadCopy(good.Contents) == nil, true)
}
