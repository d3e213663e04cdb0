package anchor

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/health"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// An anchor is replaced by an empty one, which the protocol takes for a wiped one. But at another address the old
// process may live on, ever further behind, and a node with a restored disk may know only that one.
// So a move is fenced like an incarnation. Every claim lists the moves that the node knows, and the anchors keep them
// and answer with them. A node writes to the new address only after a sufficient round of such claims, so any later
// round hears of the move, and stops counting the old address.

// Move takes note of anchors' new addresses.
func (s *Set) Move(anchors []*pb.AnchorInfo) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.move(anchors)
}

// move reports whether any of them is news. If so, it has started a new round.
func (s *Set) move(anchors []*pb.AnchorInfo) (news bool) {
	for _, l := range s.links {
		if i := slices.IndexFunc(anchors, func(a *pb.AnchorInfo) bool { return a.Name == l.Name && a.Moves > l.Moves }); i >= 0 {
			l.AnchorInfo, l.roster, l.fenced, news = anchors[i], 0, 0, true
			l.disconnect("it has moved to " + l.Address)
			l.history, s.moved = health.Anchor{}, latest(s.moved, anchors[i:i+1])
		}
	}
	if news {
		s.listAnchors()
		s.startRound()
	}
	return news
}

// reportFound passes on each new address once. The node goes there only when the map or a claim's answer says so.
func (s *Set) reportFound(peers []*pb.AnchorInfo) {
	for _, a := range peers {
		for _, l := range s.links {
			if s.Found != nil && l.Name == a.Name && a.Moves > max(l.Moves, l.found) {
				l.found = a.Moves
				s.Found(&pb.NewAddress{Name: a.Name, Address: a.Address, Moves: a.Moves})
			}
		}
	}
}

// latest merges two lists of moves, and changes neither.
func latest(known, told []*pb.AnchorInfo) []*pb.AnchorInfo {
	for _, a := range told {
		if i := slices.IndexFunc(known, func(k *pb.AnchorInfo) bool { return k.Name == a.Name }); i < 0 && a.Moves > 0 {
			known = append(slices.Clip(known), a)
		} else if i >= 0 && a.Moves > known[i].Moves {
			known = slices.Clone(known)
			known[i] = a
		}
	}
	return known
}
