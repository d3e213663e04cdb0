package session

import (
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A ping with would_move asks when its client may connect, as a watch of release 0.6 does after an outage. The node gives out those times
// at the rate of its spare handshakes. See journal/storms-by-datagram.md.

const (
	// So many may come at once, but no more than a second's worth. Any more are a crowd.
	mostAtOnce = 100
	// A crowd first needs its heads and verdicts, and one handshake costs as much as ten of those.
	// So its first seconds get only a share of the rate.
	headsFirstFor, headsFirstShare = 15 * time.Second, 8
	// The test of dead connections sends each a packet, so it leaves the first of those seconds to the calls too.
	testAfter = 4 * time.Second
	// Nobody waits for longer than this.
	latestAppointment = 170 * time.Second
	// Those who have not come this long after the last time that was given out are no longer expected.
	latestArrival = 5 * time.Second
)

// appointments spaces those connections out. The zero value is ready.
type appointments struct {
	mu sync.Mutex
	// last is the latest time that was given out, plus the time that the rate needs for those who may come at once.
	last time.Duration
	// fullRateAt is when the present crowd's first seconds end.
	fullRateAt time.Duration
	// expected counts the clients that have been given a time, and have not connected. One may be in its handshake long after that time.
	expected int
	// roomAt is when the dead connections will have gone, since the node last found that it lacks room for all who are to come.
	roomAt time.Duration
	// wantsTest says that it has found so since it last began a test. That is not to begin before testAt.
	wantsTest bool
	testAt    time.Duration
	// askAgainAt is when askForTest may next want one.
	askAgainAt time.Duration
}

// appoint gives a client its time. A node that would have to turn it away first looks for dead connections (dead.go).
func (s *Set) appoint() time.Duration {
	return s.appointments.next(s.Runtime.Elapsed(), s.listener.SpareHandshakes(), s.listener.Room().Left)
}

// next returns a time after a test of the quiet connections, if those who have yet to come would fill the room.
func (a *appointments) next(now time.Duration, perSecond, room int) (after time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	interval := time.Second / time.Duration(perSecond)
	burst := interval * time.Duration(min(perSecond, mostAtOnce))
	if now > a.last+latestArrival {
		a.expected = 0
	}
	short := a.expected >= room
	a.wantsTest = a.wantsTest || short
	a.expected++
	at := max(a.last, now) - burst
	switch {
	case short && now >= a.roomAt:
		a.testAt = now + testAfter
		a.roomAt = a.testAt + testTime + 3*roomCheckEvery // A check begins the test, and another ends it.
		at = max(at, a.roomAt)
	case at < now:
		a.fullRateAt = now + headsFirstFor
	case at < a.fullRateAt:
		interval *= headsFirstShare
	}
	at = min(at+interval, now+latestAppointment)
	a.last = at + burst
	if at == now+latestAppointment { // The schedule is full, and those beyond it must not all come together.
		return host.Jitter(latestAppointment)
	}
	return max(at-now, 0)
}

// askForTest wants a test for clients that can wait. A node may stay full of live connections, so it does that only rarely.
func (a *appointments) askForTest(now time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if now >= a.askAgainAt {
		a.wantsTest, a.testAt, a.askAgainAt = true, now+headsFirstFor, now+longQuiet
	}
}

// takeTest reports whether that test is to begin now.
func (a *appointments) takeTest(now time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	due := a.wantsTest && now >= a.testAt
	if due {
		a.wantsTest = false
	}
	return due
}

// arrive counts a client that has connected.
func (a *appointments) arrive() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.expected = max(a.expected-1, 0)
}
