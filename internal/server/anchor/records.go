package anchor

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file has what an anchor does with its nodes' claims and records.

// handle answers a node's request. The reply may leave only once the state has been saved.
func (s *server) handle(name string, r *pb.AnchorRequest) *pb.AnchorReply {
	if r.Boot != s.boot.Load() {
		return &pb.AnchorReply{Tag: r.Tag, Status: pb.AnchorReply_OTHER_BOOT}
	}
	if r.Set != nil {
		s.addressed(r.Set)
	}
	if r.LevelInUse > s.state.LevelInUse {
		s.state.LevelInUse, s.unsaved = r.LevelInUse, true
	}
	if !s.mode.serves() {
		return s.refusal(r.Tag)
	}
	node := s.node(name)
	if r.Incarnation < node.Claimed || r.Incarnation == node.Claimed && r.Nonce != node.Nonce {
		return &pb.AnchorReply{Tag: r.Tag, Status: pb.AnchorReply_SUPERSEDED, Claimed: node.Claimed}
	}
	if r.Confirm && r.Incarnation == node.Claimed {
		return &pb.AnchorReply{Tag: r.Tag}
	}
	node.Claimed, node.Nonce, s.unsaved = r.Incarnation, r.Nonce, true
	if r.Record == nil {
		node.Moved = latest(node.Moved, r.Moved)
		return &pb.AnchorReply{Tag: r.Tag, Record: node.Record, Moved: node.Moved}
	}
	if r.Record.Version.Compare(node.Record.GetVersion()) >= 0 {
		node.Record, node.WrittenMs = r.Record, s.Runtime.Now().UnixMilli()
	}
	return &pb.AnchorReply{Tag: r.Tag}
}

// refusal says why the anchor serves no node. One that has been replaced also sends the node on.
func (s *server) refusal(tag uint64) *pb.AnchorReply {
	if s.mode.retired {
		return &pb.AnchorReply{Tag: tag, Status: pb.AnchorReply_RETIRED}
	}
	reply := &pb.AnchorReply{Tag: tag, Status: pb.AnchorReply_NOT_WARM}
	if s.state.Set != nil && s.replaced(s.life.Place, s.moves) {
		reply.Moved = latest(nil, s.state.Set.Anchors)
	}
	return reply
}

// node returns what is stored for a node, which may be nothing yet.
func (s *server) node(name string) *pb.AnchorState_Node {
	i := slices.IndexFunc(s.state.Nodes, func(n *pb.AnchorState_Node) bool { return n.Name == name })
	if i < 0 {
		i, s.state.Nodes = len(s.state.Nodes), append(s.state.Nodes, &pb.AnchorState_Node{Name: name})
	}
	return s.state.Nodes[i]
}

// mergeNodes keeps the highest claim, record and moves of each node.
func (s *server) mergeNodes(told []*pb.AnchorState_Node) {
	for _, other := range told {
		node := s.node(other.Name)
		if other.Claimed > node.Claimed {
			node.Claimed, node.Nonce = other.Claimed, other.Nonce
		} else if other.Claimed == node.Claimed && other.Nonce != node.Nonce {
			node.Nonce = 0 // Two processes have claimed one incarnation, and either may have had a majority. This refuses both.
		}
		if other.Record.GetVersion().Compare(node.Record.GetVersion()) > 0 {
			node.Record, node.WrittenMs = other.Record, other.WrittenMs
		}
		node.Moved, s.unsaved = latest(node.Moved, other.Moved), true
	}
}

// copyNodes returns what another goroutine may read. Records and lists of moves never change, so it shares those.
func (s *server) copyNodes() (nodes []*pb.AnchorState_Node) {
	for _, n := range s.state.Nodes {
		nodes = append(nodes, &pb.AnchorState_Node{
			Name: n.Name, Claimed: n.Claimed, Nonce: n.Nonce, Record: n.Record, Moved: n.Moved, WrittenMs: n.WrittenMs,
		})
	}
	return nodes
}

// hasRun reports whether a record is one that its node has written, and not its first.
func hasRun(n *pb.AnchorState_Node) bool { return n.Record.GetVersion().GetIncarnation() > 0 }
