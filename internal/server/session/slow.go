package session

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A node whose network or processor is slow sends its clients to other nodes. Busy ones read that in every reply.
// Idle ones get a notice, or their next call would be slow however long the trouble has been known.
// It keeps them during a crowd, which may be all that has made it slow, and whose queues they would only join.

// remindEvery is how often a node that stays slow tells its idle clients, in election time-outs.
const remindEvery = 200

// sendsAway reports whether the node's clients would be better off at another.
func (s *Set) sendsAway() bool {
	return s.Health.DelaysClients() && int64(s.Runtime.Elapsed()) >= s.crowdEndsAt.Load()
}

// noteCrowds takes what each peer says of its room.
func (s *Set) noteCrowds(rooms []*pb.ClientRoom) {
	const aftermath = 16 // For so many election time-outs, the node's health still shows the crowd.
	peers := mostAreCrowded(rooms)
	if s.peersCrowded.Store(peers); peers || s.hasLongQueue() {
		s.crowdEndsAt.Store(int64(s.Runtime.Elapsed() + aftermath*s.Election))
	}
}

func (s *Set) hasLongQueue() bool {
	return s.listener.Handshakes().Waiting > int64(s.listener.SpareHandshakes())
}

// mostAreCrowded leaves out the silent peers, whose room is nil.
func mostAreCrowded(rooms []*pb.ClientRoom) bool {
	lead := 0
	for _, room := range rooms {
		if room.GetCrowded() {
			lead++
		} else if room != nil {
			lead--
		}
	}
	return lead > 0
}

// warnIfSlow marks the reply to a client, and takes back any invitation to come here.
func (s *Set) warnIfSlow(c *call.Call) {
	if c.Reply != nil && s.sendsAway() {
		c.Reply.SlowNode, c.Reply.MoveAfterMs = c.Origin == call.Client, 0
	}
}

// SendAwayWhileSlow sends the notices, until the node stops.
func (s *Set) SendAwayWhileSlow() {
	var spells spells
	for next := time.Duration(0); s.Sleep(s.Election / 2); {
		if now := s.Runtime.Elapsed(); spells.relapses(now, s.Health.Own().Slow, s.sendsAway(), refillAfter*s.Election) {
			s.refillAt.Store(int64(now + refillAfter*s.Election))
		}
		if s.sendsAway() && s.Runtime.Elapsed() >= next {
			s.sendAway(func(int) bool { return s.sendsAway() })
			next = s.Runtime.Elapsed() + remindEvery*s.Election
		}
	}
}

// spells remembers when a node has sent its clients away.
type spells struct {
	forgetAt  time.Duration
	recovered bool // The node has been healthy since.
}

// relapses reports whether the node has begun to send them away again, within a time of when it last did.
func (p *spells) relapses(now time.Duration, slow, sendsAway bool, within time.Duration) bool {
	if !sendsAway {
		p.recovered = p.recovered || !slow
		return false
	}
	again := p.recovered && now < p.forgetAt
	*p = spells{forgetAt: now + within}
	return again
}

// sendAway tells one client after another to find another node, for as long as goOn allows, and returns how many it told.
// The notices go out as fast as the other nodes could take the handshakes, if they are like this one.
// It counts on only a few of them, since many nodes may be slow at once, and the network has a limit too.
func (s *Set) sendAway(goOn func(told int) bool) (told int) {
	const burstEvery, mostTakers = 20 * time.Millisecond, 4
	began, perSecond := s.Runtime.Elapsed(), min(max(len(s.Map().Nodes)-1, 2), mostTakers)*s.listener.SpareHandshakes()
	for _, owner := range s.Conns.Owners() {
		if !goOn(told) {
			break
		}
		if c := owner.(*Session); c.Who.Role != pki.Node && c.served.Load() != nil {
			c.push(&pb.Reply{SlowNode: true}, nil)
			told++
		}
		if ahead := began + time.Duration(told)*time.Second/time.Duration(perSecond) - s.Runtime.Elapsed(); ahead > burstEvery {
			s.Sleep(ahead)
		}
	}
	return told
}
