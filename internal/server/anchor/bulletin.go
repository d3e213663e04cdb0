package anchor

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// bulletin is what an anchor tells its nodes of its peers and its memory. No rule of safety reads it.
type bulletin struct {
	unreached    []string
	movedPeers   []*pb.AnchorInfo
	memoryFailed bool
}

// updateBulletin has each node told of any change with its next reply.
func (s *server) updateBulletin() {
	now := bulletin{memoryFailed: s.MemoryRefused || s.Memory != nil && !s.memory.works()}
	for _, p := range s.peers {
		if p == nil {
			continue
		}
		if info := s.state.Set.Anchors[p.place]; p.problem == "" && info.Moves > 0 {
			now.movedPeers = append(now.movedPeers, info)
		} else if p.problem != "" && s.Runtime.Elapsed()-p.heard > 2*s.Timeout { // A peer's restart takes less.
			now.unreached = append(now.unreached, info.Name)
		}
	}
	if now.memoryFailed != s.memoryFailed || !slices.Equal(now.unreached, s.unreached) || !slices.Equal(now.movedPeers, s.movedPeers) {
		s.bulletin = now
		s.edition++
	}
}
