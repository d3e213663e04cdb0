package turns

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A turn that nobody uses lasts far longer than one that is used. So a queue that gave turns to callers who have left
// could stay longer than everyone's deadline for ever. Such a writer keeps its place, in case it comes back, but gets no turn.

// takeLiveCalls is for a writer that has reached the front. It turns away the calls whose time is up, and returns the others.
func (w *writer) takeLiveCalls(now, logTime time.Duration) (live []*call.Call) {
	hasTime := false
	for _, c := range w.calls {
		patience := time.Duration(c.Request.PatienceMs) * time.Millisecond
		left := c.Arrived + patience - now
		if patience != 0 && left <= 0 {
			c.Busy("its time ran out while it waited for its turn")
			continue
		}
		// In a queue that is too long, the first call that is still live is always about to end. A turn is two trips through the log.
		hasTime = hasTime || patience == 0 || left >= min(needs(c.Request), patience/2)+2*logTime
		live = append(live, c)
	}
	w.calls, w.presumedGone = nil, w.presumedGone || !hasTime
	return live
}

// abandon takes the news that a writer's caller has given up. If that ends a turn, it returns the calls that have the next.
func (t *Table) abandon(request *pb.Request) []*call.Call {
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.byObject[request.Object]
	if q == nil {
		return nil
	}
	meant := func(w *writer) bool { return w.name == request.Caller && w.sent(request) }
	if meant(q.holder) {
		q.noteLapse()
		return t.passOn(q)
	}
	if at := slices.IndexFunc(q.waiting, meant); at >= 0 {
		q.waiting[at].presumedGone = true
	}
	return nil
}
