package pb

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// Level is this build's feature level. It rises with each release that adds something which older nodes
// would ignore, or apply differently. The first release has level 0.
const Level = 1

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
func (m *ClusterMap) LevelInUse() uint32 { return m.level(levelInUse) }

// ReachLevel is the change that records the lowest level among this map's nodes.
func (m *ClusterMap) ReachLevel(level uint32) *MapChange { return m.setLevel(levelReached, level) }

// UseLevel is the change that puts a level in use, or nil if it is in use already or has not been reached.
func (m *ClusterMap) UseLevel(level uint32) *MapChange {
	if level <= m.LevelInUse() || level > m.LevelReached() {
		return nil
	}
	return m.setLevel(levelInUse, level)
}

// FirstValues are those of a new cluster's map, in order. It uses this build's level from the start.
func FirstValues() []*Value {
	level := binary.AppendUvarint(nil, Level)
	return []*Value{{Name: levelInUse, Data: level}, {Name: levelReached, Data: level}}
}

func (m *ClusterMap) level(name string) uint32 {
	level, _ := binary.Uvarint(m.Value(name))
	return uint32(level)
}

// setLevel names the map's version, so that the change has no effect once a node has been added or a level has moved.
func (m *ClusterMap) setLevel(name string, level uint32) *MapChange {
	return &MapChange{IfVersion: new(m.Version), Values: []*Value{{Name: name, Data: binary.AppendUvarint(nil, uint64(level))}}}
}

// CheckLevel names the nodes that are below a level. One that does not answer counts only if the level was never reached.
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
	if len(behind) == 0 {
		return nil
	}
	slices.Sort(behind)
	return fmt.Errorf("every node must first run a release with feature level %d: upgrade %s", level, strings.Join(behind, ", "))
}
