package session

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A connection whose other end has vanished looks like an idle one, and TCP's keep-alives take minutes to tell. After an outage
// those would take the room that their own clients need to return. So a node ends them on either of two facts:
//
//   - A client names the connections that it has given up, and the node that hears this tells the nodes that have them.
//   - A node that is short of room sends its quiet connections a notice, and ends those that it does not reach.
//
// Neither says that an agent is off, so package contact judges a dismissed connection as it would an open one.
// See journal/dead-connections.md.

const (
	// maxReplaced bounds the connections that one ping may name, and maxUntold those that wait to be passed on to one node.
	maxReplaced, maxUntold = 8, 1 << 13
	// tellEvery is the least time between two calls that pass them on to one node.
	tellEvery = 250 * time.Millisecond

	// A node is nearly full once it has less than one in this many of its slots left.
	spareSlots = 8
	// It then looks this often whether anyone has come.
	roomCheckEvery = time.Second
	// If so, it tests the connections that have been quiet for longQuiet. It takes shortQuiet if it has had to turn a client away, or soon would.
	// A node may stay nearly full for good, and its clients' links may be metered.
	longQuiet, shortQuiet = 5 * time.Minute, 10 * time.Second
	// testTime lets TCP send a notice six times on a near link, and three times over a satellite.
	testTime = 8 * time.Second
	// A node says that it turns clients away for this long after it last has. A library that waits tries again within that.
	turnedAwayFor = 10 * time.Second
)

// dismiss ends a connection that the client has not closed.
func (c *Session) dismiss() {
	c.dismissed.Store(true)
	c.conn.Close()
}

// Dismissed reports whether the node has ended the connection to make room. If that was because the client had replaced it,
// it also returns when the node heard so.
func (c *Session) Dismissed() (dismissed bool, replacedAt time.Duration) {
	return c.dismissed.Load(), time.Duration(c.replacedAt.Load())
}

// untold has the replaced connections of other nodes, until those are told. The zero value is ready.
type untold struct {
	mu sync.Mutex
	// Invariant: a node has an entry exactly while a goroutine tells it.
	byNode map[uint32][]*pb.Replaced
}

// Replace takes an admitted ping, and ends the connections that it names. Only those of the client's own name can match.
func (c *Session) Replace(ping *call.Call) {
	s, named := c.all, ping.Request.GetPing().GetReplaces()
	if ping.Origin != call.Client {
		return
	}
	for _, id := range named[:min(len(named), maxReplaced)] {
		replaced := &pb.Replaced{Role: string(c.Who.Role), Name: c.Who.Name, Number: id.Number}
		if id.Node == s.ID {
			s.EndReplaced(replaced)
		} else if s.Map().Node(id.Node) != nil {
			s.passOn(id.Node, replaced)
		}
	}
}

// EndReplaced ends those of the connections that are still open.
func (s *Set) EndReplaced(replaced ...*pb.Replaced) {
	for _, r := range replaced {
		if c := s.quotas.numbered(quotaKey{role: pki.Role(r.Role), name: r.Name}, r.Number); c != nil {
			c.replacedAt.Store(int64(s.Runtime.Elapsed()))
			c.dismiss()
		}
	}
}

func (s *Set) passOn(node uint32, replaced *pb.Replaced) {
	u := &s.untold
	u.mu.Lock()
	defer u.mu.Unlock()
	waiting, telling := u.byNode[node]
	if len(waiting) == maxUntold {
		return
	}
	if u.byNode == nil {
		u.byNode = map[uint32][]*pb.Replaced{}
	}
	u.byNode[node] = append(waiting, replaced)
	if !telling {
		s.Runtime.Go(func() { s.tell(node) })
	}
}

// tell passes on what waits for a node, until nothing does. It tries each only once, since that node still has its own tests.
func (s *Set) tell(node uint32) {
	for batch := s.untold.take(node); batch != nil; batch = s.untold.take(node) {
		s.TellNode(node, &pb.SightingsCall{Replaced: batch})
		s.Sleep(tellEvery)
	}
}

