package shard

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A replica that was down, or has lost its disk, has no note of a silence. So each time that one joins its group, it asks its peers.
// One that was paused, cut off or slow applies keys long after they came, and can't tell. So it also asks after keys that it did not propose.

// maxInquiryPause is the longest time between two questions to a peer that has not answered, in election time-outs.
const maxInquiryPause = 32

// inquiry is what one peer has said of the silence.
type inquiry struct {
	node     uint32
	wake     host.Signal
	answered atomic.Bool
	report   atomic.Pointer[silenceReport] // This is nil until the peer has applied all that the replica's store had.
}

// silenceReport says that no entry up to an index has brought keys since some time.
type silenceReport struct {
	since      time.Duration
	index      uint64
	generation proof.KeyGeneration
}

// silence returns the longest that the replica knows of. A report counts until the replica applies later keys.
func (g *Shard) silence() silence {
	now, heardBy := g.set.Runtime.Elapsed(), g.keyedIndex.Load()
	longest := silence{For: now - time.Duration(g.keyed.Load()), Index: heardBy}
	for _, q := range g.peerInquiries() {
		if r := q.report.Load(); r != nil && heardBy <= r.index && now-r.since > longest.For && g.ledger.Load().Generation() <= r.generation {
			longest.For, longest.Index = now-r.since, r.index
		}
	}
	return longest
}

func (g *Shard) peerInquiries() []*inquiry {
	if all := g.inquiries.Load(); all != nil {
		return *all
	}
	return nil
}

// awaitsPeers reports whether a new leader should hold a commit back until most of its group has answered, and hurries the others.
// It waits for one election time-out at most, since a link for statuses may be broken. That counts from the first commit
// that it holds, since until then the inquiries may have been pausing.
func (g *Shard) awaitsPeers(r *replica.Replica) bool {
	all, answered := g.peerInquiries(), 1
	for _, q := range all {
		if q.answered.Load() {
			answered++
		}
	}
	if 2*answered > len(all)+1 {
		return false
	}
	now := g.set.Runtime.Elapsed()
	if waited := now - time.Duration(g.hurried.Load()); waited > r.Tenure() {
		g.hurried.Store(int64(now))
	} else if waited > g.set.Election {
		return false
	}
	for _, q := range all {
		q.wake.Notify()
	}
	return true
}

// confirmKeyDate asks the peers again if the replica may have applied keys late. Such keys are newer than what the peers
// last reported on, so they can't be overdue until a deadline after that inquiry. Asking in half of that time is enough.
func (g *Shard) confirmKeyDate() {
	if g.keyedUnsure.Load() && g.set.Runtime.Elapsed()-time.Duration(g.inquired.Load()) > g.set.keyDeadline()/2 && g.keyedUnsure.Swap(false) {
		g.askPeers(g.keyedIndex.Load(), g.peerInquiries())
	}
}

// askPeers starts inquiries of peers that have applied an entry. The reports of the earlier inquiries count until there are new ones.
// The replicas of a shard that a split is still making all start together.
func (g *Shard) askPeers(applied uint64, earlier []*inquiry) {
	var all []*inquiry
	for _, member := range g.Info().Members {
		if member.Node != g.set.ID && !g.Info().Unborn {
			q := &inquiry{node: member.Node, wake: g.set.Runtime.NewSignal()}
			if i := slices.IndexFunc(earlier, func(e *inquiry) bool { return e.node == q.node }); i >= 0 {
				q.report.Store(earlier[i].report.Load())
			}
			all = append(all, q)
		}
	}
	g.inquired.Store(int64(g.set.Runtime.Elapsed()))
	g.inquiries.Store(&all)
	for _, q := range all {
		g.set.Goroutines.Go(func() { g.inquire(q, applied) })
	}
}

// inquire asks until the node reports, the inquiry is replaced, or this replica has timed a whole deadline for itself.
func (g *Shard) inquire(q *inquiry, stored uint64) {
	s := g.set
	for pause, end := s.Election/4, s.Runtime.Elapsed()+s.keyDeadline(); s.Runtime.Elapsed() < end; pause = min(2*pause, maxInquiryPause*s.Election) {
		r := g.replica.Load()
		if r == nil || !slices.Contains(g.peerInquiries(), q) || s.Ctx.Err() != nil {
			return
		}
		replicas := s.statusOf(r, q.node).GetReplicas()
		if i := slices.IndexFunc(replicas, func(peer *pb.ReplicaStatus) bool { return peer.Shard == g.Id && peer.Joined }); i >= 0 {
			peer := replicas[i]
			if peer.Applied >= stored {
				since := s.Runtime.Elapsed() - time.Duration(peer.Figures.GetKeySilenceMs())*time.Millisecond
				q.report.Store(&silenceReport{since, peer.Applied, proof.KeyGeneration(peer.Figures.GetKeyGeneration())})
			}
			if q.answered.Store(true); peer.Applied >= max(stored, peer.Last) || peer.Applied >= stored && r.Leader() != 0 { // Otherwise it has yet to apply its own log.
				return
			}
		}
		q.wake.Wait(s.Ctx, pause)
	}
	q.answered.Store(true) // No commit need wait for it.
}

// sharedStatus lets the many replicas that start together ask a node once.
type sharedStatus struct {
	turn    *host.Semaphore // This guards status.
	fetches atomic.Uint64   // This counts those that have begun.
	status  *pb.NodeStatus
}

// statusOf returns a status that a node has given since the call, or nil.
func (s *Set) statusOf(r *replica.Replica, node uint32) *pb.NodeStatus {
	found, _ := s.statuses.LoadOrStore(node, &sharedStatus{turn: host.NewSemaphore(s.Runtime, 1)})
	shared := found.(*sharedStatus)
	before := shared.fetches.Load()
	defer shared.turn.Enter(s.Ctx)()
	if s.Ctx.Err() != nil {
		return nil
	}
	if shared.fetches.CompareAndSwap(before, before+1) {
		shared.status = r.StatusOf(node)
	}
	return shared.status
}
