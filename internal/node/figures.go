package node

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/meter"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

// This file is what a node counts. A decision is counted once in the cluster, by the leader that answers it,
// and a commit is timed once, by the node that its client spoke to.

// figures are the node's.
type figures struct {
	commit            meter.Histogram
	closures          [proof.Resolved + 1]atomic.Uint64 // by reason
	refusals, repeats atomic.Uint64
	failures          [32]atomic.Uint64 // by status
}

// groupFigures are the frequent counts, which only the replica's task adds to.
type groupFigures struct{ commits, reads atomic.Uint64 }

// decided counts the result of a call at an index of the log.
func (g *group) decided(result *ledger.Result, index uint64) {
	switch s, f := &result.Statement, &g.node.figures; {
	case result.Committed:
		g.figures.commits.Add(1)
	case s.Kind == 0:
	case s.Kind == proof.State:
		g.figures.reads.Add(1)
	case s.Kind == proof.Receipt || s.Index != index:
		f.repeats.Add(1)
	case s.Kind == proof.Refusal:
		f.refusals.Add(1)
	default:
		f.closures[s.Reason].Add(1)
	}
}

// timed counts how long a client's commit took. Its deadline tells when it arrived, and the caller has read the clock.
func (n *node) timed(c *call, reply *pb.Reply, now time.Duration) {
	if c.deadline != 0 && reply.Status == pb.Reply_OK && c.request.GetCommit() != nil {
		n.figures.commit.Observe(now - (c.deadline - n.patience()))
	}
}

// answered counts a reply to a client, if it is a failure.
func (n *node) answered(c *call, reply *pb.Reply) {
	if reply.Status != pb.Reply_OK && c.deadline != 0 && uint(reply.Status) < uint(len(n.figures.failures)) {
		n.figures.failures[reply.Status].Add(1)
	}
}

func (n *node) describeFigures() *pb.NodeFigures {
	f := &n.figures
	m := &pb.NodeFigures{
		Commit: f.commit.Message(), Sync: n.log.Syncs.Message(), Durable: n.log.Durable.Message(),
		Refusals: f.refusals.Load(), Repeats: f.repeats.Load(), Watches: n.watches.held(),
	}
	for reason := proof.Fenced; int(reason) < len(f.closures); reason++ {
		m.Closures = append(m.Closures, &pb.Count{Name: reason.String(), Count: f.closures[reason].Load()})
	}
	for status := pb.Reply_BUSY; int(status) < len(f.failures); status++ {
		if name, known := pb.Reply_Status_name[int32(status)]; known {
			m.Failures = append(m.Failures, &pb.Count{Name: strings.ToLower(name), Count: f.failures[status].Load()})
		}
	}
	if n.Monitor != nil {
		n.Monitor.Describe(m)
	}
	return m
}

func (g *group) describeFigures() *pb.ReplicaFigures {
	m := &pb.ReplicaFigures{Commits: g.figures.commits.Load(), Reads: g.figures.reads.Load(), New: g.isNew()}
	if l := g.ledger.Load(); l != nil {
		m.KeyGeneration, m.Overdue, m.Halted = uint64(l.Generation()), g.overdue(), l.Alarm() != ""
	} else if state := g.control.Load(); state != nil {
		m.KeyGeneration, m.RetiredBelow, m.RotatedMs = state.Keyring.GetActive(), state.RetiredBelow, state.RotatedMs
		m.KeyringRevision, m.InstalledRevision = state.Keyring.GetRevision(), state.InstalledRevision
	}
	return m
}

// isNew reports whether a move or a split is still making this node's replica.
func (g *group) isNew() bool {
	info := g.Info()
	return info.Unborn || slices.ContainsFunc(info.Members, func(m *pb.Member) bool { return m.Node == g.node.ID && m.Joining })
}

// Monitor is the process around a node. A simulated node has none.
type Monitor interface {
	// Watch is called once, before the node serves.
	Watch(View)
	// Describe adds what only the process knows: its release, its age and its disk.
	Describe(*pb.NodeFigures)
}

// View is what a node knows of itself. No method asks another machine.
type View struct{ node *node }

// Status describes the node and its replicas.
func (v View) Status() *pb.NodeStatus { return v.node.status() }

// Health is the part of the status that says what is wrong, for those who ask often.
func (v View) Health() *pb.NodeStatus { return v.node.health() }

// Map is the cluster's layout.
func (v View) Map() *pb.ClusterMap { return v.node.Map() }

// Ready says why clients are better off at another node, if they are. A stale replica is no such reason:
// the node forwards what it does not lead, and one refusing shard must not take every node out of service.
func (v View) Ready() error {
	if v.Map().Node(v.node.ID) == nil {
		return errors.New("it has been removed from the cluster")
	}
	if problem := v.Health().Problem; problem != "" {
		return errors.New(problem)
	}
	if v.node.cutOff() {
		return errors.New("it knows of no leader")
	}
	return nil
}

func (n *node) showToMonitor() {
	if n.Monitor != nil {
		n.Monitor.Watch(View{n})
	}
}