// take returns the next batch for a node. If there is none, the caller stops telling it.
func (u *untold) take(node uint32) []*pb.Replaced {
	const maxBatch = 2048 // A frame has room for these with the longest names.
	u.mu.Lock()
	defer u.mu.Unlock()
	waiting := u.byNode[node]
	if len(waiting) == 0 {
		delete(u.byNode, node)
		return nil
	}
	n := min(len(waiting), maxBatch)
	u.byNode[node] = waiting[n:]
	return waiting[:n]
}

// shortage is what a node knows of its room for clients.
type shortage struct {
	arrivals atomic.Int64 // So many clients have connected.
	// turnedAway is the listener's count at the last check, and turnsAwayUntil is turnedAwayFor after the last check that found it higher.
	turnedAway, turnsAwayUntil atomic.Int64
}

// round is the connections that were sent a notice together.
type round struct {
	sessions []*Session
	// The first notice was sent at began, and the last by ended.
	began, ended time.Duration
}

// TestQuietConnections finds the dead ones whenever clients come to a node that is short of room, until the node stops.
func (s *Set) TestQuietConnections() {
	var rounds []round
	var arrivals int64
	for s.Sleep(roomCheckEvery) {
		for len(rounds) > 0 && s.Runtime.Elapsed() >= rounds[0].ended+testTime {
			s.endUnreached(rounds[0])
			rounds = slices.Delete(rounds, 0, 1)
		}
		room, arrived := s.listener.Room(), s.shortage.arrivals.Load()
		switch foreseen := s.appointments.takeTest(s.Runtime.Elapsed()); {
		case room.TurnedAway > s.shortage.turnedAway.Load():
			s.shortage.turnsAwayUntil.Store(int64(s.Runtime.Elapsed() + turnedAwayFor))
			s.shortage.turnedAway.Store(room.TurnedAway)
			rounds = append(rounds, s.test(shortQuiet))
		case foreseen:
			rounds = append(rounds, s.test(shortQuiet))
		case arrived > arrivals && room.Left < s.listener.ClientSlots()/spareSlots:
			rounds = append(rounds, s.test(longQuiet))
		}
		arrivals = arrived
	}
}

// test sends a notice to each client that has been neither heard nor tested for some time.
func (s *Set) test(quiet time.Duration) round {
	r := round{began: s.Runtime.Elapsed()}
	s.announce(func(c *Session) (sent bool) {
		if c.Who.Role == pki.Node || c.served.Load() == nil || r.began-max(c.Heard(), c.testedAt) < quiet {
			return false
		}
		c.testedAt = s.Runtime.Elapsed()
		c.push(&pb.Reply{WantsPing: true}, nil)
		r.sessions = append(r.sessions, c)
		return true
	})
	r.ended = s.Runtime.Elapsed()
	return r
}

// endUnreached ends the connections that have failed their test.
func (s *Set) endUnreached(r round) {
	// A node that has been paused, or that is behind with its reading, may have an answer that it has not seen.
	hasRead := !s.MayBeStale(s.Runtime.Elapsed()) && !s.MayBeStale(r.began) && !s.rounds.Overloaded()
	for _, c := range r.sessions {
		if c.Heard() >= r.began {
			continue
		}
		switch transport.DeliveryOn(c.stream, testTime/2) {
		case transport.Stalled:
			c.dismiss()
		case transport.Delivered: // That may have been only to a proxy, so it is not enough from a client that would answer.
			if c.pingsWhenAsked && hasRead && !c.served.Load().Paused() {
				c.dismiss()
			}
		case transport.Moving: // The notice may be behind a large reply, or its answer behind a large request.
		}
	}
}

// DescribeRoom adds to the node's figures whether it turns clients away.
func (s *Set) DescribeRoom(f *pb.NodeFigures) {
	seen, count := s.shortage.turnedAway.Load(), s.listener.Room().TurnedAway
	f.TurnedAway = uint64(count)
	f.TurnsClientsAway = count > seen || int64(s.Runtime.Elapsed()) < s.shortage.turnsAwayUntil.Load()
}
