package frontend

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The calls that have come as datagrams wait here until the loop has room for them. That is what a rotation is to connections:
// its length goes into the replies, and closes the clients' gates (gate.go).
//
// Behind the loop, a queue would be seen only once its calls had returned, and none could be dropped or passed.
// So a loop has only a window of these calls under way: enough to keep the node busy, and few enough to be answered soon.

const (
	// A turn begins at most maxBegun of them, so that the other nodes' connections are read every few milliseconds.
	maxBegun = 2 * maxEvents
	// While both lines wait, new writes still get one in so many places.
	writesOneIn = 4
	// The window has as many places as the loop has lately answered calls in windowTime, and at least leastWindow.
	windowTime, leastWindow = 100 * time.Millisecond, 512
	// A read of a head takes only a seat, of which a place has so many. It mostly waits for a round trip to the followers, and any number share that.
	seatsOfPlace = 4
	// A call gives its place up after one to two of these. Otherwise those for a silent leader would stop all others.
	leaseTime = 150 * time.Millisecond
	// maxWaiting bounds each line.
	maxWaiting = 1 << 15
)

// waiting is a loop's two lines.
type waiting struct {
	endingDoubt, writing line
	// delay is how long the oldest of them has waited, or 0 if none does.
	delay time.Duration
	// places counts the seats of the calls that have been begun, and not answered, in this lease and in the one before, by its lowest bit.
	places    [2]int
	reads     [2]int // This counts the reads of heads among them.
	lease     uint64
	leaseEnds time.Duration
	begun     uint
	crowd     crowd
	vacated   *host.Mailbox[seating] // These have been given up by calls that wait for a leader.
}

// seating is a call's part of the window. The zero value is that of a call which has none, such as a ping.
type seating struct {
	lease uint64 // It has had its seats since this one.
	seats int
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

func seatsFor(request *pb.Request) int {
	if read := request.GetRead(); read != nil && read.Limit == 0 {
		return 1
	}
	return seatsOfPlace
}

// freeSeats returns how many more the window has.
func (l *loop) freeSeats() int {
	w, size := &l.port.waiting, leastWindow
	for _, s := range w.vacated.Take() {
		w.leave(s)
	}
	if l.now >= w.leaseEnds {
		w.lease, w.leaseEnds = w.lease+1, l.now+leaseTime
		w.crowd.noteOverdue(w.reads[w.lease%2], l.now)
		w.places[w.lease%2], w.reads[w.lease%2] = 0, 0
	}
	if between := l.answers.between; between > 0 {
		size = max(size, int(windowTime/between))
	}
	return max(size*seatsOfPlace-w.places[0]-w.places[1], 0)
}

// portQueue estimates how long a new datagram would wait for its answer. It is 0 unless it would have to wait for a place.
func (l *loop) portQueue() time.Duration {
	if !l.port.isBehind(l.now) {
		return 0
	}
	return l.port.delay + min(l.answers.each, 2*leaseTime)
}

// vacate gives up the seats of a call that has found no leader. Whichever goroutine owns the call may do so.
func (r *received) vacate() {
	if r.visit != nil && r.lease != 0 {
		r.from.loop.port.vacated.Put(r.seating)
		r.seating = seating{}
	}
}

// leave takes a call out of the window.
func (w *waiting) leave(s seating) {
	if s.lease != 0 && s.lease+1 >= w.lease {
		w.count(s, -1)
	}
}

// count adds a call to the window, or takes it out.
func (w *waiting) count(s seating, times int) {
	w.places[s.lease%2] += times * s.seats
	if s.seats < seatsOfPlace {
		w.reads[s.lease%2] += times
	}
}

// isBehind reports whether calls wait for a place, and not just for a crowd's next round.
func (w *waiting) isBehind(now time.Duration) bool {
	return w.any() && (!w.crowd.gathers(now) || w.delay > 2*crowdRound)
}

// beginWaiting gives the waiting calls their share of a turn. It reports whether the next turn could begin more at once.
func (l *loop) beginWaiting() (more bool) {
	w := &l.port.waiting
	free := l.freeSeats()
	gathers := w.any() && w.crowd.gathers(l.now)
	if gathers && w.crowd.awaitsRound(l.Runtime.Now()) {
		free = 0
	}
	for n := 0; n < maxBegun && free > 0 && w.any(); n++ {
		q := &w.endingDoubt
		if w.begun++; q.len() == 0 || w.begun%writesOneIn == 0 && w.writing.len() > 0 {
			q = &w.writing
		}
		r := q.take()
		r.lease, r.seats = w.lease, seatsFor(r.Request)
		w.count(r.seating, 1)
		free -= r.seats
		l.begin(r)
	}
	w.delay = 0
	for _, q := range [...]*line{&w.endingDoubt, &w.writing} {
		if q.len() > 0 {
			w.delay = max(w.delay, l.ranSince(q.calls[q.first].sentAt))
		}
	}
	more = free > 0 && w.any()
	if gathers && !more {
		w.crowd.endRound(l.Runtime.Now())
	}
	return more
}
