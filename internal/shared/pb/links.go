package pb

import "slices"

// PingPadding is the size of a large ping, or of a large answer to one, in bytes. It is more than a jumbo frame holds.
const PingPadding = 15 << 10

// GroupMates lists the nodes that share a group with one, by rising ID.
func (m *ClusterMap) GroupMates(id uint32) (mates []uint32) {
	for _, shard := range m.GetShards() {
		if shard.MemberOn(id) == nil {
			continue
		}
		for _, member := range shard.Members {
			if member.Node != id {
				mates = append(mates, member.Node)
			}
		}
	}
	slices.Sort(mates)
	return slices.Compact(mates)
}

// Link is a broken link, from a node to another node or to an anchor.
type Link struct {
	From, To, Problem string
	Unknown           bool // Its test has not ended in time.
}

// BrokenLinks lists the broken links between machines that run. A machine that is down has a problem of its own.
func (s *ClusterStatus) BrokenLinks() (links []Link) {
	running := map[string]bool{}
	for _, n := range s.GetNodes() {
		running[s.Map.Node(n.Id).GetName()] = running[s.Map.Node(n.Id).GetName()] || n.ClockMs != 0
		for _, id := range n.Links.GetHeard() {
			running[s.Map.Node(id).GetName()] = true
		}
	}
	for _, a := range s.GetMap().GetAnchors() {
		running[a.Name] = s.ReviewAnchor(s.Map, a.Name).Answers
	}
	delete(running, "") // A node's map may be newer than that of the status.
	for _, n := range s.GetNodes() {
		name := s.Map.Node(n.Id).GetName()
		for _, broken := range n.Links.GetBroken() {
			if running[broken.To] {
				links = append(links, Link{name, broken.To, broken.Problem, broken.Unknown})
			}
		}
		// A node that nobody can ask tells of no links. Only the other end can name those.
		for _, id := range n.Links.GetUnheard() {
			if from := s.Map.Node(id).GetName(); running[from] && ByID(s.Nodes, id).GetLinks() == nil {
				links = append(links, Link{from, name, "nothing arrives on it", false})
			}
		}
	}
	return links
}
