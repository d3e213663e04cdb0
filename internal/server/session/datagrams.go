package session

import (
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A client that sends datagrams gets no notices, so each reply says what those would.

// ReplyingByDatagram is Session.Replying for such a client.
func (s *Set) ReplyingByDatagram(answered *call.Call) {
	reply := answered.Reply
	if from := answered.Caller.Sender(); from != nil {
		s.noteExpiry(&from.Who, answered.Arrived)
	}
	s.timeCommit(answered)
	s.warnIfSlow(answered)
	reply.SlowNode = reply.SlowNode || s.draining.Load()
	if answered.Request.GetPing() != nil {
		reply.KeyGeneration = s.generation.Load()
		if answered.Request.WouldMove && reply.Status == pb.Reply_OK {
			reply.MoveAfterMs = uint32(s.appoint().Milliseconds())
		}
	}
	if reply.KeyGeneration != 0 {
		s.noteGeneration(reply.KeyGeneration)
		reply.DueInMs = s.dueIn(reply.KeyGeneration)
	}
	if reply.GetKeys().GetActive() != 0 {
		s.describeRotation(reply)
	}
	reply.EarliestMs = max(reply.EarliestMs, s.LossFloor())
}

// A ping with would_move asks when its client may connect, as a watching agent does after an outage.
// A second's worth of the spare handshakes may come at once, and nobody waits for longer than latestAppointment.
const appointmentBurst, latestAppointment = time.Second, 170 * time.Second

// appointments spaces those connections out. The zero value is ready.
type appointments struct {
	mu   sync.Mutex
	last time.Duration // This is the latest time that was given out, plus appointmentBurst.
	// roomAt is when the dead connections will have gone, since the node last found that it lacks room for all who are to come.
	roomAt time.Duration
}

// appoint gives a client its time. A node that would have to turn it away first looks for dead connections (dead.go).
func (s *Set) appoint() (after time.Duration) {
	now, interval := s.Runtime.Elapsed(), time.Second/time.Duration(s.listener.SpareHandshakes())
	if s.appointments.awaitRoom(now, interval, s.listener.Room().Left) {
		s.shortage.foreseen.Store(true)
	}
	return s.appointments.next(now, interval)
}

// awaitRoom reports whether those who have yet to come would fill the room. It then puts the next time off until a test has ended.
func (a *appointments) awaitRoom(now, interval time.Duration, room int) (short bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	short = int(max(a.last-now, 0)/interval) >= room
	if short && now >= a.roomAt {
		a.roomAt = now + testTime + 3*roomCheckEvery // A check begins the test, and another ends it.
		a.last = max(a.last, a.roomAt+appointmentBurst)
	}
	return short
}

func (a *appointments) next(now, interval time.Duration) (after time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.last = min(max(a.last, now)+interval, now+appointmentBurst+latestAppointment)
	after = max(a.last-appointmentBurst-now, 0)
	if after == latestAppointment { // The schedule is full, and those beyond it must not all come together.
		return host.Jitter(latestAppointment)
	}
	return after
}

// expiring is the sender of datagrams whose certificate ends first, of those that may need an admin.
// It counts as connected for heardFor after a call.
type expiring struct {
	name    string
	expires time.Time
	heard   time.Duration
}

const heardFor = time.Hour

// noteExpiry sees the sender of each call. If two loops change the record at once, either may win until the other's next call.
func (s *Set) noteExpiry(who *pki.Identity, now time.Duration) {
	first := s.expiring.Load()
	switch current := first != nil && now-first.heard < heardFor; {
	case who.Expires.IsZero():
	case current && who.Name != first.name && !who.Expires.Before(first.expires):
	case current && who.Expires.Equal(first.expires) && now-first.heard < time.Minute:
	case !s.renewsInTime(who):
		s.expiring.Store(&expiring{who.Name, who.Expires, now})
	case current && who.Name == first.name:
		s.expiring.Store(nil)
	}
}

// NodesStamp changes whenever the list of nodes in a map has news for a client.
func NodesStamp(m *pb.ClusterMap) uint64 { return stampOf(m.NodesEdition(), m.Disowned()) }

// Exporter returns that of the connection's TLS.
func (c *Session) Exporter() func(label string, context []byte, length int) ([]byte, error) {
	return transport.ExporterOf(c.stream)
}
