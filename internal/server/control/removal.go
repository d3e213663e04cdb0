package control

import (
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A removal has three stages. The node is leaving while it has replicas, and the removal can be cancelled. It is then
// dismissed for good. But its folder still holds root keys, so the removal is finished only once none of those is in use,
// or an admin says that the folder is destroyed.

func (d draft) removeNode(c *pb.MapChange) error {
	name := c.RemoveNode
	if name == "" {
		return nil
	}
	if i := slices.IndexFunc(d.FormerNodes, func(n *pb.NodeInfo) bool { return n.Name == name }); i >= 0 {
		d.noteFolder(d.FormerNodes[i], c.RemovedFolder)
		return nil
	}
	n := d.NodeNamed(name)
	if n == nil {
		return fmt.Errorf("the cluster has no node %q", name)
	}
	if c.SeenCancellations != nil && *c.SeenCancellations < n.CancelledRemovals { // This may be a late copy of the request.
		return fmt.Errorf("the removal of %s has been cancelled", name)
	}
	n.Leaving = true
	d.noteFolder(n, c.RemovedFolder)
	staying := slices.DeleteFunc(slices.Clone(d.Nodes), (*pb.NodeInfo).GetLeaving)
	if want := max(int(d.Settings.Replicas), 1); len(staying) < want {
		return fmt.Errorf("a shard has %d replicas, and only %d nodes would be left: add a node first", want, len(staying))
	}
	return nil
}

// noteFolder adds to what is known of the folder of a node that is leaving, or has left. The news may be nil.
func (d draft) noteFolder(n *pb.NodeInfo, news *pb.RemovedFolder) {
	if d.LevelInUse() >= pb.Level2 {
		n.Folder = n.Folder.With(news)
	}
}

// keepNode cancels a removal. Moves that have begun go on, and the planner then evens out the shares again.
func (d draft) keepNode(name string) error {
	switch n := d.NodeNamed(name); {
	case name == "" || d.LevelInUse() < pb.Level2:
	case d.Removed(name):
		return fmt.Errorf("%s has been shut out already, and that can't be undone: add a new node", name)
	case n == nil:
		return fmt.Errorf("the cluster has no node %q", name)
	case n.Leaving:
		n.Leaving, n.Folder, n.CancelledRemovals = false, nil, n.CancelledRemovals+1
	}
	return nil
}

// dismiss removes the nodes that are leaving, and have no replica left.
func (d draft) dismiss() {
	d.Nodes = slices.DeleteFunc(d.Nodes, func(n *pb.NodeInfo) bool {
		gone := n.Leaving && len(d.FirstPromises(n.Id)) == 0
		if gone {
			d.FormerNodes = append(d.FormerNodes, &pb.NodeInfo{
				Id: n.Id, Name: n.Name, Address: n.Address, Moves: n.Moves, Folder: n.Folder, CancelledRemovals: n.CancelledRemovals,
			})
		}
		return gone
	})
}

// noteRootKey records the root key in use as held by each node that a change has just dismissed, whoever has asked for its removal.
// The map after such a change is a new one, so it may still be edited.
func noteRootKey(before, after *pb.ClusterMap, root string) {
	if before == nil || after.LevelInUse() < pb.Level2 || root == "" {
		return
	}
	for _, n := range after.FormerNodes[len(before.FormerNodes):] {
		n.Folder = n.Folder.With(&pb.RemovedFolder{RootKeys: []string{root}})
	}
}
