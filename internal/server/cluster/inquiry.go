package cluster

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/reach"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

const (
	maxStatus = 1 << 20
	// statusRelays is how many other nodes are asked for the status of one that does not answer this node.
	statusRelays = 3
)

// inquiry keeps the connection on which a node was last asked for its status. Without it each status
// would cost the asking node a handshake with every other, and admins' commands ask many times a second.
type inquiry struct{ idle atomic.Pointer[statusLink] }

type statusLink struct {
	conn    *transport.Conn
	release func()
	greeted bool
}

// keep replaces the idle connection. It may be nil.
func (i *inquiry) keep(l *statusLink) {
	if old := i.idle.Swap(l); old != nil {
		old.release()
	}
}

// AnswerStatus answers a node's call for this node's status, or for that of a node which the caller can't reach.
func (c *Cluster) AnswerStatus(call *pb.NodeStatusCall) *pb.Reply {
	switch p := c.member(call.GetOfNode()); {
	case p != nil && p.Id != c.ID:
		return p.ask(&pb.NodeStatusCall{TestLinks: call.TestLinks, Sightings: call.Sightings, Check: call.Check, WithinMs: call.WithinMs}, c.statusTimeout(call))
	case call.GetSightings() != nil:
		return &pb.Reply{NodeStatus: &pb.NodeStatus{Id: c.ID, Sightings: c.local.Sightings(call.Sightings)}}
	case call.GetOnlyMapVersion():
		return &pb.Reply{NodeStatus: &pb.NodeStatus{Id: c.ID, MapVersion: c.Map().Version}}
	case call.GetTestLinks():
		if call.Check != 0 {
			c.local.BeginCheck(call.Check)
		}
		return &pb.Reply{NodeStatus: &pb.NodeStatus{Id: c.ID, Links: c.testLinks(call)}}
	}
	return &pb.Reply{NodeStatus: c.local.Status()}
}

// testLinks tests the node's links and its anchors, side by side.
func (c *Cluster) testLinks(call *pb.NodeStatusCall) (report *pb.LinkReport) {
	testing := host.NewGroup(c.Runtime)
	testing.Go(func() { report = c.local.Links().TestAll() })
	unproven := c.local.TryAnchors(c.testTime(call))
	testing.Wait()
	report.UnprovenAnchors = unproven
	return report
}

// testTime is how long a node waits for its tests.
func (c *Cluster) testTime(call *pb.NodeStatusCall) time.Duration {
	return max(reach.TestTimeouts*c.Timeout(), time.Duration(call.GetWithinMs())*time.Millisecond)
}

// CompareMap asks a majority of some group for their maps' versions, which wakes no group. It reports whether so many
// have answered, and whether none that has is ahead of a map. It asks the control group's nodes, and only then all the others.
func (c *Cluster) CompareMap(m *pb.ClusterMap) (answered, latest bool) {
	answers, asked, heard := host.NewMailbox[*pb.NodeStatus](c.Runtime), map[uint32]bool{}, map[uint32]bool{}
	hasMajority := func(group *pb.ShardInfo) bool {
		silent := slices.DeleteFunc(slices.Clone(group.Members), func(member *pb.Member) bool { return heard[member.Node] })
		return 2*len(silent) < len(group.Members)
	}
	call := &pb.NodeStatusCall{OnlyMapVersion: true}
	for _, groups := range [][]*pb.ShardInfo{{m.Shard(control.Group)}, m.Shards} {
		owed := 0
		for _, group := range groups {
			for _, member := range group.GetMembers() {
				if p := c.member(member.Node); p != nil && !asked[p.Id] {
					asked[p.Id] = true
					owed++
					c.Runtime.Go(func() { answers.Put(p.ask(call, c.statusTimeout(call)).NodeStatus) })
				}
			}
		}
		for owed > 0 && answers.Wait(c.Ctx, host.Forever) {
			for _, status := range answers.Take() {
				owed--
				if status.GetMapVersion() > m.Version {
					return true, false
				}
				heard[status.GetId()] = true // No node has the ID 0.
			}
			if slices.ContainsFunc(m.Shards, hasMajority) {
				return true, true
			}
		}
	}
	return false, false
}

// statusTimeout is how long a node may take over a call.
func (c *Cluster) statusTimeout(call *pb.NodeStatusCall) time.Duration {
	if call.GetTestLinks() {
		return 2 * (c.testTime(call) + c.Timeout()) // A connection that was kept gets half of it.
	}
	return 3 * c.Timeout()
}

