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
	n.dispatch(&call{request: request, from: callback(done), deadline: n.Runtime.Elapsed() + patience})
}

// dispatch answers the calls that are for this node, and routes the rest.
func (n *node) dispatch(c *call) {
	switch request := c.request.Call.(type) {
	case *pb.Request_Ping:
		if c.deadline != 0 && n.cutOff() {
			c.fail(pb.Reply_UNAVAILABLE, "this node knows of no leader")
		} else {
			n.pong(c)
		}
	case *pb.Request_NodeStatus:
		c.answer(&pb.Reply{NodeStatus: n.status()})
	case *pb.Request_ClusterStatus:
		n.Runtime.Go(func() { c.answer(&pb.Reply{ClusterStatus: c.hideAlarms(n.clusterStatus())}) })
	case *pb.Request_Watch:
		n.watch(c, request.Watch)
	case *pb.Request_Unwatch:
		n.watches.unwatch(c.from.(*client), c.request.Tag)
	case *pb.Request_List:
		c.group = n.shardAt(request.List.GetFirst())
		n.route(c)
	case *pb.Request_RotateKeys:
		n.rotateKeys(c, request.RotateKeys)
	case *pb.Request_UseRoot:
		n.useRoot(c, request.UseRoot)
	case *pb.Request_ChangeMap:
		n.changeMapIfRoom(request.ChangeMap, c.answer)
	default:
		if c.request.Object != "" {
			c.group = n.owner(c.request.Object)
		} else if c.group = n.group(c.request.Shard); c.group == nil {
			c.wait("node %d knows of no shard %d", n.ID, c.request.Shard)
			return
		}
		n.route(c)
	}
}

// route passes a call to its group's leader, or parks it.
func (n *node) route(c *call) {
	g := c.group
	switch {
	case g.leads() && c.request.Object != "" && !n.knowsTime():
		c.wait(unknownTime)
	case g.leads():
		g.submit(c)
	case c.deadline == 0:
		n.park(c)
	case !c.fits(int(n.routed.Load()), maxRouted):
		c.busy("this node has too many requests waiting for other nodes")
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
	g := c.group
	switch {
	case c.deadline == 0:
		c.answer(&pb.Reply{Status: pb.Reply_NOT_LEADER, Route: &pb.Route{Node: g.knownLeader(), Shard: g.Id}})
	case n.Runtime.Elapsed() > c.deadline, n.outlastedElection(c) && n.cutOff():
		if g.leaderless(n.patience()) && !n.cutOff() {
			c.wait("shard %d has no leader", g.Id)
		} else {
			c.fail(pb.Reply_UNAVAILABLE, unreachedLeader, g.Id, n.ID)
		}
	default:
		held := &holdUp{g.Id, n.Runtime.Elapsed()}
		if from, ok := c.from.(*client); ok {
			from.heldUp.Store(held)
		} else {
			n.heldUp.Store(held)
		}
		n.routed.Add(int64(c.weight()))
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
func (n *node) holdingUp(from caller) string {
	var held []*holdUp
	if c, ok := from.(*client); ok {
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
	if c.request.Object == "" {
		return
	}
	if l := c.group.ledger.Load(); l != nil {
		n.noteBorn(l.Heir())
	}
	c.group = n.owner(c.request.Object)
}

// outlastedElection reports whether a client's call has waited so long that a new leader could have been elected.
func (n *node) outlastedElection(c *call) bool {
	return n.Runtime.Elapsed() > c.deadline-n.patience()+n.election
}

// retry routes the parked calls again, and watches the links to other nodes.
func (n *node) retry() {
	for n.ctx.Err() == nil {
		if n.parked.Wait(n.ctx, n.election/10) {
			n.moved.Wait(n.ctx, reroutePause)
		}
		for _, c := range n.parked.Take() {
			n.routed.Add(-int64(c.weight()))
			n.route(c)
		}
		cutOff := n.cutOff()
		for _, p := range n.peers() {
			p.checkSilence(cutOff)
		}
	}
}
