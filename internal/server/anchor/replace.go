package anchor

import (
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Replacement is an admin's wish to put an empty anchor in the place of one.
// That is always safe, but the empty one is of use only if a majority of the set can fill it.
type Replacement struct {
	Name    string
	Address string // If this is empty, the old address stays.
}

// Plan returns the change that records the replacement, or the reason to refuse it. The map may be newer than the status.
func (r Replacement) Plan(status *pb.ClusterStatus, m *pb.ClusterMap) (*pb.MapChange, error) {
	change := &pb.MapChange{IfVersion: &m.Version}
	i := slices.IndexFunc(m.Nodes, func(n *pb.NodeInfo) bool { return slices.Contains(n.Anchors, r.Name) })
	if i < 0 {
		return change, nil // No node uses this anchor's set.
	}
	set, address := m.Nodes[i].Anchors, m.Anchor(r.Name).GetAddress()
	works := func(name string) bool { return status.ReviewAnchor(m, name).OK() }
	others := slices.DeleteFunc(slices.Clone(set), func(name string) bool { return name == r.Name })
	if working := len(slices.DeleteFunc(slices.Clone(others), func(name string) bool { return !works(name) })); working <= len(set)/2 {
		return nil, fmt.Errorf("only %d of the %d anchors of its set would be left working, so %s may hold what no other does: mend those first. "+
			"If their nodes wait, status says what to do", working, len(set), r.Name)
	}
	// At one address the nodes can't tell the new anchor from the old, so they would report it as filled before it has started.
	if works(r.Name) && (r.Address == "" || r.Address == address) {
		return nil, fmt.Errorf("stop %s first: it still serves its nodes at %s", r.Name, address)
	}
	return change, nil
}
