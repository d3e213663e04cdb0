package pb

import (
	"math"
	"slices"
)

// Effect is what a fault does to the service.
type Effect string

// These are the effects. Each is the worst that any shard or node suffers.
const (
	Serves     Effect = "serves"
	Pauses     Effect = "pauses"      // It goes on by itself once the machine is back.
	NeedsAdmin Effect = "needs_admin" // It waits for resume, even once the machine is back.
	Stops      Effect = "stops"       // It waits for the zone, or for a restore.
	Unknown    Effect = "unknown"     // Some machines have no zone.
)

// ZoneLoss is what the loss of a zone would leave, and what one more restart would then do.
type ZoneLoss struct {
	Zone string `json:"zone"`
	// These are of the group, and of the remaining nodes' set of anchors, that would have the fewest to spare.
	Replicas Remainder `json:"replicas"`
	Anchors  Remainder `json:"anchors"`

	Loss          Effect `json:"loss"`
	NodeRestart   Effect `json:"then_node_restart"`
	AnchorRestart Effect `json:"then_anchor_restart"`
	AnchorReboot  Effect `json:"then_anchor_reboot"`
}

// Remainder says how many of a group's replicas, or of a set's anchors, can still work.
type Remainder struct {
	Left int `json:"left"`
	Of   int `json:"of"`
}

// spare is how many there are beyond a majority. It is negative without one.
func (r Remainder) spare() int {
	if r.Of == 0 {
		return math.MaxInt
	}
	return r.Left - r.Of/2 - 1
}

func (r Remainder) orWorse(other Remainder) Remainder {
	if other.spare() < r.spare() {
		return other
	}
	return r
}

func (r Remainder) with(works bool) Remainder {
	if r.Of++; works {
		r.Left++
	}
	return r
}

// ZoneLosses judges the loss of each zone. The machines in down are lost already.
func (m *ClusterMap) ZoneLosses(down map[string]bool) (losses []ZoneLoss) {
	for _, zone := range m.Zones() {
		losses = append(losses, m.zoneLoss(zone, down))
	}
	return losses
}

func (m *ClusterMap) zoneLoss(zone string, down map[string]bool) ZoneLoss {
	l := ZoneLoss{Zone: zone, Loss: Serves, NodeRestart: Serves, AnchorRestart: Serves, AnchorReboot: Serves}
	anchorLeft, nodeWorks := map[string]bool{}, map[uint32]bool{}
	for _, a := range m.Anchors {
		anchorLeft[a.Name] = a.Zone != zone && !down[a.Name]
	}
	for _, n := range m.Nodes {
		var set Remainder
		for _, name := range n.Anchors {
			set = set.with(anchorLeft[name])
		}
		if n.Zone == zone || down[n.Name] {
			continue
		}
		nodeWorks[n.Id], l.Anchors = set.spare() >= 0, l.Anchors.orWorse(set)
		if set.spare() == 0 {
			l.AnchorReboot = NeedsAdmin
		}
	}
	for _, s := range m.Shards {
		var voters Remainder
		for _, member := range s.Members {
			if !member.Joining {
				voters = voters.with(nodeWorks[member.Node])
			}
		}
		l.Replicas = l.Replicas.orWorse(voters)
	}
	l.judge(m.allHaveZones())
	return l
}

// judge sets the effects that follow from the remainders.
func (l *ZoneLoss) judge(allHaveZones bool) {
	if l.Replicas.spare() == 0 {
		l.NodeRestart = Pauses
	}
	if l.Anchors.spare() <= 0 {
		if l.AnchorRestart = Pauses; l.AnchorReboot == Serves {
			l.AnchorReboot = Pauses
		}
	}
	if l.Replicas.spare() < 0 {
		l.Loss, l.NodeRestart, l.AnchorRestart, l.AnchorReboot = Stops, Stops, Stops, Stops
	} else if !allHaveZones {
		l.Loss, l.NodeRestart, l.AnchorRestart, l.AnchorReboot = Unknown, Unknown, Unknown, Unknown
	}
}

func (m *ClusterMap) allHaveZones() bool {
	return !slices.ContainsFunc(m.Nodes, func(n *NodeInfo) bool { return n.Zone == "" }) &&
		!slices.ContainsFunc(m.Anchors, func(a *AnchorInfo) bool { return a.Zone == "" })
}

// ZoneLosses judges the loss of each zone, beside the machines that don't work now.
func (s *ClusterStatus) ZoneLosses() []ZoneLoss {
	down := map[string]bool{}
	for _, a := range s.GetMap().GetAnchors() {
		down[a.Name] = true
	}
	for _, info := range s.GetMap().GetNodes() {
		n := ByID(s.Nodes, info.Id)
		down[info.Name] = !slices.ContainsFunc(n.GetReplicas(), (*ReplicaStatus).GetJoined)
		for _, a := range n.GetAnchors() {
			if a.Problem == "" {
				down[a.Name] = false
			}
		}
	}
	return s.GetMap().ZoneLosses(down)
}
