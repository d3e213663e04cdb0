package cluster

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Status asks every node about itself, and has every group commit an entry. The answer is fit for admins only.
func (c *Cluster) Status(call *pb.ClusterStatusCall) *pb.ClusterStatus {
	timeout, roster := 3*c.Timeout(), c.roster.Load()
	const leastElections = 12 // A caller's haste must not pass for other nodes' silence.
	within := time.Duration(call.GetWithinMs()) * time.Millisecond
	end := c.Runtime.Elapsed() + max(cmp.Or(within, time.Hour), leastElections*c.Election)
	// Where every node is slow, a shard that serves may take several writes over its entry. A caller that names no time gets a few seconds.
	const writesPerEntry, defaultWithin = 6, 6 * time.Second
	within = cmp.Or(within, defaultWithin)
	var writes time.Duration
	if own := c.Health.Own(); !own.Slow {
		write := min(own.Delay, 2*own.LastWrite)
		if write > c.Election { // The delay then covers only a write or two, which may have been quick by chance.
			write = 2 * max(own.Delay, own.LastWrite, own.Waiting)
		}
		writes = min(writesPerEntry*write, within)
	}
	anchorsEnd := c.Runtime.Elapsed() + min(within, timeout+writes)
	nodes, groups := make([]*pb.Reply, len(roster.members)), make([]*pb.Reply, len(roster.Shards))
	var mu sync.Mutex
	missing, arrived := len(groups), c.Runtime.NewSignal()
	late := make([]bool, len(groups)) // These replies came after their probes' time-out.
	into := func(i int) func(*pb.Reply) {
		due := c.Runtime.Elapsed() + timeout + writes
		return func(reply *pb.Reply) {
			mu.Lock()
			defer mu.Unlock()
			groups[i], late[i] = reply, c.Runtime.Elapsed() > due
			if missing--; missing == 0 {
				arrived.Notify()
			}
		}
	}
	// In a large cluster the questions go in bursts, which leave time for this node's own replicas and clients.
	const burst = 32
	pace := func(i int) {
		if i > 0 && i%burst == 0 {
			c.Sleep(c.Election / 8)
		}
	}
	for i, g := range roster.Shards {
		pace(i)
		c.router.AskWithin(timeout+writes, &pb.Request{Shard: g.Id, ForAdmin: true, Call: &pb.Request_Probe{Probe: new(pb.Probe)}}, into(i))
	}
	const maxAllowance = 5 * time.Second // After a slower dial, the connection is there for the next status.
	limit, asking := timeout+writes+c.Election+min(c.Dialer.Allowance(), maxAllowance), host.NewGroup(c.Runtime)
	for i, p := range roster.members {
		pace(i)
		asking.Go(func() { nodes[i] = p.describe(min(c.Runtime.Elapsed()+limit, end), anchorsEnd, end, call) })
	}
	arrived.Wait(c.Ctx, max(min(limit, end-c.Runtime.Elapsed()), 0))
	asking.Wait()

	mu.Lock()
	defer mu.Unlock()
	state := groups[control.Group].GetControl()
	c.router.Learn(state.GetMap())
	status := &pb.ClusterStatus{
		Map: roster.ClusterMap, KeyGeneration: state.GetKeyring().GetActive(), RetiredBelow: state.GetRetiredBelow(), RotatedMs: state.GetRotatedMs(),
	}
	status.Keyring, status.Moved = describeKeyring(state), c.Addresses.Lacking(roster.ClusterMap)
	for i, reply := range nodes {
		unknown := &pb.NodeStatus{Id: roster.members[i].Id, Problem: "unreachable: " + cmp.Or(reply.GetDetail(), "it does not answer in time")}
		flagDowngrade(reply.GetNodeStatus(), roster.ClusterMap)
		status.Nodes = append(status.Nodes, cmp.Or(reply.GetNodeStatus(), unknown))
	}
	for i, reply := range groups {
		status.Shards = append(status.Shards, c.describeShard(roster.Shards[i].Id, reply, late[i], status.Nodes))
	}
	return status
}

// describeShard says what the reply to a shard's probe shows. Silence shows nothing, since the shard may only be slow.
// Nor does the router's giving up at the time-out, if a replica says that it leads.
func (c *Cluster) describeShard(id uint32, reply *pb.Reply, late bool, nodes []*pb.NodeStatus) *pb.ShardStatus {
	shard := &pb.ShardStatus{Id: id, KeyGeneration: reply.GetKeyGeneration()}
	leads := func(n *pb.NodeStatus) bool {
		return slices.ContainsFunc(n.Replicas, func(r *pb.ReplicaStatus) bool { return r.Shard == id && r.Leader })
	}
	switch {
	case reply == nil, late && reply.Status == pb.Reply_UNAVAILABLE && slices.ContainsFunc(nodes, leads):
		shard.Unknown, shard.Problem = true, "it has not answered in time, so whether it commits is unknown"
	case reply.Status == pb.Reply_OK:
		shard.Serving, shard.Leader = true, cmp.Or(reply.Route.GetNode(), c.ID)
	default:
		shard.Problem = cmp.Or(reply.Detail, "it has answered "+reply.Status.String())
	}
	return shard
}

// describe gets a node's status by a deadline. It may then have the node test its links, which may take until the end,
// and its anchors, which get until anchorsEnd.
func (p *member) describe(deadline, anchorsEnd, end time.Duration, asked *pb.ClusterStatusCall) *pb.Reply {
	c, a := p.cluster, p.askAnyWay(deadline, nil)
	if !asked.GetTestLinks() || a.NodeStatus.GetLinks() == nil {
		return a.Reply
	}
	call, replies := &pb.NodeStatusCall{OfNode: p.Id, TestLinks: true, Check: asked.Check}, host.NewMailbox[*pb.Reply](c.Runtime)
	call.WithinMs = uint32(max(anchorsEnd-c.Runtime.Elapsed()-c.Timeout(), 0).Milliseconds())
	c.Runtime.Go(func() { replies.Put(a.from.ask(call, c.statusTimeout(call))) })
	replies.Wait(c.Ctx, max(end-c.Runtime.Elapsed(), 0))
	switch tested := replies.Take(); {
	case len(tested) == 0:
		a.NodeStatus.Unknown = a.NodeStatus.Problem == ""
		a.NodeStatus.Problem = cmp.Or(a.NodeStatus.Problem, "it has not tested its links in time")
	case tested[0].NodeStatus.GetId() != p.Id:
		return &pb.Reply{Detail: tested[0].Detail}
	default:
		a.NodeStatus.Links = tested[0].NodeStatus.Links
	}
	return a.Reply
}

func describeKeyring(state *pb.ControlState) *pb.KeyringStatus {
	k := state.GetKeyring()
	if k == nil {
		return nil
	}
	return &pb.KeyringStatus{Revision: k.Revision, InstalledRevision: state.InstalledRevision, Root: control.Root(k), RootRevision: k.RootRevision}
}
