package node

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
)

const (
	// maxRouted bounds the calls that wait at this node for a leader, or for another node's answer.
	maxRouted = 64 << 20
	// reroutePause is the longest that a parked call waits before the router looks again.
	reroutePause = 10 * time.Millisecond
)

// router holds calls while their shard has no leader within reach, so that a change of leader costs
// callers no round trip and no reconnect. Sending a request twice is always safe.
type router struct {
	parked *host.Mailbox[*call]
	moved  host.Signal            // a leader has changed, or a link has come up
	routed atomic.Int64           // the weight of the parked and forwarded calls
	heldUp atomic.Pointer[holdUp] // for this node's own calls
}

// patience is how long the router looks for a leader.
func (n *node) patience() time.Duration { return 7 * n.election }

// ask routes a request of this node's own.
func (n *node) ask(request *pb.Request, done func(*pb.Reply)) {
	n.askWithin(n.patience(), request, done)
}

func (n *node) askWithin(patience time.Duration, request *pb.Request, done func(*pb.Reply)) {
	c := n.frontend.NewCall(request, done)
	c.Deadline = n.Runtime.Elapsed() + patience
	n.dispatchAlone(c)
}

// dispatchAlone is dispatch for a call that is not part of a round.
func (n *node) dispatchAlone(c *call) {
	var b batch
	n.dispatch(c, &b)
	b.flush()
}

// dispatch answers the calls that are for this node, and routes the rest.
func (n *node) dispatch(c *call, b *batch) {
	switch request := c.Request.Call.(type) {
	case *pb.Request_Ping:
		if c.Deadline != 0 && n.cutOff() {
			c.Fail(pb.Reply_UNAVAILABLE, "this node knows of no leader")
		} else {
			n.pong(c)
		}
	case *pb.Request_NodeStatus:
		n.Runtime.Go(func() { c.Answer(&pb.Reply{NodeStatus: n.status()}) })
	case *pb.Request_ClusterStatus:
		n.Runtime.Go(func() { c.Answer(&pb.Reply{ClusterStatus: hideAlarms(c, n.clusterStatus())}) })
	case *pb.Request_Watch:
		n.watch(c, request.Watch)
	case *pb.Request_Unwatch:
		n.watches.unwatch(clientOf(c), c.Request.Tag)
		c.Answer(nil)
	case *pb.Request_List:
		c.Shard = n.shardAt(request.List.GetFirst()).Id
		n.route(c, b)
	case *pb.Request_RotateKeys:
		n.rotateKeys(c, request.RotateKeys)
	case *pb.Request_UseRoot:
		n.useRoot(c, request.UseRoot)
	case *pb.Request_ChangeMap:
		n.changeMapIfRoom(request.ChangeMap, c.Answer)
	default:
		if c.Request.Object != "" {
			c.Shard = n.owner(c.Request.Object).Id
		} else if c.Shard = c.Request.Shard; n.groupOf(c) == nil {
			c.Unavailable("node %d knows of no shard %d", n.ID, c.Request.Shard)
			return
		}
		n.route(c, b)
	}
}

// route passes a call to its group's leader, or parks it.
func (n *node) route(c *call, b *batch) {
	g := n.groupOf(c)
	switch {
	case g.leads() && c.Request.Object != "" && !n.knowsTime():
		c.Unavailable(unknownTime)
	case g.leads():
		g.submit(c, b)
	case c.Deadline == 0:
		n.park(c)
	case !c.Fits(int(n.routed.Load()), maxRouted):
		c.Busy("this node has too many requests waiting for other nodes")
	default:
		leader := g.likelyLeader()
		if leader == 0 {
			n.park(c)
		} else if p := n.peer(leader); p == nil || !p.forward(c) {
			if p == nil || !p.opening() {
				g.missed(leader, 0)
			}
			n.park(c)
		}
	}
}

// park takes a call that found no leader.
func (n *node) park(c *call) {
	n.regroup(c)
	g := n.groupOf(c)
	switch {
	case c.Deadline == 0:
		c.Answer(&pb.Reply{Status: pb.Reply_NOT_LEADER, Route: &pb.Route{Node: g.knownLeader(), Shard: g.Id}})
	case n.Runtime.Elapsed() > c.Deadline, n.outlastedElection(c) && n.cutOff():
		if g.leaderless(n.patience()) && !n.cutOff() {
			c.Unavailable("shard %d has no leader", g.Id)
		} else {
			c.Fail(pb.Reply_UNAVAILABLE, unreachedLeader, g.Id, n.ID)
		}
	default:
		held := &holdUp{g.Id, n.Runtime.Elapsed()}
		if from := clientOf(c); from != nil {
			from.heldUp.Store(held)
		} else {
			n.heldUp.Store(held)
		}
		n.routed.Add(int64(c.Weight()))
		n.parked.Put(c)
	}
}

const unreachedLeader = "shard %d has no leader that node %d can reach"

// holdUp is the last time that a call was parked.
type holdUp struct {
	shard uint32
	at    time.Duration
}

// holdingUp says why a caller's requests wait, if they do, since it may give up before the router does.
// An admin's calls wait for this node's own.
func (n *node) holdingUp(c *client) string {
	var held []*holdUp
	if c != nil {
		if held = append(held, c.heldUp.Load()); c.who.Role == pki.Admin {
			held = append(held, n.heldUp.Load())
		}
	}
	for _, h := range held {
		if h != nil && n.Runtime.Elapsed()-h.at < n.election {
			return fmt.Sprintf(unreachedLeader, h.shard, n.ID)
		}
	}
	return ""
}

// regroup follows a split that has taken effect since the call was routed.
func (n *node) regroup(c *call) {
	if c.Request.Object == "" {
		return
	}
	if l := n.groupOf(c).ledger.Load(); l != nil {
		n.noteBorn(l.Heir())
	}
	c.Shard = n.owner(c.Request.Object).Id
}

// outlastedElection reports whether a client's call has waited so long that a new leader could have been elected.
func (n *node) outlastedElection(c *call) bool {
	return n.Runtime.Elapsed() > c.Deadline-n.patience()+n.election
}

// retry routes the parked calls again, and watches the links to other nodes.
func (n *node) retry() {
	var b batch
	for n.ctx.Err() == nil {
		if n.parked.Wait(n.ctx, n.election/10) {
			n.moved.Wait(n.ctx, reroutePause)
		}
		for _, c := range n.parked.Take() {
			n.routed.Add(-int64(c.Weight()))
			n.route(c, &b)
		}
		b.flush()
		cutOff := n.cutOff()
		for _, p := range n.peers() {
			p.checkSilence(cutOff)
		}
	}
}
