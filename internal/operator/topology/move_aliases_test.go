package topology_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func move(t *testing.T, home, table, name, address string) error {
	path := filepath.Join(t.TempDir(), "new.toml")
	must.Do(os.WriteFile(path, []byte("[["+table+"]]\nname = '"+name+"'\naddress = '"+address+"'\n"), 0o600))
	_, err := deploy.Readdress(must.Get(topology.LoadMove(path)), []string{home})
	return err
}

func TestMoveSeesTwoNamesForOneHost(t *testing.T) {
	resolveOnly(t, twoNames)
	dir := t.TempDir()
	must.Get(deploy.Init(dir, onHosts(t, "n1 n2 n3 a1 a2 a3")))
	must.Fail(t, move(t, dir, "anchor", "anchor-3", "n1.example:7500"), "anchor-3 shares the host 192.0.2.1 with node-1")
	must.Fail(t, move(t, dir, "node", "node-3", "a1.example:7500"), "anchor-1 shares the host 192.0.2.11 with node-3")
	must.Do(move(t, dir, "anchor", "anchor-3", "a4:7500"))
	must.Do(move(t, dir, "anchor", "anchor-3", "n1:7500"))
}

func TestEachMoveOfANodeWithAnEmptyDiskIsNews(t *testing.T) {
	resolveOnly(t, nil)
	dir := t.TempDir()
	must.Get(deploy.Init(dir, onHosts(t, "n1 n2 n3 a1 a2 a3")))
	home := filepath.Join(dir, "node-3")
	recorded := must.Get(folder.Read(home)).Map
	for _, address := range []string{"x:1", "y:1", "y:1", "z:1"} {
		must.Do(move(t, home, "node", "node-3", address))
		recorded.Readdress(must.Get(folder.ReadAddresses(home)))
		must.Equal(t, recorded.NodeNamed("node-3").Address, address)
	}
}
