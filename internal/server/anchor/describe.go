package anchor

import (
	"fmt"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Describe fills in the incarnation, the anchors, and why the node can't anchor its writes, if so.
func (s *Set) Describe(status *pb.NodeStatus) {
	s.mu.Lock()
	defer s.mu.Unlock()
	usable := 0
	for _, l := range s.links {
		if l.conn != nil && l.listed() && l.current {
			usable++
		}
		described := &pb.AnchorStatus{
			Name: l.Name, Problem: s.describe(l), Unknown: inDoubt(s.describe(l)), Moves: new(l.Moves), Life: l.life.GetState(), Retired: l.refusal == pb.AnchorReply_RETIRED,
			Unreached: l.life.GetUnreached(), MemoryFailed: l.life.GetMemoryFailed(),
		}
		if l.conn != nil {
			described.Level, described.ExpiresMs = l.level, l.expires
		}
		status.Anchors = append(status.Anchors, described)
	}
	status.Incarnation = s.incarnation
	if s.unknown {
		status.Problem = "no anchor has a record of this node: their disks are empty, or it was never registered"
	} else if usable < s.majority() || s.anchored == 0 {
		status.Problem = "waiting for its anchors: " + s.explainWait(usable)
	}
}

const unwritten = "it has yet to store the node's record"

// inDoubt reports whether a problem shows only that the anchor is late. A node gives up a silent connection, though a long sync may be all that is wrong.
func inDoubt(problem string) bool { return problem == unwritten || problem == errSilent.Error() }

// describe says why the anchor does not store this node's writes, if it doesn't.
func (s *Set) describe(l *link) string {
	switch {
	case l.conn == nil:
		return l.problem
	case l.refusal == pb.AnchorReply_RETIRED:
		return "its cluster has been retired"
	case l.refusal != 0 && l.life.GetState() != pb.AnchorLifeState_LIFE_OUTRANKED:
		return "it has restarted without its memory, and has yet to copy enough of the other anchors"
	case !l.current && l.life != nil:
		return "another copy of it has taken its place: if both run, stop one for good"
	case !l.listed():
		return "it has started, and is not trusted until enough other anchors answer"
	case !l.written:
		return unwritten
	}
	return ""
}

// explainWait says why the node waits, and what an admin can do about it.
func (s *Set) explainWait(usable int) string {
	var down, cold []string
	for _, l := range s.links {
		switch {
		case l.refusal == pb.AnchorReply_RETIRED:
			return "this cluster has been retired, since it was restored elsewhere. Stop this node for good"
		case l.conn == nil:
			down = append(down, l.Name)
		case l.refusal != 0:
			cold = append(cold, l.Name)
		}
	}
	text := fmt.Sprintf("%d of %d are usable", usable, len(s.links))
	if len(down) > 0 {
		text += ". Start " + strings.Join(down, ", ")
	}
	if len(cold) > 0 {
		text += fmt.Sprintf(". Not warm: %s. If that lasts, run: ledgerlock resume", strings.Join(cold, ", "))
	}
	return text
}

// Cold reports whether some of the node's anchors answer that they are not warm, and too few others are.
func (s *Set) Cold() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	warm, cold := 0, 0
	for _, l := range s.links {
		if l.current {
			warm++
		} else if l.refusal == pb.AnchorReply_NOT_WARM {
			cold++
		}
	}
	return cold > 0 && warm < s.majority()
}
