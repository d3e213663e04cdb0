package session

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// While clients are connecting, a node times its commits, so that its listener can leave them the time that they need.
// See journal/admitting-handshakes.md.

const (
	// A commit is late if it spends longer than this in the node. The rest of a client's 50 ms is for the network, and for the slowest.
	lateAfter = 25 * time.Millisecond
	// Where the disks or the distances are the cause, a commit is late only after so many times the node's usual delay.
	usualDelays = 3
	// A node is strained if more than one commit in so many was late, in its last strainWindow.
	lateOneIn, strainWindow = 10, 15 * time.Millisecond
	// Commits are timed for this long after the listener has asked.
	timeCommitsFor = time.Second
)

// lateness counts the late commits.
type lateness struct {
	until, limit  atomic.Int64 // Commits that arrive until then are counted, and are late if they take longer than the limit.
	commits, late atomic.Int64

	mu       sync.Mutex
	since    time.Duration // This is when the window began.
	strained bool          // This is the last window's result.
}

func (l *lateness) counts(arrived time.Duration) bool { return int64(arrived) < l.until.Load() }

func (l *lateness) count(took time.Duration) {
	if l.commits.Add(1); int64(took) > l.limit.Load() {
		l.late.Add(1)
	}
}

// judge reports whether too many commits have lately been late. It asks for the usual delay only before a crowd has raised that.
func (l *lateness) judge(now time.Duration, usualDelay func() time.Duration) (strained bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	counting := l.counts(now)
	if l.until.Store(int64(now + timeCommitsFor)); !counting {
		l.limit.Store(int64(max(lateAfter, usualDelays*usualDelay())))
	}
	if now-l.since >= strainWindow {
		late, commits := l.late.Swap(0), l.commits.Swap(0)
		l.since, l.strained = now, counting && late*lateOneIn > commits
	}
	return l.strained
}

// timeCommit sees each reply.
func (s *Set) timeCommit(c *call.Call) {
	if s.lateness.counts(c.Arrived) && c.Request.GetCommit() != nil {
		s.lateness.count(s.Runtime.Elapsed() - c.Arrived)
	}
}

// strain says how the node's clients are faring.
func (s *Set) strain() transport.Strain {
	switch {
	case s.Health.DelaysClients() && !s.peersCrowded.Load():
		return transport.Slow
	case s.rounds.Unheard():
		return transport.Unheard
	case s.Health.JustLostPeer(s.Runtime.Elapsed(), s.Timeout()):
		// Its failover makes commits late whatever the pace, and those who wait are its clients, with calls under way.
		return transport.Unstrained
	case s.rounds.Overloaded():
		return transport.Overloaded
	case s.lateness.judge(s.Runtime.Elapsed(), func() time.Duration { return s.Health.Own().Delay }):
		return transport.Strained
	}
	return transport.Unstrained
}

// DescribeHandshakes adds the listener's counts to the node's figures.
func (s *Set) DescribeHandshakes(f *pb.NodeFigures) {
	h := s.listener.Handshakes()
	f.FullHandshakes, f.ResumedHandshakes, f.WaitingHandshakes = uint64(h.Full), uint64(h.Resumed), uint32(h.Waiting)
}
