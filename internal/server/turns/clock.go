package turns

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A turn's clock stands still while the holder waits for the log. Otherwise, on slow disks, each turn would lapse before
// its holder had heard the head, and each attempt would be made from a head that the next writer had already moved.

// maxLogWait bounds one such wait.
const maxLogWait = time.Minute

// Admitted takes each call just before it goes to the log. Decided or Dropped must follow.
func (t *Table) Admitted(c *frontend.Call) {
	if !t.busy.Load() || !contends(c.Request) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.byObject[c.Request.Object]; l != nil && l.holder.sent(c.Request) {
		l.stopClock(c, t.Runtime.Elapsed())
	}
}

// Dropped takes an admitted call that the log has handed back undecided.
func (t *Table) Dropped(c *frontend.Call) {
	if !t.busy.Load() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if l := t.byObject[c.Request.Object]; l != nil {
		l.restartClock(c, t.Runtime.Elapsed())
	}
}

// stopClock ignores copies of a refused attempt, since maxAnswers does not bound those.
func (l *line) stopClock(c *frontend.Call, now time.Duration) {
	if l.awaited == nil && !l.isCopy(c.Request) {
		l.awaited, l.stoppedAt = c, now
	}
}

// restartClock takes a call that has left the log.
func (l *line) restartClock(c *frontend.Call, now time.Duration) {
	if l.awaited == c {
		l.awaited, l.logTime, l.measuredAt = nil, now-l.stoppedAt, now
		l.stopped += l.logTime
		l.deadline += l.logTime
	}
}

// expectedLogTime forgets an old wait. After one stall no caller may seem to have time for a turn, and only a turn measures the log again.
func (l *line) expectedLogTime(now time.Duration) time.Duration {
	if now >= l.measuredAt+pb.MaxTurn {
		return 0
	}
	return l.logTime
}

// ranOut reports whether the holder's time is up.
func (l *line) ranOut(now time.Duration) bool {
	if l.awaited != nil {
		return now >= l.stoppedAt+maxLogWait
	}
	return now >= l.deadline
}
