package deploy

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A copy of the directory, taken while the folders are being written, is what a kill would leave.
func TestAnInitThatIsKilledLeavesNoMachineAndCanBeRunAgain(t *testing.T) {
	dir, killed := t.TempDir(), t.TempDir()
	layout := func() *topology.Topology { return topology.Loopback([]string{"127.0.0.1:1", "127.0.0.1:2"}, 1) }
	_, err := create(dir, layout(), nil, func(scratch string) (newCluster, error) {
		must.Do(os.MkdirAll(filepath.Join(scratch, "node-1"), 0o700))
		for _, name := range []string{folder.ConfigFile, "leftover"} {
			must.Do(os.WriteFile(filepath.Join(scratch, "node-1", name), nil, 0o600))
		}
		must.Do(os.CopyFS(killed, os.DirFS(dir)))
		return newCluster{}, errors.New("it went no further")
	})
	must.Fail(t, err, "no further")
	must.Equal(t, len(must.Get(os.ReadDir(dir))), 0)
	must.Equal(t, fmt.Sprint(folder.List(killed)), "[] [] <nil>")

	must.Get(Init(killed, layout()))
	must.Equal(t, fmt.Sprint(folder.List(killed)), "[node-1] [anchor-1] <nil>")
	must.Equal(t, len(must.Get(os.ReadDir(killed))), 6)
	must.Do(MustBeFree(filepath.Join(killed, "node-1", "leftover")))
}

func TestANewMachineClearsAwayWhatAKilledCommandLeft(t *testing.T) {
	dir := t.TempDir()
	const killed, running, unrelated = ".new-1", ".new-2", ".new-notes"
	for _, name := range []string{killed, running, unrelated} {
		must.Do(os.MkdirAll(filepath.Join(dir, name, "node-4"), 0o700))
	}
	lock := must.Get(must.Get(host.OpenDir(filepath.Join(dir, running))).Lock())
	defer lock.Close()
	layout := topology.Loopback([]string{"127.0.0.1:1", "127.0.0.1:2"}, 1)
	must.Do(layout.Complete())
	c := newCluster{issuer: must.Get(pki.NewIssuer(time.Now())), clusterMap: layout.ClusterMap()}
	must.Do(c.install(dir, pki.Anchor, &layout.Anchors[0]))
	var names []string
	for _, entry := range must.Get(os.ReadDir(dir)) {
		names = append(names, entry.Name())
	}
	must.Equal(t, fmt.Sprint(names), "[.new-2 .new-notes anchor-1]")
}
