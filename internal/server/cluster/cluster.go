// Package cluster is a node's part in running the cluster as a whole. Nothing here is on the way of a commit,
// except for two checks that take no lock: Timekeeper.KnowsTime and AwaitsDate.
//
// Every node spreads the map (gossip.go), keeps the cluster's time (time.go), takes part in dating a restored
// cluster (date.go), and can gather a status (status.go, inquiry.go). The node that leads the control group also
// moves replicas (reconcile.go), and records the feature level (level.go) and the capacity (capacity.go).
//
// A node has one Cluster and one Timekeeper. Each has its own goroutines, and any goroutine may call their methods.
// They see the rest of the node only through Router and Local.
package cluster

import (
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/server/reach"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Router is how the cluster's part of a node reaches the groups, and where it brings the maps that it hears of.
type Router interface {
	// AskWithin routes a request of the node's own. Done may run in any goroutine.
	AskWithin(timeout time.Duration, request *pb.Request, done func(*pb.Reply))
	// Learn takes a committed map, which may be old or nil.
	Learn(*pb.ClusterMap)
	// OldMap is notified when calls are being turned back until there is a newer one.
	OldMap() host.Signal
}

// Local is what a node knows of itself.
type Local interface {
	Status() *pb.NodeStatus
	Links() *reach.Links
	Sightings(*pb.SightingsCall) *pb.Sightings
	// BeginCheck has the node read all of its stores in the background, unless it has been asked for that check already.
	BeginCheck(check uint64)
	// TryAnchors has each of the node's anchors sync its disk, and names those that have not by the time-out.
	TryAnchors(timeout time.Duration) (unproven []string)
	// Usable reports whether the node can anchor its writes.
	Usable() bool
	Space() *pb.Space
	// Capacity is nil if the node's host has no processors to count.
	Capacity() *pb.NodeCapacity
	// AnchoredMap is the version of the newest map that the node has acted on, even before a restart.
	AnchoredMap() uint64
	// LeadsControl reports whether the node leads the control group, and LeadingControl returns that group's state if so.
	LeadsControl() bool
	LeadingControl() *pb.ControlState
}

// Cluster is one node's dealings with the others.
type Cluster struct {
	*nodeenv.Env
	router Router
	local  Local
	roster atomic.Pointer[roster] // Only FollowMap replaces it.
	found  *host.Mailbox[*pb.NewAddress]
}

// roster is one version of the map, with what this node keeps about each of its nodes. It is never changed.
type roster struct {
	*pb.ClusterMap
	members []*member // These are in the map's order.
	byID    map[uint32]*member
}

// member is a node of the map, which may be this one.
type member struct {
	*pb.NodeInfo
	cluster *Cluster
	inquiry inquiry

	// The rest is used while this node leads the control group.
	news         host.Signal  // This says that there is a newer map.
	heartbeating atomic.Bool  // This is set while a goroutine exchanges maps with the member.
	usable       atomic.Int64 // This is when the member last said that it can anchor its writes, or 0 if it never has.
	level        atomic.Pointer[levelReport]
	space        atomic.Pointer[pb.Space]
	capacity     atomic.Pointer[pb.NodeCapacity]
}

// New returns a Cluster that knows no nodes until its first FollowMap.
func New(env *nodeenv.Env, router Router, local Local) *Cluster {
	c := &Cluster{Env: env, router: router, local: local, found: host.NewMailbox[*pb.NewAddress](env.Runtime)}
	c.roster.Store(new(roster))
	return c
}

// FollowMap must be given each map that the node learns, one at a time. It has the map passed on to the other nodes.
func (c *Cluster) FollowMap(latest *pb.ClusterMap) {
	old, r := c.roster.Load(), &roster{ClusterMap: latest, byID: map[uint32]*member{}}
	if latest == old.ClusterMap {
		return
	}
	for _, info := range latest.Nodes {
		p := old.byID[info.Id]
		if p == nil {
			p = &member{NodeInfo: info, cluster: c, news: c.Runtime.NewSignal()}
		}
		r.members, r.byID[info.Id] = append(r.members, p), p
	}
	c.roster.Store(r)
	for _, p := range old.members {
		if r.byID[p.Id] == nil {
			p.inquiry.keep(nil)
		}
		p.news.Notify()
	}
}

func (c *Cluster) members() []*member { return c.roster.Load().members }

// member returns the node with an ID, or nil.
func (c *Cluster) member(id uint32) *member { return c.roster.Load().byID[id] }

// AskControl sends a call to the control group.
func (c *Cluster) AskControl(call *pb.ControlCall, done func(*pb.Reply)) {
	c.router.AskWithin(c.RouteTimeout(), control.Request(call), done)
}

// ChangeMap has the control group make a change, which may be empty, and answers with the map after it.
func (c *Cluster) ChangeMap(change *pb.MapChange, done func(*pb.Reply)) {
	c.Change(&pb.ControlCall{Change: change}, done)
}

// Change is ChangeMap for any call to the control group.
func (c *Cluster) Change(change *pb.ControlCall, done func(*pb.Reply)) {
	c.AskControl(change, func(reply *pb.Reply) {
		answer := call.StatusOnly(reply)
		switch state := reply.Control; {
		case state == nil:
		case state.Map == nil:
			answer.Status, answer.Detail, answer.RetryAfterMs = pb.Reply_UNAVAILABLE, "the control group is starting", uint32(call.RetryAfter.Milliseconds())
		case state.Refusal != "":
			answer.Status, answer.Detail = pb.Reply_INVALID, state.Refusal
			fallthrough
		default:
			c.router.Learn(state.Map)
			answer.Control = &pb.ControlState{Map: state.Map}
		}
		done(answer)
	})
}
