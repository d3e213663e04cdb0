package anchor

import (
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Register writes, into the directory of a new anchor of level 1, the first record of each node that uses it.
func Register(dir host.Dir, m *pb.ClusterMap, name string) error {
	return register(dir, &pb.AnchorState{Nodes: m.FirstRecords(name)})
}

// RegisterLevel2 is Register for an anchor of level 2. With firstWord it needs no admin at its first start.
func RegisterLevel2(dir host.Dir, m *pb.ClusterMap, name string, firstWord bool) error {
	return register(dir, &pb.AnchorState{Nodes: m.FirstRecords(name), Level: pb.LivesLevel, Set: m.AnchorSetOf(name), FirstWord: firstWord})
}

func register(dir host.Dir, first *pb.AnchorState) error {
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
