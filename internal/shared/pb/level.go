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
// Like UseLevel, it names the map's version, so that it has no effect once a node has been added or a level has moved.
func (m *ClusterMap) ReachLevel(level uint32) *MapChange {
	return &MapChange{IfVersion: new(m.Version), Values: []*Value{{Name: levelReached, Data: binary.AppendUvarint(nil, uint64(level))}}}
}

// ServesClients reports whether the level in use is one at which this build serves anyone but admins.
func (m *ClusterMap) ServesClients() bool { return m.LevelInUse() >= PreviousLevel }

// UseLevel is the change that puts a level in use, or nil if it is in use already or has yet to be reached.
// A cluster that serves no clients need not have reached it, since no earlier release takes part in such a cluster's groups.
func (m *ClusterMap) UseLevel(level uint32) *MapChange {
	if level <= m.LevelInUse() || level > m.LevelReached() && m.ServesClients() {
		return nil
	}
	return &MapChange{IfVersion: new(m.Version), Values: LevelValues(level)}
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
	switch level := m.LevelInUse(); {
	case level < PreviousLevel:
		return Hello_RAFT_BELOW_LEVEL_4
	case level == PreviousLevel:
		return Hello_RAFT_LEVEL_4
	}
	return Hello_RAFT
}

// IsRaft reports whether a connection carries Raft's messages, at any level.
func (p Hello_Purpose) IsRaft() bool {
	return p == Hello_RAFT || p == Hello_RAFT_LEVEL_4 || p == Hello_RAFT_BELOW_LEVEL_4
}

// LevelProblem says what is wrong with a machine whose release has some level, if anything. It is 0 for one that does not answer.
func (m *ClusterMap) LevelProblem(level uint32) string {
	if level == 0 || level >= m.LevelInUse() {
		return ""
	}
	return fmt.Sprintf("upgrade it: its release has feature level %d, and the cluster uses level %d", level, m.LevelInUse())
}

// HowToUpgrade ends the error for a feature that the cluster does not have yet.
const HowToUpgrade = `upgrade every machine, and then run "ledgerlock finish-upgrade"`

func (m *ClusterMap) level(name string) uint32 {
	level, _ := binary.Uvarint(m.Value(name))
	return uint32(level)
}

// AnchorLevel is the lowest level that any node has heard from an anchor that it is connected to, or 0 if none is.
func (s *ClusterStatus) AnchorLevel(name string) (level uint32) {
	for _, n := range s.Nodes {
		for _, a := range n.Anchors {
			if a.Name == name && a.Level != 0 && (level == 0 || a.Level < level) {
				level = a.Level
			}
		}
	}
	return level
}

// CheckLevel names the machines that are below a level, and those that may be: a silent node, unless the level was reached,
// and a silent anchor that some node uses. A cluster that serves no clients waits for no silent machine.
func (s *ClusterStatus) CheckLevel(level uint32) error {
	var behind []string
	check := func(name string, has uint32, mustAnswer bool) {
		switch {
		case has == 0 && mustAnswer && s.Map.ServesClients():
			behind = append(behind, name+" (which does not answer)")
		case has != 0 && has < level:
			behind = append(behind, name)
		}
	}
	for _, info := range s.Map.GetNodes() {
		check(info.Name, ByID(s.Nodes, info.Id).GetLevel(), s.Map.LevelReached() < level)
		for _, name := range info.Anchors {
			check(name, s.AnchorLevel(name), true)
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

// CopyFormat returns the format of a cluster's backups or archives, given the newest one. The previous release must read them
// for as long as the cluster can go back to it, and must not afterwards, since it would restore the new level's data wrongly.
func CopyFormat(newest int, levelInUse uint32) int {
	if levelInUse < Level {
		return newest - 1
	}
	return newest
}
