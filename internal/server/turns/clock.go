package turns

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A turn's clock stands still while the holder waits for the log. Otherwise, on slow disks, each turn would lapse before
// its holder had heard the head, and each attempt would be made from a head that the next writer had already moved.

// maxLogWait bounds one such wait.
const maxLogWait = time.Minute

// Admitted takes each call just before it goes to the log. Decided or Dropped must follow.
func (t *Table) Admitted(c *call.Call) {
	if !t.busy.Load() || !contends(c.Request) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if q := t.byObject[c.Request.Object]; q != nil && q.holder.sent(c.Request) {
		q.stopClock(c, t.Runtime.Elapsed())
	}
}

// Dropped takes an admitted call that the log has handed back undecided.
func (t *Table) Dropped(c *call.Call) {
	if !t.busy.Load() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if q := t.byObject[c.Request.Object]; q != nil {
		q.restartClock(c, t.Runtime.Elapsed())
	}
}

// extend starts the holder's time afresh, since its contents are still on their way. Contents that depend on the head
// must be read and sent within one turn, so a writer on a slow link could otherwise never commit.
func (t *Table) extend(report *pb.Request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q, now := t.byObject[report.Object], t.Runtime.Elapsed()
	if q != nil && q.informed && q.holder.name == report.Caller && q.holder.sent(report) && now-q.began < pb.MaxTransfer {
		q.stopped, q.deadline = now-q.began, now+pb.MaxTurn
	}
}

// stopClock ignores copies of a refused attempt, since maxAnswers does not bound those.
func (q *waitQueue) stopClock(c *call.Call, now time.Duration) {
	attempt := c.Request.GetCommit().GetAttempt()
	if q.awaited == nil && !q.isCopy(c.Request) {
		q.awaited, q.awaitedAttempt, q.stoppedAt = c, attempt, now
	} else if q.awaited != nil && attempt > q.awaitedAttempt { // The holder has had the awaited call's answer from another copy.
		q.awaited, q.awaitedAttempt = c, attempt
	}
}

// restartClock takes a call that has left the log.
func (q *waitQueue) restartClock(c *call.Call, now time.Duration) {
	if q.awaited == c {
		q.awaited, q.logTime, q.measuredAt = nil, now-q.stoppedAt, now
		q.stopped += q.logTime
		q.deadline += q.logTime
	}
}

// expectedLogTime forgets an old wait. After one stall no caller may seem to have time for a turn, and only a turn measures the log again.
func (q *waitQueue) expectedLogTime(now time.Duration) time.Duration {
	if now >= q.measuredAt+pb.MaxTurn {
		return 0
	}
	return q.logTime
}

// ranOut reports whether the holder's time is up.
func (q *waitQueue) ranOut(now time.Duration) bool {
	if q.awaited != nil {
		return now >= q.stoppedAt+maxLogWait
	}
	return now >= q.deadline
}
