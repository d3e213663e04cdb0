package anchor

import (
	"github.com/ledgerlock/ledgerlock/internal/server/anchor/quorum"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file says which of a node's anchors' answers count.
//
// An anchor sends its life with a connection's first reply, and again with the first reply after any change.
// So every answer comes with all the ranks that its sender knew, and the usual one costs nothing more.

// noteLife must see a reply before it is counted.
func (s *Set) noteLife(l *link, life *pb.AnchorLife) {
	l.life = life
	s.reportFound(life.MovedPeers)
	s.compareRanks()
}

// compareRanks decides which links are current. Answers that it now lets count may complete a majority.
func (s *Set) compareRanks() {
	var lives quorum.Tally
	for _, l := range s.links {
		if l.life != nil {
			lives.Add(s.set.Place(l.Name), new(standingOf(l.life)))
		}
	}
	regained := false
	for _, l := range s.links {
		was := l.current
		l.current = lives.Counts(s.set.Place(l.Name))
		regained = regained || l.current && !was && (l.claim != nil || l.written || l.confirmAccepted > 0)
	}
	if regained {
		s.closeRound()
		s.count()
		s.confirm()
	}
}

// listAnchors notes where the links dial, so that the anchors find each other wherever this node finds them.
func (s *Set) listAnchors() {
	var anchors []*pb.AnchorInfo
	for _, l := range s.links {
		a := l.AnchorInfo
		if news := s.Addresses.News(a.Name, a.Address, a.Moves); news != nil {
			a = &pb.AnchorInfo{Name: a.Name, Address: news.Address, Moves: news.Moves, Set: a.Set}
		}
		anchors = append(anchors, a)
	}
	s.set = pb.NewAnchorSet(anchors, uint32(s.Budget))
}
