package anchor

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/health"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file keeps each anchor's history, by which the status names a slow one. The distance of its zone is not held against it.

// noteReply must see a reply before the link's delay does.
func (l *link) noteReply(reply *pb.AnchorReply) {
	sync := time.Duration(reply.SyncUs) * time.Microsecond
	if l.delay.timed == reply.Tag {
		l.history.Answered(l.heard, max(l.heard-l.delay.timedAt-l.distance, 1), sync)
	} else if !l.written { // A write that took too long may have cost it the last connection.
		l.history.Answered(l.heard, sync, sync)
	}
}

// InReach reports whether the node is connected to a majority of its anchors, and may write to them.
func (s *Set) InReach() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	usable := 0
	for _, l := range s.links {
		if l.conn != nil && l.listed() {
			usable++
		}
	}
	return usable >= s.majority()
}

// Sample ends an interval of the histories.
func (s *Set) Sample(election time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.Runtime.Elapsed()
	for _, l := range s.links {
		var waiting time.Duration
		if l.delay.timed != 0 {
			waiting = max(now-l.delay.timedAt-l.distance, 0)
		}
		l.history.EndInterval(now, waiting)
	}
	set := s.histories()
	for _, a := range set {
		a.Compare(set, now, election)
	}
}

// histories returns that of each anchor. The caller holds the lock.
func (s *Set) histories() (set []*health.Anchor) {
	for _, l := range s.links {
		set = append(set, &l.history)
	}
	return set
}

// DescribeSpeed marks the slow anchors in a status that Describe has filled in.
func (s *Set) DescribeSpeed(status *pb.NodeStatus, election time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	set := s.histories()
	for i, a := range set {
		status.Anchors[i].Slowness = a.Among(set, s.Runtime.Elapsed(), election)
	}
}
