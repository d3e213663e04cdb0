package node

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
)

// status describes this node.
func (n *node) status() *pb.NodeStatus {
	status := n.health()
	status.Connections, status.Figures = uint32(n.clients.Load()), n.describeFigures()
	status.MapVersion, status.ClockMs = n.log.MapVersion(), n.Runtime.Now().UnixMilli()
	status.Identity = n.describeIdentity()
	n.describeSpace(status)
	status.CpuUs, status.MemoryBytes = n.usage()
	return status
}

// health is the part of the status that says what is wrong. It is cheap however many clients there are.
func (n *node) health() *pb.NodeStatus {
	status := &pb.NodeStatus{Id: n.ID, Level: pb.Level, ClockSkewMs: n.clock.Skew().Milliseconds()}
	n.anchors.Describe(status)
	absent := "it waits for its node's anchors"
	if n.ReadOnly {
		status.Problem, absent = "its disk is read-only, so it only offers that for a salvage", "its node's disk is read-only"
	}
	if n.removed() {
		status.Problem = "it has been removed from the cluster, and can be switched off"
	}
	if waiting := n.log.Waiting(); waiting > n.timeout() && status.Problem == "" {
		status.Problem = fmt.Sprintf("a write has waited %s for the disk or the anchors", waiting.Round(time.Millisecond))
	}
	for _, g := range n.groups() {
		if r := g.replica.Load(); r != nil {
			replica := r.Status()
			replica.Figures, replica.Store = g.describeFigures(), g.describeStore()
			replica.Problem = cmp.Or(n.failures.problem(g.Id), replica.Problem)
			status.Replicas = append(status.Replicas, replica)
		} else if g.hosted() {
			problem := cmp.Or(n.failures.problem(g.Id), absent)
			status.Replicas = append(status.Replicas, &pb.ReplicaStatus{Shard: g.Id, Problem: problem, Figures: &pb.ReplicaFigures{New: g.isNew()}})
		}
	}
	return status
}

func (n *node) usage() (cpuMicros int64, memory uint64) {
	if n.Runtime != host.Real {
		return 0, 0
	}
	cpu, memory := host.Usage()
	return cpu.Microseconds(), memory
}

// clusterStatus asks every node about itself, and has every group commit an entry. The answer is fit for admins only.
func (n *node) clusterStatus() *pb.ClusterStatus {
	patience, layout := 3*n.timeout(), n.layout.Load()
	nodes, groups := make([]*pb.Reply, len(layout.peers)), make([]*pb.Reply, len(layout.groups))
	var mu sync.Mutex
	missing, arrived := len(nodes)+len(groups), n.Runtime.NewSignal()
	into := func(slot **pb.Reply) func(*pb.Reply) {
		return func(reply *pb.Reply) {
			mu.Lock()
			defer mu.Unlock()
			*slot = reply
			if missing--; missing == 0 {
				arrived.Notify()
			}
		}
	}
	// In a large cluster the questions go in bursts, which leave time for this node's own replicas and clients.
	const burst = 32
	pace := func(i int) {
		if i > 0 && i%burst == 0 {
			host.Sleep(n.ctx, n.Runtime, n.election/8)
		}
	}
	for i, g := range layout.groups {
		pace(i)
		n.askWithin(patience, &pb.Request{Shard: g.Id, ForAdmin: true, Call: &pb.Request_Probe{Probe: new(pb.Probe)}}, into(&groups[i]))
	}
	for i, p := range layout.peers {
		pace(i)
		n.Runtime.Go(func() { into(&nodes[i])(p.askStatus(patience)) })
	}
	const maxAllowance = 5 * time.Second // after a slower dial, the connection is there for the next status
	arrived.Wait(n.ctx, patience+n.election+min(n.dialer.Allowance(), maxAllowance))

	mu.Lock()
	defer mu.Unlock()
	state := groups[control.Group].GetControl()
	n.learn(state.GetMap())
	status := &pb.ClusterStatus{
		Map: layout.ClusterMap, KeyGeneration: state.GetKeyring().GetActive(), RetiredBelow: state.GetRetiredBelow(), RotatedMs: state.GetRotatedMs(),
	}
	status.Keyring = describeKeyring(state)
	for i, reply := range nodes {
		unknown := &pb.NodeStatus{Id: layout.peers[i].Id, Problem: "unreachable: " + cmp.Or(reply.GetDetail(), errSilent.Error())}
		flagDowngrade(reply.GetNodeStatus(), layout.ClusterMap)
		status.Nodes = append(status.Nodes, cmp.Or(reply.GetNodeStatus(), unknown))
	}
	for i, reply := range groups {
		shard := &pb.ShardStatus{Id: layout.groups[i].Id, Problem: cmp.Or(reply.GetDetail(), "it commits nothing"), KeyGeneration: reply.GetKeyGeneration()}
		if reply != nil && reply.Status == pb.Reply_OK {
			shard.Serving, shard.Problem, shard.Leader = true, "", cmp.Or(reply.Route.GetNode(), n.ID)
		}
		status.Shards = append(status.Shards, shard)
	}
	return status
}

func (n *node) describeIdentity() *pb.NodeIdentity {
	status := new(pb.NodeIdentity)
	for _, owner := range n.conns.Owners() {
		who := &owner.(*client).who
		if at := who.Expires.UnixMilli(); who.Role != pki.Node && at > 0 && (status.ClientExpiresMs == 0 || at < status.ClientExpiresMs) {
			status.ClientExpiresMs, status.Client = at, who.Name
		}
	}
	n.describeRoots(status)
	return status
}

func (g *group) describeStore() *pb.StoreStatus {
	status := new(pb.StoreStatus)
	if l := g.ledger.Load(); l != nil {
		l.Describe(status)
		g.describeHalt(l, status)
	}
	if r := g.replica.Load(); r != nil {
		r.DescribeStore(status)
	}
	return status
}
