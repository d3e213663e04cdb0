package agent

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/approval"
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

func TestAMirrorFromAnotherApplianceDoesNotReplaceTheRecord(t *testing.T) {
	fixed := approval.Memory{Roots: ledgerlock.Hash{1}, Floor: approval.Rank{Policy: 1, Date: 7}, Spared: ledgerlock.Hash{2}}
	recordOf := func(v ledgerlock.Version, trust approval.Memory) saveRecord {
		e := entry{version: version{Head: ledgerlock.Head{Version: v, Hash: ledgerlock.Hash{byte(v)}}}, Status: good}
		return saveRecord{record: record{Versions: []entry{e}, Done: true, Trust: trust}, isCurrent: true}
	}
	for other, want := range map[[2]string]string{{"other", "a1"}: "1 true false", {"config", "a2"}: "1 true false", {"config", "a1"}: "2 true true"} {
		file := must.Get(findTarget(t.TempDir() + "/config"))
		own, neighbours := must.Get(openRecords(t.TempDir(), "cluster", "config", &file)), must.Get(openRecords(t.TempDir(), "cluster", other[0], &file))
		own.client, neighbours.client, neighbours.serial = "a1", other[1], 9
		must.Do(errors.Join(own.save(recordOf(1, fixed), nil).err, neighbours.save(recordOf(2, approval.Memory{Roots: fixed.Roots}), nil).err))
		r, mirrored, err := own.load()
		must.Do(err)
		must.Equal(t, fmt.Sprint(r.wanted().Version, r.Done, mirrored), want)
		must.Equal(t, r.Trust, fixed)

		own.object = "renamed"
		r, _, _ = own.load()
		must.Equal(t, r.Trust, fixed)
		own.close()
		neighbours.close()
	}
}
