package anchor

import (
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Register writes, into the directory of a new anchor, the first record of each node that uses it.
// With firstWord the anchor needs no admin at its first start.
func Register(dir host.Dir, m *pb.ClusterMap, name string, firstWord bool) error {
	first := &pb.AnchorState{Nodes: m.FirstRecords(name), Level: pb.Level2, Set: m.AnchorSetOf(name), FirstWord: firstWord}
	d, err := openDisk(dir)
	if err != nil {
		return err
	}
	defer d.close()
	if len(d.state.Nodes) > 0 {
		return fmt.Errorf("%s already knows node %q", dir, d.state.Nodes[0].Name)
	}
	first.Sequence, d.state = d.state.Sequence, first
	return d.save()
}
