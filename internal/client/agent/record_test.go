package agent

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock"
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
	r := must.Get(openRecords(state, "cluster", "config", &target{named: "file", path: "file"}))
	defer r.close()
	for range 2 { // The second save follows a removal of the directory.
		must.Do(r.save(saveRecord{}, nil).err)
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
	r := must.Get(openRecords(filepath.Join(home, "state"), "cluster", "config", &file))
	defer r.close()
	sum, path := ledgerlock.Hash(sha256.Sum256([]byte("secret"))), filepath.Join(file.folder(), "copy-1")
	must.Do(r.save(saveRecord{copies: []ledgerlock.Hash{sum}}, map[ledgerlock.Hash][]byte{sum: []byte("secret")}).err)
	info := must.Get(os.Stat(path))
	must.Equal(t, host.OwnerOf(info), 0)
	must.Equal(t, info.Mode(), 0o600)
	must.Equal(t, string(file.findCopies()[sum]), "secret")
	must.Do(os.Chown(path, user, user))
	must.Equal(t, file.findCopies()[sum] == nil, true)
}

// A write in place may leave any start of the new record before the rest of the old. Some such mixes are valid JSON, with no checksum.
func TestAMirrorThatIsTornAtAnyByteIsNeverAMix(t *testing.T) {
	kept := must.Get(findTarget(t.TempDir() + "/config"))
	r := &records{cluster: "cluster", object: "config", kept: &kept}
	must.Do(os.Mkdir(kept.folder(), folderMode))
	r.serial++
	old := append(r.encode(record{Epoch: 1}), "            "...)
	r.serial++
	next := r.encode(record{Epoch: 1, Runs: 1})
	for torn := range len(next) - 1 {
		must.Do(os.WriteFile(kept.mirrorFile(), slices.Concat(next[:torn], old[torn:]), 0o600))
		if s := kept.loadMirror(); s.Serial > 0 && (s.record.Epoch != 1 || s.Runs != int(s.Serial-1)) {
			t.Errorf("torn after %d bytes, it is read as %+v", torn, s.record)
		}
	}
}
