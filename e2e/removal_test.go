package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Node-4 has not started, so the replicas of node-1 have nowhere to go.
func TestAPendingRemovalShowsInTheStatusAndCanBeCancelled(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	c.resize(ok, "node", "add", "--dir", c.Path(""))
	c.admin().run(failed, "node", "remove", "node-1", "--timeout", "10s").says("not removed yet", "node remove node-1 --cancel")
	c.admin().run(failed, "status", "--strict").says("leaving", "node-1: it is being removed")

	c.resize(usage, "node", "remove", "node-1", "--cancel", "--folder-destroyed")
	c.resize(failed, "node", "remove", "node-9", "--cancel").says(`no node "node-9"`)
	c.resize(ok, "node", "remove", "node-1", "--cancel").says("node-1 stays")
	check(t, c.Adopt())
	if groups := c.balanced(); !slices.Contains(slices.Concat(groups...), "node-1") {
		t.Errorf("node-1 has lost all its replicas: %v", groups)
	}
	c.flawless()
}

func TestARemovalIsUnfinishedUntilItsFolderIsDestroyed(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 4})
	c.resize(ok, "node", "remove", "node-4").says("node-4 is removed", "unfinished", "node remove node-4 --folder-destroyed")
	c.resize(failed, "node", "remove", "node-4", "--cancel").says("can't be undone")
	c.admin().run(ok, "status", "--wait", "1m")
	c.admin().run(failed, "status", "--strict").says("node-4: its removal is unfinished")
	c.resize(ok, "node", "remove", "node-4", "--folder-destroyed", "--json").says(`"finished":true`)
	c.flawless()
}

func TestARemovalIsFinishedByARootKeyThatItsFolderLacks(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{Nodes: 4})
	shared := c.giveRootKey(c.Nodes()...)
	c.resize(ok, "node", "remove", "node-4")
	c.resize(ok, "keys", "root", "use", shared)
	c.admin().run(failed, "status", "--strict").says("node-4: its removal is unfinished", shared)

	c.resize(ok, "keys", "root", "use", c.giveRootKey("node-1", "node-2", "node-3"))
	c.flawless()
	c.resize(ok, "node", "remove", "node-4", "--json").says(`"finished":true`)
}

func TestADeadNodesFolderCountsAsHoldingEveryKeyFromBeforeItsRemoval(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{Nodes: 4})
	shared := c.giveRootKey(c.Nodes()...)
	check(t, c.Kill("node-4"))
	c.resize(ok, "node", "remove", "node-4")
	c.resize(ok, "keys", "root", "use", shared)
	c.admin().run(failed, "status", "--strict").says("node-4: its removal is unfinished", shared)
}

// giveRootKey adds a new root key to some nodes' folders, and returns its ID once every node has it.
func (c cluster) giveRootKey(nodes ...string) string {
	key := seal.NewRootKey()
	for _, name := range nodes {
		path := filepath.Join(c.Path(name), folder.RootKeysFile)
		check(c.t, os.WriteFile(path, append(read(path), must(folder.MarshalRootKeys(seal.RootKeys{key}))...), 0o600))
	}
	eventually(c.t, "the nodes have the key", func() bool {
		status := must(c.client().Admin().RootKeys(patient(c.t)))
		return !slices.ContainsFunc(status.Nodes, func(n admin.NodeRootKeys) bool { return !slices.Contains(n.Keys, key.ID()) })
	})
	return key.ID()
}

func TestARestoredClusterCanFinishARemovalThatItHasInherited(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 4})
	c.resize(ok, "node", "remove", "node-2")
	admin := c.restoreWithout(func() {}).admin()
	admin.run(failed, "status", "--strict").says("node remove node-2 --folder-destroyed")
	admin.run(failed, "node", "remove", "node-2").says("did you mean")
	admin.run(ok, "node", "remove", "node-2", "--folder-destroyed", "--json").says(`"finished":true`)
	admin.run(ok, "status", "--strict", "--wait", patience.String())
}
