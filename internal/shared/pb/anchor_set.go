package pb

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
)

// NewAnchorSet puts a set's anchors in the order of their places.
func NewAnchorSet(anchors []*AnchorInfo, budget uint32) *AnchorSet {
	byName := func(a, b *AnchorInfo) int { return cmp.Compare(a.Name, b.Name) }
	return &AnchorSet{Anchors: slices.SortedFunc(slices.Values(anchors), byName), Budget: budget}
}

// Place returns an anchor's index in the set, or -1.
func (s *AnchorSet) Place(name string) int {
	return slices.IndexFunc(s.GetAnchors(), func(a *AnchorInfo) bool { return a.Name == name })
}

// AnchorSetOf returns the set of an anchor that the map lists.
func (m *ClusterMap) AnchorSetOf(name string) *AnchorSet {
	budget := m.GetSettings().GetAnchorBudget()
	if user := first(m.Nodes, func(n *NodeInfo) bool { return slices.Contains(n.Anchors, name) }); user != nil {
		return NewAnchorSet(m.AnchorsOf(user), budget)
	}
	set := m.Anchor(name).GetSet()
	return NewAnchorSet(slices.DeleteFunc(slices.Clone(m.Anchors), func(a *AnchorInfo) bool { return a.Set != set }), budget)
}

// AnchorSets returns each of the map's sets once.
func (m *ClusterMap) AnchorSets() (sets []*AnchorSet) {
	for _, a := range m.Anchors {
		if !slices.ContainsFunc(sets, func(s *AnchorSet) bool { return s.Place(a.Name) >= 0 }) {
			sets = append(sets, m.AnchorSetOf(a.Name))
		}
	}
	return sets
}

// SetsHash changes when a set of anchors is added or removed, and not when an anchor is replaced. It is 0 for a map with one set.
func (m *ClusterMap) SetsHash() uint64 {
	var names []string
	for _, a := range m.GetAnchors() {
		names = append(names, a.Set)
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) <= 1 {
		return 0
	}
	hash := sha256.Sum256([]byte(strings.Join(names, "\n")))
	return binary.BigEndian.Uint64(hash[:])
}

// FirstRecords returns the record from which each node of a new cluster starts, for the nodes that use an anchor.
func (m *ClusterMap) FirstRecords(anchor string) (nodes []*AnchorState_Node) {
	for _, node := range m.Nodes {
		if slices.Contains(node.Anchors, anchor) {
			record := m.Roster(node.Id)
			record.Version = &Stamp{Counter: 1}
			nodes = append(nodes, &AnchorState_Node{Name: node.Name, Record: record})
		}
	}
	return nodes
}
