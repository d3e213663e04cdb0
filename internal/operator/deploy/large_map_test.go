package deploy

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAFolderWithAFullMapCanBeRead(t *testing.T) {
	dir := t.TempDir()
	must.Get(Init(dir, topology.Loopback(topology.PortsFrom(7400, 2), 1)))
	home := filepath.Join(dir, "node-1")
	f := must.Get(folder.Read(home))
	for i := range 160_000 {
		f.Map.Values = append(f.Map.Values, f.Map.Revocation(fmt.Sprintf("%06d", i), 1<<31))
	}
	must.Do(f.Write(home))
	must.Equal(t, len(must.Get(folder.Read(home)).Map.Values), len(f.Map.Values))
}
