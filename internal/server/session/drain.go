package session

import "time"

// A node that simply stopped would make each of its clients shake hands with another while a call waits, and a fleet's
// would queue for that. So it first sends them away at a pace, and serves each until that has its new connection.
// See journal/handshake-limiter.md.

const (
	// maxDrain is well within the time that a service manager allows for a stop.
	maxDrain = 15 * time.Second
	// drainGrace is how long a client may take to leave.
	drainGrace = time.Second
	drainPoll  = 20 * time.Millisecond
)

// Drain returns once the clients have left. It does nothing for as few as could reconnect at once. It gives up if most of them
// stay, as when they are of the first release, or every node is stopping.
func (s *Set) Drain() {
	s.draining.Store(true)
	began, before := s.Runtime.Elapsed(), s.Served()
	if before <= s.listener.SpareHandshakes() {
		return
	}
	checkAt, expected := began+drainGrace, 0
	going := func(told int) bool {
		now := s.Runtime.Elapsed()
		if now >= checkAt {
			if before-s.Served() < expected/2 {
				return false
			}
			checkAt, expected = now+drainGrace, told
		}
		return now-began < maxDrain && s.Ctx.Err() == nil
	}
	told := s.sendAway(going)
	for end := s.Runtime.Elapsed() + drainGrace; before-s.Served() < told && going(told) && s.Runtime.Elapsed() < end; {
		s.Sleep(drainPoll)
	}
}
