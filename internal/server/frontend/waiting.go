package frontend

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The calls that have come as datagrams wait here until a turn has room for them. That is what a rotation is to connections:
// its length goes into the replies, and closes the clients' gates (gate.go).

const (
	// A turn begins at most maxBegun of them, so that the other nodes' connections are read every few milliseconds.
	maxBegun = 2 * maxEvents
	// While both lines wait, new writes still get this many of those.
	leastWrites = maxBegun / 4
	// maxWaiting bounds each line.
	maxWaiting = 1 << 15
)

// waiting is a loop's two lines.
type waiting struct {
	endingDoubt, writing line
	// delay is how long the oldest of them has waited, or 0 if none does.
	delay time.Duration
}

// line is some calls, oldest first.
type line struct {
	calls []*received
	first int // Those before this one have been taken.
}

func (q *line) len() int { return len(q.calls) - q.first }

func (q *line) take() *received {
	r := q.calls[q.first]
	if q.first++; q.first >= q.len() {
		left := copy(q.calls, q.calls[q.first:])
		clear(q.calls[left:])
		q.calls, q.first = q.calls[:left], 0
	}
	return r
}

func (w *waiting) lineFor(request *pb.Request) *line {
	if endsDoubt(request) {
		return &w.endingDoubt
	}
	return &w.writing
}

func (w *waiting) hasRoomFor(request *pb.Request) bool { return w.lineFor(request).len() < maxWaiting }

func (w *waiting) enqueue(r *received) {
	q := w.lineFor(r.Request)
	q.calls = append(q.calls, r)
}

func (w *waiting) any() bool { return w.endingDoubt.len()+w.writing.len() > 0 }

// beginWaiting gives the waiting calls their share of a turn.
func (l *loop) beginWaiting() {
	w := &l.port.waiting
	first := min(w.endingDoubt.len(), maxBegun-min(w.writing.len(), leastWrites))
	for range first {
		l.begin(w.endingDoubt.take())
	}
	for range min(w.writing.len(), maxBegun-first) {
		l.begin(w.writing.take())
	}
	w.delay = 0
	for _, q := range [...]*line{&w.endingDoubt, &w.writing} {
		if q.len() > 0 {
			w.delay = max(w.delay, l.now-q.calls[q.first].sentAt)
		}
	}
}
