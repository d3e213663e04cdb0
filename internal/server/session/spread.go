package session

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Idle clients stay where they are, so a node that returns would have none, and the next failure would send far more than
// a node's share looking. Each node tells those in its groups how many clients it has, and how fast it would take more.
// One that has many more asks some of its own to go there, at that rate. See journal/spreading-connections.md.

const (
	// A node asks clients to move while it has more than the other by one in this many.
	// The differences add up between nodes that share no group, which may be six such pairs apart.
	unevenBy = 20
	// A client may decline, or be too old to understand. It is asked again after this long.
	askAgainAfter = time.Hour
	// A node that has asked every client looks for new ones after so many election time-outs.
	lookAgainAfter = 10
	// A node that has sent its clients away twice in so many asks for none for as long, since it may look well only for want of work.
	refillAfter = 2000
)

// Room is what the node says to each of so many peers.
func (s *Set) Room(peers int) *pb.ClientRoom {
	room, slots := &pb.ClientRoom{Connections: uint32(s.Served())}, s.listener.ClientSlots()
	room.Crowded = s.Served() >= slots-slots/reservedSlots || s.hasLongQueue()
	recovered := int64(s.Runtime.Elapsed()) >= s.refillAt.Load()
	if s.hasTimeToSpare() && recovered && !room.Crowded && !s.draining.Load() && !s.Map().Node(s.ID).GetLeaving() {
		room.PerSecond = uint32(max(s.listener.SpareHandshakes()/max(peers, 1), 1))
	}
	return room
}

func (s *Set) hasTimeToSpare() bool {
	crowded := s.listener.Handshakes().Waiting > int64(s.listener.SpareHandshakes()/10)
	return !crowded && !s.rounds.Busy() && !s.rounds.Overloaded() && !s.Health.Own().Slow
}

// Spread asks clients to move to emptier nodes, until the node stops.
func (s *Set) Spread() {
	var known *pb.ClusterMap
	var mates []uint32
	var candidates candidates
	step, owed := s.Election/10, map[uint32]float64{}
	for pause := s.Election; s.Sleep(pause); {
		if m := s.Map(); m != known {
			known, mates = m, m.GroupMates(s.ID)
		}
		pause = s.Election
		rooms := make([]*pb.ClientRoom, len(mates))
		for i, mate := range mates {
			rooms[i] = s.Health.RoomOf(mate, s.Runtime.Elapsed())
		}
		s.noteCrowds(rooms)
		for i, mate := range mates {
			room := rooms[i]
			theirs := int(room.GetConnections())
			// The constant part is more than can arrive there before its next report.
			if room.GetPerSecond() == 0 || s.Served() <= theirs+theirs/unevenBy+s.listener.SpareHandshakes()/2 || !s.hasTimeToSpare() {
				continue
			}
			pause = step
			for owed[mate] += float64(room.PerSecond) * step.Seconds(); owed[mate] >= 1; owed[mate]-- {
				if c := candidates.next(s); c != nil {
					c.push(&pb.Reply{MoveTo: known.Node(mate).GetAddress()}, nil)
				} else {
					pause = lookAgainAfter * s.Election
				}
			}
		}
	}
}

// candidates are the connections that Spread has yet to consider.
type candidates struct {
	left   []any
	lookAt time.Duration
}

// next returns a client that may be asked to move, or nil.
func (all *candidates) next(s *Set) *Session {
	now := s.Runtime.Elapsed()
	if len(all.left) == 0 && now >= all.lookAt {
		all.left, all.lookAt = s.Conns.Owners(), now+lookAgainAfter*s.Election
	}
	for len(all.left) > 0 {
		c := all.left[0].(*Session)
		if all.left[0], all.left = nil, all.left[1:]; c.Who.Role == pki.Client && c.served.Load() != nil && now >= c.askAgainAt {
			c.askAgainAt = now + askAgainAfter
			return c
		}
	}
	return nil
}
