package session

import (
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A client whose requests are forwarded to this node may ask to connect to it. The node gives each a time of its own,
// so however many ask, they come no faster than it has handshakes to spare. Set that come uninvited have no other node,
// and use up the same allowance. See journal/moving-to-the-leader.md.

const (
	// No client is asked to come sooner than soonestMove, so a command that makes one commit has ended by then.
	// None is asked to come later than latestMove, since a crowd may have come by then.
	soonestMove, latestMove = 250 * time.Millisecond, time.Second
	// Invitations resume at most this long after a crowd has stopped coming.
	maxInvitationPause = time.Second
	// A node whose rate is high enough for rounds, or that is overloaded, invites this many times fewer.
	busySlowdown = 10
	// A node that is short of processor time slows down as much as it has stretched its time-outs, and stops beyond this.
	maxStretch = 4
	// Invitations leave one in this many client slots for those that have lost their nodes.
	reservedSlots = 20
)

// invitations spaces out the times at which clients may come. The zero value is ready.
type invitations struct {
	mu   sync.Mutex
	last time.Duration // This is the latest time that was given out.
}

// next gives out a time, unless all are taken, or those who have yet to come would fill the room.
func (i *invitations) next(now, interval time.Duration, room int) (after time.Duration, ok bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	after = max(i.last+interval-now, soonestMove)
	if expected := int(max(i.last-now, 0) / interval); after > latestMove || expected >= room {
		return 0, false
	}
	i.last = now + after
	return after, true
}

// displace takes a time away, for a client that has come without one.
func (i *invitations) displace(now, interval time.Duration) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.last = min(max(i.last, now)+interval, now+latestMove+maxInvitationPause)
}

// noteArrival counts a new connection against the invitations, unless it has followed one. Only such a Hello names a generation.
func (s *Set) noteArrival(hello *pb.Hello) {
	if hello.KeyGeneration == 0 {
		s.invitations.displace(s.Runtime.Elapsed(), time.Second/time.Duration(s.listener.SpareHandshakes()))
	}
}

// invite adds an invitation to the reply to a forwarded call, if its client wants one and this node can take it.
func (s *Set) invite(c *call.Call) {
	if !c.Request.WouldMove || c.Origin != call.Forwarded || c.Reply == nil || c.Reply.Status != pb.Reply_OK {
		return
	}
	stretch := float64(s.Timeout()) / float64(s.Election)
	if stretch > maxStretch || s.Map().Node(s.ID).GetLeaving() {
		return
	}
	interval := time.Duration(stretch * float64(time.Second) / float64(s.listener.SpareHandshakes()))
	if s.rounds.Busy() || s.rounds.Overloaded() {
		interval *= busySlowdown
	}
	slots := s.listener.ClientSlots()
	if after, ok := s.invitations.next(s.Runtime.Elapsed(), interval, slots-slots/reservedSlots-s.Served()); ok {
		c.Reply.MoveAfterMs = uint32(after.Milliseconds())
	}
}
