package hosting

import (
	"github.com/ledgerlock/ledgerlock/internal/server/peer"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// repeatHeartbeats sends each peer one frame for all dormant replicas, as often as they would send heartbeats, until the node stops.
func (h *Host) repeatHeartbeats() {
	frames := map[uint32]peer.Heartbeats{}
	add := func(beat replica.Heartbeat) {
		node := pb.NodeOf(beat.To)
		frames[node] = frames[node].With(beat)
	}
	for h.Sleep(h.Election / replica.BeatsPerElection) {
		for g := range h.Shards.All() {
			if r := g.Replica(); r != nil {
				r.Beat(add)
			}
		}
		for _, node := range h.Map().Nodes {
			if p := h.Router.Peer(node.Id); p != nil && len(frames[node.Id]) > 0 {
				p.SendHeartbeats(frames[node.Id])
			}
		}
		for node, frame := range frames {
			frames[node] = frame[:0]
		}
	}
}
