package session

import (
	"encoding/binary"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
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
	// earlyBurst is the burst of a busy node whose notices are ahead of their schedule.
	earlyBurst = 2
)

// burstFor is the size of burst that tells so many connections in about a time, or as quickly as allowed if that is 0.
func burstFor(connections int, within time.Duration) int {
	if within <= 0 {
		return mostBurst
	}
	return min(max(int(time.Duration(connections)*burstPause/within), leastBurst), mostBurst)
}

// aheadOfSchedule reports whether a busy node has passed enough of its connections, after so much of the time for them all.
// The schedule starts slowly, because a client that gets a reply meanwhile needs no notice, and those replies are dearest
// at the start, when each carries keys. journal/shorter-waits.md has the measurements.
func aheadOfSchedule(passed, connections int, elapsed, within time.Duration) bool {
	if elapsed >= within {
		return false
	}
	share := float64(elapsed) / float64(within)
	return float64(passed) >= share*share*float64(connections)
}

// announce offers each connection a notice, which is a reply to no request. It leaves time for the node's other work.
func (s *Set) announce(tell func(*Session) (sent bool)) {
	s.announceWithin(tell, func() time.Duration { return 0 })
}

// announceWithin is announce for notices that may take some time in all. It asks for that again after each burst.
func (s *Set) announceWithin(tell func(*Session) (sent bool), leisure func() time.Duration) {
	owners, began := s.Conns.Owners(), s.Runtime.Elapsed()
	left := burstFor(len(owners), leisure())
	for passed, owner := range owners {
		if !tell(owner.(*Session)) {
			continue
		}
		if left--; left == 0 {
			s.Sleep(burstPause)
			within := leisure()
			left = burstFor(len(owners), within)
			if s.rounds.Busy() && aheadOfSchedule(passed, len(owners), s.Runtime.Elapsed()-began, within) {
				left = earlyBurst
			}
		}
	}
}

// AnnounceNodes keeps the clients' lists of nodes current. Any node may die before it can name its successors.
func (s *Set) AnnounceNodes(old, latest *pb.ClusterMap) {
	if old != nil && stampOf(old.NodesEdition(), old.Disowned()) != stampOf(latest.NodesEdition(), latest.Disowned()) {
		s.Runtime.Go(func() { s.announce((*Session).tellNodes) })
	}
}

// stampOf changes whenever a list of nodes has news for a client.
func stampOf(edition uint64, disowned *pb.DisownedNodes) uint64 {
	var signature [8]byte
	copy(signature[:], disowned.GetSignature())
	return edition ^ binary.BigEndian.Uint64(signature[:])
}

func (c *Session) tellNodes() (sent bool) {
	if c.Who.Role == pki.Node || c.served.Load() == nil {
		return false
	}
	nodes := c.all.NodeList()
	stamp := ListStamp(nodes)
	if sent = c.nodesStamp.Swap(stamp) != stamp; sent {
		c.push(&pb.Reply{Nodes: nodes}, nil)
	}
	return sent
}

// NodeList draws a few of the nodes that stay.
func (s *Set) NodeList() *pb.NodeList {
	m := s.Map()
	list, start := &pb.NodeList{Edition: m.NodesEdition(), Disowned: m.Disowned()}, int(host.Random()%uint64(len(m.Nodes)))
	for i := 0; i < len(m.Nodes) && len(list.Addresses) < maxAddresses; i++ {
		if info := m.Nodes[(start+i)%len(m.Nodes)]; !info.Leaving {
			list.Addresses = append(list.Addresses, info.Address)
		}
	}
	return list
}

// AnnouncePlanFloor tells the connected clients the date that their new IDs need from now on. Later ones are greeted with it.
func (s *Set) AnnouncePlanFloor(old, latest *pb.ClusterMap) {
	floor := control.PlanFloor(latest)
	if old == nil || floor == control.PlanFloor(old) {
		return
	}
	s.Runtime.Go(func() {
		s.announce(func(c *Session) (sent bool) {
			if sent = c.Who.Role != pki.Node && c.served.Load() != nil; sent {
				c.push(&pb.Reply{EarliestMs: floor}, nil)
			}
			return sent
		})
	})
}
