package e2e

import (
	"bytes"
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

func TestNoLiveDiskKeepsAKeyUnderARootKeyThatWasGivenUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	old := must(folder.ParseRootKeys(read(filepath.Join(c.Path("node-1"), folder.RootKeysFile))))
	c.admin().put("object", "v1")
	c.resize(ok, "keys", "root", "use", c.giveRootKey("node-1"))
	c.admin().run(ok, "keys", "root", "status").says("Every node has purged its files")
	check(t, c.Kill("node-1"))
	size, opens := len(old.NewWrapped(0)), false
	check(t, filepath.WalkDir(c.DataDir("node-1"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		for rest := range bytes.SplitSeq(read(path), []byte(old[0].ID())) {
			_, err := old.Unwrap(1, append([]byte(old[0].ID()), rest[:min(len(rest), size-len(old[0].ID()))]...))
			opens = opens || err == nil
		}
		return nil
	}))
	if opens {
		t.Error("the old root key opens a generation's key on the node's disk")
	}
}
