package admin

import (
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Removal is the removal of a node, while that is unfinished.
type Removal struct {
	Node string `json:"node"`
	// ShutOut is set once the node has left the cluster for good. Until then the removal can be cancelled.
	// After that it is unfinished for as long as the node's folder has the root key in use, or the CA has not disowned it.
	ShutOut      bool   `json:"shut_out"`
	ReplicasLeft int    `json:"replicas_left"`
	Problem      string `json:"problem"`
}

func unfinishedRemovals(m *pb.ClusterStatus) (removals []Removal) {
	for _, n := range m.GetMap().GetNodes() {
		if left := len(m.Map.FirstPromises(n.Id)); n.Leaving {
			removals = append(removals, Removal{Node: n.Name, ReplicasLeft: left, Problem: fmt.Sprintf(
				"it is being removed, and will be shut out for good once its replicas have moved (%d left). To keep it, run: ledgerlock node remove %s --cancel", left, n.Name)})
		}
	}
	for _, n := range m.GetMap().GetFormerNodes() {
		// A removal from before feature level 2 has no record. Its folder has the root key in use, if that has never been changed.
		unchanged := n.Folder == nil && m.Keyring != nil && m.Keyring.RootRevision == 0 && m.Map.Settings.GetFirstEpoch() == 0
		if root := m.Keyring.GetRoot(); unchanged || n.Folder.Holds(root) {
			removals = append(removals, Removal{Node: n.Name, ShutOut: true, Problem: fmt.Sprintf(
				"its removal is unfinished, since its folder has the root key %s, which is in use. "+
					"Change the root key, or destroy that folder and every copy of it, and run: ledgerlock node remove %s --folder-destroyed", root, n.Name)})
		} else if m.Map.AwaitsDisowning(n.Name) {
			removals = append(removals, Removal{Node: n.Name, ShutOut: true, Problem: fmt.Sprintf(
				"its removal is unfinished, since clients still trust its folder. As the first admin, with ca.key, run: ledgerlock node remove %s", n.Name)})
		}
	}
	return removals
}
