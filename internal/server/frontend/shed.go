package frontend

import (
	"cmp"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Queues that are served in order can stay longer than their callers' patience for ever: every answer comes too late,
// and every caller asks again. So an overloaded loop drops the requests whose callers have gone by the time it reads them,
// and answers "busy" to those that would then wait too long. Neither is a verdict. A call without a deadline is always served.
// See journal/shedding-late-calls.md.

const (
	// Fewer calls under way than this are no queue, however long they take.
	crowdOfCalls = 1024
	// Answers are measured over windows of this length.
	answerWindow = 100 * time.Millisecond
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

// ranSince is how long the process has run since some time. A pause says nothing of how long the next call will wait,
// and clients that took it for a queue would put off their copies for seconds.
func (l *loop) ranSince(then time.Duration) time.Duration {
	if l.RunningSince != nil && l.now-then > answerWindow {
		then = max(then, l.RunningSince(l.now))
	}
	return max(l.now-then, 0)
}

// countAnswer counts a call that has been answered.
func (l *loop) countAnswer(r *received) {
	a := &l.answers
	if a.underWay--; r.Reply == nil || r.Reply.Status != pb.Reply_OK || r.Request.Object == "" {
		return
	}
	a.served, a.took = a.served+1, a.took+l.ranSince(r.Arrived)
	if window, n := l.ranSince(a.since), time.Duration(a.served); window >= answerWindow {
		*a = answers{underWay: a.underWay, since: l.now, each: a.took / n, between: window / n}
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

// unread is what an overloaded loop knows of the bytes that wait on a connection. The zero value knows nothing.
type unread struct {
	since     time.Duration // Some were already waiting then.
	unseen    time.Duration // They may have been waiting for this long before.
	firstSent uint32        // The first of their requests was sent then, by its client's clock.
	parsed    bool          // That request has been seen.
}

// leastAge takes each request in turn, and returns a time that has certainly passed since it was sent.
// The later ones may be quite new, and are often the only ones whose callers still wait.
func (u *unread) leastAge(request *pb.Request, now time.Duration) time.Duration {
	if u.since != 0 && !u.parsed {
		u.firstSent, u.parsed = request.SentMs, true
	}
	if u.firstSent == 0 || request.SentMs == 0 {
		return 0
	}
	return max(now-u.since-time.Duration(request.SentMs-u.firstSent)*time.Millisecond, 0)
}

// onlyReads reports whether a request is no part of a write.
func onlyReads(request *pb.Request) bool {
	return request.GetLookup() != nil || request.GetRead() != nil && request.TurnToken == 0
}

// endsDoubt reports whether a request may end its caller's doubt.
func endsDoubt(request *pb.Request) bool { return request.GetResolve() != nil || onlyReads(request) }

// timeLeft is the most that the caller of a call that is being begun will still wait.
func (l *loop) timeLeft(r *received, patience time.Duration) time.Duration {
	if r.visit != nil {
		return patience - max(l.now-r.sentAt, 0) - min(patience/8, windowTime/2) // Queues behind the loop are only estimated.
	}
	left := patience - r.conn.unread.leastAge(r.Request, l.now)
	r.lateAt = r.conn.unread.lateAt(l.now, left, patience)
	return left
}

// shed ends a call that would be served too late, and reports whether it has.
func (l *loop) shed(r *received) bool {
	c, patience := r.from, time.Duration(r.Request.PatienceMs)*time.Millisecond
	left := l.timeLeft(r, patience)
	if !onlyReads(r.Request) || r.visit != nil { // A visit does not remember whether its client writes.
		c.gate.patienceMs = cmp.Or(r.Request.PatienceMs, c.gate.patienceMs)
	}
	if !endsDoubt(r.Request) { // Commits give way first. The others may use all of their time.
		left = min(left, patience/2)
	}
	switch wait := l.answers.queueTime(); {
	case patience == 0 || wait < left || c.account.key.role != pki.Client || r.Request.GetPing() != nil:
		return false
	case left <= 0:
		if r.visit != nil {
			l.port.dropped[expired].Add(1)
		}
		r.Answer(nil) // A reply would cost the loop nearly as much as serving the call.
	default:
		r.Answer(&pb.Reply{Status: pb.Reply_BUSY, Detail: tooLate, RetryAfterMs: uint32(wait / time.Millisecond)})
	}
	return true
}
