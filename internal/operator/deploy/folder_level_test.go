package deploy

import (
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAFolderHasNoNewFieldsOfALossUntilTheUpgradeIsFinished(t *testing.T) {
	dir := t.TempDir()
	must.Get(Init(dir, topology.Loopback(topology.PortsFrom(7400, 2), 1)))
	home := filepath.Join(dir, "node-1")
	f := must.Get(folder.Read(home))
	f.Map.Shards[1].Loss = &pb.Loss{Epoch: 1, Seed: []byte("digest"), Replaced: new(pb.Loss_Replaced)}
	for _, want := range []*pb.Loss{f.Map.Shards[1].Loss, {Epoch: 1}} {
		must.Do(f.Write(home))
		must.Equal(t, must.Get(folder.Read(home)).Map.Shards[1].Loss.EqualVT(want), true)
		f.Map.Values = nil // These have the feature level.
	}
}
