package access

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/trial"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// maxAddresses is the number of nodes that a client is told of.
const maxAddresses = 8

// Notices go out in bursts, with a pause after each.
const (
	leastBurst, mostBurst = 8, 64
	burstPause            = 2 * time.Millisecond
)

// burstFor is the size of burst that tells so many connections in about a time, or as quickly as allowed if that is 0.
func burstFor(connections int, within time.Duration) int {
	if within <= 0 {
		return mostBurst
	}
	return min(max(int(time.Duration(connections)*burstPause/within), leastBurst), mostBurst)
}

// announce offers each connection a notice, which is a reply to no request. It leaves time for the node's other work.
func (s *Clients) announce(tell func(*Client) (sent bool)) {
	s.announceWithin(tell, func() time.Duration { return 0 })
}

// announceWithin is announce for notices that may take some time in all. It asks for that again after each burst.
func (s *Clients) announceWithin(tell func(*Client) (sent bool), leisure func() time.Duration) {
	owners := s.Conns.Owners()
	left := burstFor(len(owners), leisure())
	began, sent := s.Runtime.Elapsed(), 0
	for i, owner := range owners {
		if !tell(owner.(*Client)) {
			continue
		}
		trial.Note("_notice", 0)
		if trial.Get("late") > 0 {
			passed := float64(s.Runtime.Elapsed()-began) / float64(leisure())
			if sent++; sent >= mostBurst || sent >= 2 && float64(i) >= passed*passed*float64(len(owners)) {
				s.Sleep(burstPause)
				sent = 0
			}
			continue
		}
		if left--; left == 0 {
			s.Sleep(burstPause)
			left = burstFor(len(owners), leisure())
		}
	}
}

// AnnounceNodes keeps the clients' lists of nodes current. Any node may die before it can name its successors.
func (s *Clients) AnnounceNodes(old, latest *pb.ClusterMap) {
	if old != nil && old.NodesEdition() != latest.NodesEdition() {
		s.Runtime.Go(func() { s.announce((*Client).tellNodes) })
	}
}

func (c *Client) tellNodes() (sent bool) {
	if c.Who.Role == pki.Node || c.served.Load() == nil {
		return false
	}
	nodes := c.all.NodeList()
	if sent = c.edition.Swap(nodes.Edition) != nodes.Edition; sent {
		c.push(&pb.Reply{Nodes: nodes}, nil)
	}
	return sent
}

// NodeList draws a few of the nodes that stay.
func (s *Clients) NodeList() *pb.NodeList {
	m := s.Map()
	list, start := &pb.NodeList{Edition: m.NodesEdition()}, int(host.Random()%uint64(len(m.Nodes)))
	for i := 0; i < len(m.Nodes) && len(list.Addresses) < maxAddresses; i++ {
		if info := m.Nodes[(start+i)%len(m.Nodes)]; !info.Leaving {
			list.Addresses = append(list.Addresses, info.Address)
		}
	}
	return list
}
