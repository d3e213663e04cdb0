package node

import (
	"cmp"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/reach"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/meter"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Status describes this node. With the methods below it implements cluster.Local.
func (n *node) Status() *pb.NodeStatus {
	status := n.health()
	status.Connections, status.Figures = uint32(n.clients.Served()), n.describeMetrics()
	status.MapVersion, status.ClockMs = n.log.MapVersion(), n.Runtime.Now().UnixMilli()
	status.AccessNumber = n.Access.Settled()
	own, signer := n.config.Credentials.Current().Identity.Expires, n.config.Signer.Current().Identity.Expires
	status.Identity = &pb.NodeIdentity{ExpiresMs: min(own.UnixMilli(), signer.UnixMilli())}
	n.clients.DescribeExpiry(status.Identity)
	n.describeCA(status.Identity)
	n.shards.DescribeRoots(status.Identity)
	status.Identity.OldWraps = n.hosting.DescribeOldWraps()
	n.hosting.DescribeSpace(status)
	status.Space = n.Space()
	if n.Runtime == host.Real {
		cpu, memory := host.Usage()
		status.CpuUs, status.MemoryBytes = cpu.Microseconds(), memory
	}
	return status
}

func (n *node) Links() *reach.Links              { return n.router.Links }
func (n *node) Space() *pb.Space                 { return n.hosting.Space() }
func (n *node) Capacity() *pb.NodeCapacity       { return n.config.Capacity }
func (n *node) Usable() bool                     { return n.hosting.Usable() }
func (n *node) AnchoredMap() uint64              { return n.log.MapVersion() }
func (n *node) LeadsControl() bool               { return n.router.Group(control.Group).Leads() }
func (n *node) LeadingControl() *pb.ControlState { return n.shards.LeadingControl() }

// health is the part of the status that says what is wrong. It is cheap however many clients there are.
func (n *node) health() *pb.NodeStatus {
	status := &pb.NodeStatus{Id: n.ID, Level: pb.Level, ClockSkewMs: n.Clock.Skew().Milliseconds(), Slowness: n.Health.Slowness()}
	status.Links = n.router.Links.Report()
	n.anchors.Describe(status)
	if !n.Health.DelaysClients() { // Otherwise its own delays would pass for theirs.
		n.anchors.DescribeSpeed(status, n.Election)
	}
	if n.config.ReadOnly {
		status.Problem = "its disk is read-only, so it only offers that for a salvage"
	}
	if n.removed() {
		status.Problem = "it has been removed from the cluster, and can be switched off"
	}
	if waiting := n.log.Waiting(); n.log.Overdue(n.Timeout()) && status.Problem == "" {
		status.Problem = fmt.Sprintf("a write has waited %s for the disk or the anchors", waiting.Round(time.Millisecond))
	}
	status.Problem = cmp.Or(status.Problem, n.Access.Problem(n.RouteTimeout()))
	n.hosting.DescribeReplicas(status)
	return status
}

// metrics counts a node's replies to its own clients, so each is counted once in the cluster.
type metrics struct {
	commit   meter.Histogram
	failures [32]atomic.Uint64 // These are indexed by status.
}

// countReply counts a reply to a client if it is a failure, and times it if it answers a commit.
func (n *node) countReply(c *call.Call) {
	switch status := c.Reply.Status; {
	case status == pb.Reply_OK && c.Request.GetCommit() != nil:
		n.metrics.commit.Observe(n.Runtime.Elapsed() - c.Arrived + c.Queued)
	case status != pb.Reply_OK && uint(status) < uint(len(n.metrics.failures)):
		n.metrics.failures[status].Add(1)
	}
}

func (n *node) describeMetrics() *pb.NodeFigures {
	f := &n.metrics
	m := &pb.NodeFigures{
		Commit: f.commit.Message(), Sync: n.log.Syncs.Message(), Durable: n.log.Durable.Message(),
		Watches: n.watches.Held(), AccessLogBytes: uint64(n.Access.Size()),
	}
	n.shards.DescribeMetrics(m)
	n.clients.DescribeHandshakes(m)
	n.clients.DescribeRoom(m)
	n.issuer.DescribeMetrics(m)
	n.describeDatagrams(m)
	for status := pb.Reply_BUSY; int(status) < len(f.failures); status++ {
		if name, known := pb.Reply_Status_name[int32(status)]; known {
			m.Failures = append(m.Failures, &pb.Count{Name: strings.ToLower(name), Count: f.failures[status].Load()})
		}
	}
	if n.config.Monitor != nil {
		n.config.Monitor.Describe(m)
	}
	return m
}

// Sightings implements cluster.Local.
func (n *node) Sightings(call *pb.SightingsCall) *pb.Sightings {
	n.clients.EndReplaced(call.Replaced...)
	return n.agents.Sightings(call)
}

// BeginCheck implements cluster.Local.
func (n *node) BeginCheck(check uint64) { n.hosting.BeginCheck(check) }

// TryAnchors implements cluster.Local.
func (n *node) TryAnchors(timeout time.Duration) []string { return n.anchors.Try(n.Ctx, timeout) }
