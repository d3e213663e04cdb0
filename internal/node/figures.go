package node

import (
	"slices"
	"strings"
	"sync/atomic"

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

// countReply counts a reply to a client if it is a failure, and times it if it answers a commit.
func (n *node) countReply(c *call) {
	switch status := c.Reply.Status; {
	case status == pb.Reply_OK && c.Request.GetCommit() != nil:
		n.figures.commit.Observe(n.Runtime.Elapsed() - c.Arrived)
	case status != pb.Reply_OK && uint(status) < uint(len(n.figures.failures)):
		n.figures.failures[status].Add(1)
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
