package e2e

import (
	"os"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

func TestARootKeyFromWhileANodeWasLeavingCountsAsInItsFolder(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	c.resize(ok, "node", "add", "--dir", c.Path("")) // It never starts, so the removal waits.
	c.admin().spawn("node", "remove", "node-2", "--timeout", patience.String())
	r := must(deploy.NewResizer(c.admin().profile))
	defer r.Close()
	eventually(t, "the node is leaving", func() bool { return must(r.Change(patient(t), nil)).NodeNamed("node-2").Leaving })
	key, path := seal.NewRootKey(), c.Path("node-2/"+folder.RootKeysFile)
	check(t, os.WriteFile(path, append(read(path), must(folder.MarshalRootKeys(seal.RootKeys{key}))...), 0o600))
	eventually(t, "the key is recorded", func() bool { return must(r.Change(patient(t), nil)).NodeNamed("node-2").Folder.Holds(key.ID()) })
}

func TestARootKeyThatARemovedNodesFolderGotLaterFinishesNothing(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{Nodes: 4})
	c.resize(ok, "node", "remove", "node-4")
	c.resize(ok, "keys", "root", "use", c.giveRootKey("node-1", "node-2", "node-3", "node-4"))
	c.admin().run(failed, "status", "--strict").says("node-4: its removal is unfinished")
}
