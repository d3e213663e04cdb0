package route

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Local is this node's own part in a group. Every group has one, whether or not the node has a replica of it.
type Local interface {
	// Leader is the leader according to this node's replica, or 0.
	Leader() uint32
	// Leaderless is how long ago that replica lost its leader, or 0 if it has one or never had.
	Leaderless() time.Duration
	// SplitChild is the shard that the replica's log has given a part of its range to, or 0.
	SplitChild() uint32
}

// Group is a shard, or the control group, as the router sees it. A node has one for each ID, and keeps it for good.
type Group struct {
	Id     uint32 // This is spelled as in the messages.
	router *Router
	local  Local
	info   atomic.Pointer[pb.ShardInfo] // Invariant: this is never nil.
	// splitChild has taken a part of the range over, even if the map doesn't say so yet.
	splitChild atomic.Pointer[Group]

	// These are hints at the leader's node.
	guess  atomic.Uint32 // This is the node to try next.
	served atomic.Uint32 // This node last answered a forwarded call.
	named  atomic.Uint32 // The last node that said it wasn't the leader named this one, or 0 if it knew none.

	// These are hints at the way round a broken link.
	relay       atomic.Uint32 // This node was last sent a call as a relay. It is 0 once that has failed.
	relayMisses atomic.Uint32 // This counts those failures, and so picks the next relay.

	// parkedSince is when a call first found no leader, or 0 if one has been served since.
	parkedSince atomic.Int64
}

func (r *Router) newGroup(info *pb.ShardInfo) *Group {
	g := &Group{Id: info.Id, router: r}
	g.info.Store(info)
	g.guess.Store(info.Members[0].Node)
	g.local = r.replicas.NewLocal(g)
	return g
}

// Info is the group in the newest map that has it.
func (g *Group) Info() *pb.ShardInfo { return g.info.Load() }

// Local returns what Replicas.NewLocal made for the group.
func (g *Group) Local() Local { return g.local }

// CutOff reports whether this node has replicas, and is out of touch with all their groups.
// Its clients are better off elsewhere.
func (r *Router) CutOff() bool {
	votes := func(g *Group) bool { m := g.Info().MemberOn(r.ID); return m != nil && !m.Joining }
	return slices.ContainsFunc(r.Groups(), votes) &&
		!slices.ContainsFunc(r.Groups(), func(g *Group) bool { return g.local.Leader() != 0 || g.leaderless(2*r.Timeout()) })
}

// leaderless reports whether most of the group has answered this node lately, and neither they nor its own replica name
// a leader out of its reach. Another node could then do no better.
// Sending clients there would only cost a handshake each,
// and a fleet's handshakes can keep a busy cluster from ever electing anyone.
func (g *Group) leaderless(within time.Duration) bool {
	r := g.router
	answers := func(id uint32) bool {
		p := r.Peer(id)
		return id == r.ID || p != nil && p.AnsweredWithin(within) && !p.Link.Broken()
	}
	inReach, members := 0, g.Info().Members
	for _, m := range members {
		if answers(m.Node) {
			inReach++
		}
	}
	named := cmp.Or(g.local.Leader(), g.named.Load())
	return inReach > len(members)/2 && (named == 0 || answers(named))
}

// crowdsOthers counts a call that has found no leader, and reports whether it should be refused so that it holds up
// no calls to other groups. None is refused during an ordinary change of leader.
func (g *Group) crowdsOthers(c *call.Call) bool {
	now := g.router.Runtime.Elapsed()
	g.parkedSince.CompareAndSwap(0, int64(now))
	crowded := c.Replier.NoteParked()
	since := time.Duration(g.parkedSince.Load())
	// A client that comes from another node brings all its calls at once, and they may be the first that this one sees.
	return crowded && (since != 0 && now-since > g.router.Election || g.local.Leaderless() > g.router.Election)
}

// awaitsLeader reports whether calls have found no leader for longer than a handover takes, and this node's replica names none within reach.
func (g *Group) awaitsLeader() bool {
	r, since := g.router, time.Duration(g.parkedSince.Load())
	if since == 0 || r.Runtime.Elapsed()-since <= r.Election/10 {
		return false
	}
	leader := g.local.Leader()
	p := r.Peer(leader)
	return leader == 0 || leader != r.ID && p != nil && p.Link.Broken()
}

// noteLongLeaderless takes a member's word that the group has had no leader for an election time-out.
func (g *Group) noteLongLeaderless() {
	g.parkedSince.Store(int64(max(g.router.Runtime.Elapsed()-g.router.Election-1, 1)))
}

func (g *Group) noteServed() {
	if g.parkedSince.Load() != 0 { // Every call comes here, so it seldom writes.
		g.parkedSince.Store(0)
	}
}

// Hosted reports whether the map gives this node a replica of the group.
func (g *Group) Hosted() bool {
	return g.Info().MemberOn(g.router.ID) != nil
}

// Leads reports whether this node's replica is the leader.
func (g *Group) Leads() bool { return g.local.Leader() == g.router.ID }

// likelyLeader is the other node to try, or 0 if there is none.
func (g *Group) likelyLeader() uint32 {
	leader := g.local.Leader()
	if leader == 0 {
		if leader = g.guess.Load(); leader == g.router.ID {
			g.missed(leader, 0)
			leader = g.guess.Load()
		}
	}
	if leader == g.router.ID {
		return 0
	}
	return leader
}

// missed notes that a node is not the leader, and whom it named instead, if anyone.
func (g *Group) missed(node, named uint32) {
	if named == 0 {
		members := g.Info().Members
		at := slices.IndexFunc(members, func(m *pb.Member) bool { return m.Node == node })
		named = members[(at+1)%len(members)].Node
	}
	g.guess.CompareAndSwap(node, named)
}
