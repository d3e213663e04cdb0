package shard

import (
	"slices"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/health"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// metrics counts the rarer decisions of all shards. Each is counted once in the cluster, by the leader that answers it.
type metrics struct {
	closures          [proof.Resolved + 1]atomic.Uint64 // These are indexed by reason.
	refusals, repeats atomic.Uint64
}

// DescribeMetrics adds those counts to a node's metrics.
func (s *Set) DescribeMetrics(m *pb.NodeFigures) {
	s.turns.DescribeMetrics(m)
	m.Refusals, m.Repeats = s.metrics.refusals.Load(), s.metrics.repeats.Load()
	for reason := proof.Fenced; int(reason) < len(s.metrics.closures); reason++ {
		m.Closures = append(m.Closures, &pb.Count{Name: reason.String(), Count: s.metrics.closures[reason].Load()})
	}
}

// shardMetrics are the frequent counts, which only the replica's goroutine adds to.
type shardMetrics struct {
	commits, reads atomic.Uint64
	shardCommits   atomic.Pointer[commitCount]
}

// decided counts the result of a call at an index of the log.
func (g *Shard) decided(result *ledger.Result, index uint64) {
	switch s, f := &result.Statement, &g.set.metrics; {
	case result.Committed:
		g.metrics.commits.Add(1)
	case s.Kind == 0:
	case s.Kind == proof.State:
		g.metrics.reads.Add(1)
	case s.Kind == proof.Receipt || s.Index != index:
		f.repeats.Add(1)
	case s.Kind == proof.Refusal:
		f.refusals.Add(1)
	default:
		f.closures[s.Reason].Add(1)
	}
}

// readsPerCommit is about how many reads cost a leader as much as one commit.
const readsPerCommit = 4

// Usages says how much each of the node's replicas of shards has done. It reuses a slice.
func (s *Set) Usages(usages []health.Usage) []health.Usage {
	usages = usages[:0]
	for g := range s.All() {
		if r := g.replica.Load(); r != nil && g.Id != control.Group {
			calls := float64(r.Requests()) + float64(g.metrics.reads.Load())/readsPerCommit
			usages = append(usages, health.Usage{Group: g.Id, Leads: g.Leads(), Calls: calls})
		}
	}
	return usages
}

// Describe returns the status of the node's replica, or nil if it has none and the map gives it none.
// Absent is the problem of one that the map gives it, but that has not started.
func (g *Shard) Describe(absent string) *pb.ReplicaStatus {
	if r := g.replica.Load(); r != nil {
		status, replayed := r.Status(), r.Replayed()
		status.Figures, status.Store = g.describeMetrics(), g.describeStore()
		status.Figures.Handovers, status.Figures.HotRate = r.Handovers(), uint32(g.set.Health.HotRate(g.Id))
		if l := g.ledger.Load(); l != nil && replayed && l.Level() >= pb.Level4 {
			status.Figures.ShardCommits = new(g.metrics.shardCommits.Load().total.Load())
		}
		return status
	}
	if !g.Hosted() {
		return nil
	}
	return &pb.ReplicaStatus{Shard: g.Id, Problem: absent, Figures: &pb.ReplicaFigures{New: g.isNew()}}
}

func (g *Shard) describeMetrics() *pb.ReplicaFigures {
	m := &pb.ReplicaFigures{Commits: g.metrics.commits.Load(), Reads: g.metrics.reads.Load(), New: g.isNew()}
	if l := g.ledger.Load(); l != nil {
		m.KeyGeneration, m.Overdue, m.Halted = uint64(l.Generation()), g.overdue(), l.Alarm() != ""
		m.KeySilenceMs = g.silence().For.Milliseconds()
	} else if state := g.control.Load(); state != nil {
		m.KeyGeneration, m.RetiredBelow, m.RotatedMs = state.Keyring.GetActive(), state.RetiredBelow, state.RotatedMs
		m.KeyringRevision, m.InstalledRevision = state.Keyring.GetRevision(), state.InstalledRevision
	}
	return m
}

// isNew reports whether a move or a split is still making this node's replica.
func (g *Shard) isNew() bool {
	info := g.Info()
	return info.Unborn || slices.ContainsFunc(info.Members, func(m *pb.Member) bool { return m.Node == g.set.ID && m.Joining })
}

func (g *Shard) describeStore() *pb.StoreStatus {
	status := new(pb.StoreStatus)
	if l := g.ledger.Load(); l != nil {
		l.Describe(status)
		g.describeHalt(l, status)
	}
	if r := g.replica.Load(); r != nil {
		r.Scrubber.DescribeStore(status)
	}
	return status
}
