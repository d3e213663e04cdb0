package frontend

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Queues that are served in order can stay longer than their callers' patience for ever: every answer comes too late,
// and every caller asks again. So a loop with a crowd waiting turns away, as busy, the calls that it would answer too late.
// That is no verdict. A call without a deadline is never turned away. See journal/shedding-late-calls.md.

const (
	// Fewer calls under way than this are no queue, however long they take.
	crowdOfCalls = 1024
	// Answers are measured over windows of this length.
	answerWindow = 100 * time.Millisecond
	// A client that is turned away is asked to pause for at most this long, so that it soon notices the end of an overload.
	longestPause = 1500 * time.Millisecond
)

const tooLate = "the node is too far behind to answer in time"

// answers is what a loop knows of how long its calls take.
type answers struct {
	underWay int
	// So many calls have been served since the window began, and have taken so long together.
	served      int
	since, took time.Duration
	// These are the last window's means of the time that a call took, and of the time between two answers.
	each, between time.Duration
}

// end counts a call that has been answered.
func (a *answers) end(call *Call, now time.Duration) {
	if a.underWay--; call.Reply == nil || call.Reply.Status != pb.Reply_OK || call.Request.Object == "" {
		return
	}
	a.served, a.took = a.served+1, a.took+now-call.Arrived
	if window, n := now-a.since, time.Duration(a.served); window >= answerWindow {
		*a = answers{underWay: a.underWay, since: now, each: a.took / n, between: window / n}
	}
}

// queueTime estimates how long a new call would wait behind those under way. Recent calls must have taken as long,
// since a node that has been idle has shown nothing of its speed.
func (a *answers) queueTime() time.Duration {
	if a.underWay < crowdOfCalls {
		return 0
	}
	return min(a.each, a.between*time.Duration(a.underWay))
}

// shed answers a call that would be served too late, and reports whether it has.
func (l *loop) shed(call *Call) bool {
	c, patience := call.Conn, time.Duration(call.Request.PatienceMs)*time.Millisecond
	if patience == 0 || c.account.key.role != pki.Client {
		return false
	}
	// Commits give way first. A Resolve ends a caller's doubt, so it is turned away only if that caller will have gone.
	wait, allowed := l.answers.queueTime(), patience/2
	if call.Request.GetResolve() != nil {
		allowed = patience
	} else if c.turnedAway { // Otherwise the same clients could lose every time.
		allowed = patience * 7 / 8
	}
	if c.unreadSince != 0 {
		wait += l.now - c.unreadSince
	}
	if call.Request.GetResolve() == nil {
		c.turnedAway = wait > allowed
	}
	if wait <= allowed {
		return false
	}
	pause := uint32(min(3*wait, longestPause) / time.Millisecond)
	call.Answer(&pb.Reply{Status: pb.Reply_BUSY, Detail: tooLate, RetryAfterMs: pause, HoldCommitsMs: pause})
	return true
}
