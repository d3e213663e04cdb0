package node

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// This file is what a node knows, or guesses, of each group's leader. A wrong guess only costs time.

// cutOff reports whether this node has replicas, and is out of touch with all their groups.
// Its clients are better off elsewhere.
func (n *node) cutOff() bool {
	votes := func(g *group) bool { m := g.Info().MemberOn(n.ID); return m != nil && !m.Joining }
	return slices.ContainsFunc(n.groups(), votes) &&
		!slices.ContainsFunc(n.groups(), func(g *group) bool { return g.knownLeader() != 0 || g.leaderless(2*n.timeout()) })
}

// leaderless reports whether most of the group has answered this node lately, and names no leader out of its reach.
// Another node could then do no better. Sending clients there would only cost a handshake each,
// and a fleet's handshakes can keep a busy cluster from ever electing anyone.
func (g *group) leaderless(within time.Duration) bool {
	n := g.node
	answers := func(id uint32) bool {
		p := n.peer(id)
		return id == n.ID || p != nil && p.answeredWithin(within)
	}
	inReach, members := 0, g.Info().Members
	for _, m := range members {
		if answers(m.Node) {
			inReach++
		}
	}
	named := g.named.Load()
	return inReach > len(members)/2 && (named == 0 || answers(named))
}

func (g *group) hosted() bool {
	return g.Info().MemberOn(g.node.ID) != nil
}

// knownLeader is the leader according to this node's replica, or 0.
func (g *group) knownLeader() uint32 {
	if r := g.replica.Load(); r != nil {
		return r.Leader()
	}
	return 0
}

func (g *group) leads() bool { return g.knownLeader() == g.node.ID }

// likelyLeader is the other node to try, or 0 if there is none.
func (g *group) likelyLeader() uint32 {
	leader := g.knownLeader()
	if leader == 0 {
		if leader = g.guess.Load(); leader == g.node.ID {
			g.missed(leader, 0)
			leader = g.guess.Load()
		}
	}
	if leader == g.node.ID {
		return 0
	}
	return leader
}

// missed notes that a node is not the leader, and whom it named instead, if anyone.
func (g *group) missed(node, named uint32) {
	if named == 0 {
		members := g.Info().Members
		at := slices.IndexFunc(members, func(m *pb.Member) bool { return m.Node == node })
		named = members[(at+1)%len(members)].Node
	}
	g.guess.CompareAndSwap(node, named)
}

// confirm has this node's own replica commit a new entry. If the reply is OK, it has applied all that was committed before.
func (g *group) confirm(done func(*pb.Reply)) {
	n := g.node
	n.dispatchAlone(n.frontend.NewCall(&pb.Request{Shard: g.Id, Call: &pb.Request_Probe{Probe: new(pb.Probe)}}, done))
}

// leadsWith reports whether this node leads the group, and its replica has been in it ever since it opened that ledger.
// One that has left may have lost what it had applied, or have skipped entries.
func (g *group) leadsWith(l *ledger.Ledger) bool { return g.leads() && g.ledger.Load() == l }

// leadingControl returns the control group's state if this node leads it.
func (g *group) leadingControl() *pb.ControlState {
	if !g.leads() {
		return nil
	}
	return g.control.Load()
}
