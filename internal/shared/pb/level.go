package pb

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// The map holds two levels. They are plain values, so that the replicas of every release store them alike.
const (
	levelReached = "level/reached"
	levelInUse   = "level/in-use"
)

// LevelReached is the lowest level among the nodes, when the control group last heard from all of them.
// It stays while a node is down, and falls if one is put back to an older release. It binds nobody.
func (m *ClusterMap) LevelReached() uint32 { return m.level(levelReached) }

// LevelInUse is the level that every node must have. It never falls, and nodes below it are shut out.
// A feature may be used only once this has reached the feature's level.
func (m *ClusterMap) LevelInUse() uint32 { return max(m.level(levelInUse), Level1) }

// ReachLevel is the change that records the lowest level among this map's nodes.
func (m *ClusterMap) ReachLevel(level uint32) *MapChange { return m.setLevel(levelReached, level) }

// UseLevel is the change that puts a level in use, or nil if it is in use already or has not been reached.
func (m *ClusterMap) UseLevel(level uint32) *MapChange {
	if level <= m.LevelInUse() || level > m.LevelReached() {
		return nil
	}
	return m.setLevel(levelInUse, level)
}

// UsesLevel reports whether the change puts a level in use, or a higher one.
func (c *MapChange) UsesLevel(level uint32) bool {
	return slices.ContainsFunc(c.Values, func(v *Value) bool {
		used, _ := binary.Uvarint(v.Data)
		return v.Name == levelInUse && used >= uint64(level)
	})
}

// LevelValues are those of a map that uses a level from the start, in order.
func LevelValues(level uint32) []*Value {
	data := binary.AppendUvarint(nil, uint64(level))
	return []*Value{{Name: levelInUse, Data: data}, {Name: levelReached, Data: data}}
}

// FirstValues are those of a new cluster's map, in order. It uses this build's level from the start.
func FirstValues() []*Value { return LevelValues(Level) }

// RaftPurpose is what a node with this map opens its Raft connections with.
func (m *ClusterMap) RaftPurpose() Hello_Purpose {
	if m.LevelInUse() <= PreviousLevel {
		return Hello_RAFT_LEVEL_3
	}
	return Hello_RAFT
}

// HowToUpgrade ends the error for a feature that the cluster does not have yet.
const HowToUpgrade = `upgrade every machine, and then run "ledgerlock finish-upgrade"`

func (m *ClusterMap) level(name string) uint32 {
	level, _ := binary.Uvarint(m.Value(name))
	return uint32(level)
}

// setLevel names the map's version, so that the change has no effect once a node has been added or a level has moved.
func (m *ClusterMap) setLevel(name string, level uint32) *MapChange {
	return &MapChange{IfVersion: new(m.Version), Values: []*Value{{Name: name, Data: binary.AppendUvarint(nil, uint64(level))}}}
}

// CheckLevel names the machines that are below a level. A node that does not answer counts only if the level was never reached.
func (s *ClusterStatus) CheckLevel(level uint32) error {
	var behind []string
	for _, info := range s.Map.GetNodes() {
		switch n := ByID(s.Nodes, info.Id); {
		case n.GetClockMs() == 0 && s.Map.LevelReached() < level:
			behind = append(behind, info.Name+" (which does not answer)")
		case n.GetClockMs() != 0 && n.Level < level:
			behind = append(behind, info.Name)
		}
	}
	for _, n := range s.Nodes {
		for _, a := range n.Anchors {
			if a.Level != 0 && a.Level < level {
				behind = append(behind, a.Name)
			}
		}
	}
	if len(behind) == 0 {
		return nil
	}
	slices.Sort(behind)
	return fmt.Errorf("every machine must first run a release with feature level %d: upgrade %s", level, strings.Join(slices.Compact(behind), ", "))
}

// UnknownCall is the detail with which a node of any release refuses a call that a later release has added.
const UnknownCall = "this release does not know the call"