// ask sends a call to a node, on a connection that no request holds up.
func (p *member) ask(call *pb.NodeStatusCall, timeout time.Duration) *pb.Reply {
	c := p.cluster
	if p.Id == c.ID {
		return c.AnswerStatus(call)
	}
	if l := p.inquiry.idle.Swap(nil); l != nil {
		// It may have died since, which says nothing about the node.
		if reply := p.askOn(l, call, timeout/2); reply.Tag != 0 {
			return reply
		}
	}
	conn, release, err := c.DialNode(p.NodeInfo, pb.Hello_REQUESTS)
	if err != nil {
		return &pb.Reply{Detail: err.Error()}
	}
	return p.askOn(&statusLink{conn: conn, release: release}, call, timeout)
}

// askOn keeps the connection if it brings an answer. Otherwise the reply has no tag.
func (p *member) askOn(l *statusLink, call *pb.NodeStatusCall, timeout time.Duration) *pb.Reply {
	_, stop := transport.Watch(p.cluster.Ctx, p.cluster.Runtime, l.conn, timeout)
	defer stop()
	l.conn.Send(&pb.Request{Tag: 1, Call: &pb.Request_NodeStatus{NodeStatus: call}})
	var err error
	if !l.greeted {
		_, err = l.conn.ReceiveHello()
	}
	var reply *pb.Reply
	if err == nil {
		reply, err = l.conn.ReceiveReply(maxStatus)
	}
	if err != nil {
		l.release()
		if errors.Is(err, transport.ErrCertificate) {
			return &pb.Reply{Detail: err.Error()}
		}
		return new(pb.Reply)
	}
	l.greeted = true
	p.inquiry.keep(l)
	return reply
}

// answer is a reply to a call for a node's status, with the node that has given it. That may be a relay.
type answer struct {
	*pb.Reply
	from *member
}

// askAnyWay asks a node for its status, and also asks through others once that has failed or is late.
// It returns the first status that comes by a deadline. Without one, it returns why the node itself has given none.
// With sightings, it asks only for those.
func (p *member) askAnyWay(deadline time.Duration, sightings *pb.SightingsCall) answer {
	c := p.cluster
	answers, owed := host.NewMailbox[answer](c.Runtime), 0
	askThrough := func(from *member) {
		call := &pb.NodeStatusCall{OfNode: p.Id, Sightings: sightings}
		owed++
		c.Runtime.Go(func() { answers.Put(answer{from.ask(call, c.statusTimeout(call)), from}) })
	}
	askThrough(p)
	failure, relayAt := answer{new(pb.Reply), p}, c.Runtime.Elapsed()+2*c.Timeout()
	if p.Id != c.ID && c.local.Links().ToNode(p.Name).Broken() {
		relayAt = 0
	}
	for c.Ctx.Err() == nil {
		if relayAt < deadline && (owed == 0 || c.Runtime.Elapsed() >= relayAt) {
			relayAt = deadline
			for _, relay := range p.relays() {
				askThrough(relay)
			}
		}
		if owed == 0 || c.Runtime.Elapsed() >= deadline {
			break
		}
		answers.Wait(c.Ctx, max(min(relayAt, deadline)-c.Runtime.Elapsed(), 0))
		for _, a := range answers.Take() {
			if owed--; a.NodeStatus.GetId() == p.Id {
				return a
			} else if a.from == p {
				failure = answer{&pb.Reply{Detail: a.Detail}, p}
			}
		}
	}
	return failure
}

// relays lists a few other nodes that this one can reach, from those that follow p in the map.
func (p *member) relays() (relays []*member) {
	c := p.cluster
	members := c.members()
	for i, at := 1, slices.Index(members, p); p.Id != c.ID && i < len(members) && len(relays) < statusRelays; i++ {
		if other := members[(at+i)%len(members)]; other.Id != c.ID && !c.local.Links().ToNode(other.Name).Broken() {
			relays = append(relays, other)
		}
	}
	return relays
}

// StatusOf asks a node about itself. It returns nil if the map lacks that node, or it does not answer in time.
func (c *Cluster) StatusOf(id uint32, timeout time.Duration) *pb.NodeStatus {
	if p := c.member(id); p != nil {
		return p.ask(new(pb.NodeStatusCall), timeout).NodeStatus
	}
	return nil
}
