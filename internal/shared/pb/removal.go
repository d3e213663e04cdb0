package pb

import (
	"slices"
	"strings"
)

// With returns what two reports on a folder say together. Either may be nil.
func (f *RemovedFolder) With(other *RemovedFolder) *RemovedFolder {
	switch {
	case other == nil:
		return f
	case f.GetDestroyed() || other.Destroyed:
		return &RemovedFolder{Destroyed: true}
	}
	var ids []string
	for _, id := range slices.Concat(f.GetRootKeys(), other.RootKeys) {
		ids = append(ids, strings.Clone(id))
	}
	slices.Sort(ids)
	return &RemovedFolder{RootKeys: slices.Compact(ids)}
}

// Holds reports whether the folder is known to have a root key, and is not known to be destroyed.
func (f *RemovedFolder) Holds(root string) bool { return slices.Contains(f.GetRootKeys(), root) }

// DisownedValue names the map's value that has the DisownedNodes.
const DisownedValue = "nodes/disowned"

// MaxDisowned bounds their size, since they go in a Hello.
const MaxDisowned = 8 << 10

// Disowned returns the nodes that the CA has disowned, or nil. It checks no signature.
func (m *ClusterMap) Disowned() *DisownedNodes {
	data := m.Value(DisownedValue)
	if len(data) == 0 || len(data) > MaxDisowned {
		return nil
	}
	nodes := new(DisownedNodes)
	if nodes.UnmarshalVT(data) != nil {
		return nil
	}
	return nodes
}

// ToDisown returns the names of the removed nodes whose folders nobody has said are destroyed.
func (m *ClusterMap) ToDisown() (names []string) {
	for _, n := range m.GetFormerNodes() {
		if n.Folder != nil && !n.Folder.Destroyed {
			names = append(names, n.Name)
		}
	}
	return names
}

// AwaitsDisowning reports whether the CA has yet to disown such a node.
func (m *ClusterMap) AwaitsDisowning(name string) bool {
	return slices.Contains(m.ToDisown(), name) && !slices.Contains(m.Disowned().GetNames(), name)
}

// FolderDestroyed reports whether an admin has said so of a removed node.
func (m *ClusterMap) FolderDestroyed(name string) bool {
	return slices.ContainsFunc(m.GetFormerNodes(), func(n *NodeInfo) bool { return n.Name == name && n.Folder.GetDestroyed() })
}
