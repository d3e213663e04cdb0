package link

import (
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/knowledge"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// search is the policy by which a client finds a main connection. It dials one address after another, without waiting
// long for any: earlier dials run on, and the first to succeed wins.
//
// It does no I/O, takes no lock and reads no clock. Its events are the methods of this file and of attempt.go.
// They leave actions, which the pool takes and carries out (dial.go).
type search struct {
	timing *timing
	tries  *tries
	nodes  *knowledge.Nodes

	asked, recalling  bool   // The memory has been asked for a list of nodes, and has yet to answer.
	next, nextLearned int    // These count through the addresses.
	avoid             string // This node is the last to have failed this client.
	leaving           string // The client is still connected to this node, which answers but is of no use.
	home              string // This remembered address is dialed first. It is kept until some node greets this client.
	triedHome         bool
	hasWaited         bool // Some dial has taken until the next round. One that is refused at once does not count.

	besideProbes bool // The path is dark, and calls are probing it.
	yielded      bool // The last turn has gone to a probe of an unproven path.
	rota         rota // This takes over from next and nextLearned in an outage.
	roundAt      time.Duration

	attempts []*attempt // These dials are under way.
	actions  actions

	// These count since a node last greeted this client.
	dials, reachedIn  int // These are the rounds of dials, and the last in which one reached a machine.
	failures, strayed int // These are the failed dials to stable addresses, and to learned ones.
	nextDial          time.Duration
	refusalTook       time.Duration // The last dial that failed before its time-out took this long, as after a slow name lookup.
	failure           error         // This is the latest.
	refused           error         // This is the latest that would only be repeated.
	refusers          []string      // These stable addresses have failed in that way.

	// These count since a node last served it.
	moves    int
	nextMove time.Duration
	stuck    stuck
}

// actions are what a search wants done, in this order.
type actions struct {
	cancel, start []*attempt
	recall        bool // The memory is to be asked for more addresses.
}

func (s *search) takeActions() (a actions) {
	a, s.actions = s.actions, actions{}
	return a
}

const (
	// A node that refuses a call after this long has looked for the shard's leader, and not reached it.
	longSearch = time.Second
	// stuckFor outlasts the longest pause between moves.
	stuckFor = 20 * time.Second
	// If datagrams did not pass before an outage, they are probed once in so many rounds.
	roundsPerProbe = 8
)

// stuck is an object whose shard a node can't reach, although it serves others. A cut between two nodes does that.
type stuck struct {
	at    uint64 // This is the hash of the object.
	until time.Duration
}

// clearedBy reports whether a call that was served shows the client's trouble to be over.
func (s stuck) clearedBy(w *Call, now time.Duration) bool { return now >= s.until || w.at == s.at }

// due is when the next round may start. A node with a queue of handshakes puts that off, since the others have queues too.
func (s *search) due() time.Duration {
	due := max(s.nextDial, s.tries.dialAt(s.besideProbes))
	for _, a := range s.attempts {
		due = max(due, a.queuedUntil)
	}
	return due
}

// yieldsToProbe reports whether a probe of an unproven path goes before the round that is due, which pays for both.
// The first such probe follows a round that has brought no connection.
func (s *search) yieldsToProbe() bool {
	s.yielded = s.dials%roundsPerProbe == 1 && !s.yielded
	return s.yielded
}

// isSparing reports whether a round has only one dial, since the bucket has little left.
func (s *search) isSparing(now time.Duration) bool {
	return s.inOutage() || s.dials > 1 && (s.besideProbes || now < s.tries.allowsAt(s.tries.dialsDebt()-1))
}

// startRound dials the next stable address, and perhaps a learned one. The first round of a search passes over the address
// to avoid if there is another stable one, and over the address to skip in any case.
func (s *search) startRound(now time.Duration, first bool, skip string) {
	s.roundAt = now
	s.next++
	if first && s.nodes.Stable[s.next%len(s.nodes.Stable)] == s.avoid {
		s.next++
	}
	s.dials++
	if isLongDial(s.dials) && s.inOutage() { // Otherwise it might fall to the same dead address each time.
		s.next, s.nextLearned = int(host.Random()>>48), int(host.Random()>>48)
	}
	s.hasWaited = s.hasWaited || len(s.attempts) > 0
	s.abandon(func(a *attempt) bool { return !a.reached && now > a.reachBy })
	if isLongDial(s.dials) {
		s.thinLongDials()
	}
	s.nextDial = now + s.timing.stagger(!s.hasWaited)
	if s.dialHome(now) {
		return
	}
	address := s.nodes.Stable[s.next%len(s.nodes.Stable)]
	if s.isSparing(now) {
		s.recall()
		if !isLongDial(s.dials) {
			address = s.rota.next(s.nodes, skip)
		} else if len(s.nodes.Learned) > 0 && host.Random()%3 == 0 {
			address = s.nodes.Learned[s.nextLearned%len(s.nodes.Learned)]
		}
		s.dial(address, now).alone = true
		return
	}
	if !first || address != skip {
		s.dial(address, now)
	}
	// Otherwise a learned address never takes the turn of a stable one.
	if s.dials > 1 || address == s.avoid || s.moves > 0 {
		s.recall()
		if len(s.nodes.Learned) > 0 {
			s.nextLearned++
			s.dial(s.nodes.Learned[s.nextLearned%len(s.nodes.Learned)], now)
		}
	}
}

// dialHome makes the remembered home the first dial of a client's life, and reports whether there is one.
func (s *search) dialHome(now time.Duration) bool {
	tried := s.triedHome
	s.triedHome = true
	if tried || s.home == "" {
		return false
	}
	if i := slices.Index(s.nodes.Stable, s.home); i >= 0 {
		s.next = i
	}
	s.dial(s.home, now)
	return true
}

// recall has the memory asked, once the profile's addresses have let the client down.
func (s *search) recall() {
	if !s.asked {
		s.asked, s.recalling, s.actions.recall = true, true, true
	}
}

// wokeLate takes the lateness of a round's timer, and reports whether that has put the round off.
// A process that is far behind may not have noticed that its last dial has connected.
func (s *search) wokeLate(now, late time.Duration) bool {
	if late <= minQuiet || len(s.attempts) == 0 {
		return false
	}
	s.nextDial = max(s.nextDial, now+min(3*late, 4*maxLag))
	return true
}

// failed takes the failure of a dial, or of its greeting. It brings the next round forward, if that was waiting for this dial.
// Once every address has failed, and a stable one for good, it returns the reason, which ends the calls that wait.
func (s *search) failed(now time.Duration, address string, awaited bool, err error) (refused error) {
	if !s.nodes.IsStable(address) {
		if address == s.home && s.dials == 1 {
			s.nextDial = 0
		} else {
			s.strayed++
		}
		return nil
	}
	s.failures++
	s.recall()
	s.failure = fmt.Errorf("cannot reach the cluster at %s: %w", address, err)
	if awaited {
		s.nextDial = min(s.nextDial, now+Backoff(s.failures-len(s.nodes.Stable)+1))
	}
	refused = refusal(address, err)
	if refused != nil {
		s.refused = refused
		if !slices.Contains(s.refusers, address) {
			s.refusers = append(s.refusers, address)
		}
	}
	if s.refused == nil || s.failures < len(s.nodes.Stable) || !s.triedLearned() {
		return nil
	}
	refused, s.refused = s.refused, nil
	return refused
}

// triedLearned reports whether the learned addresses have had their chance. Some may never answer.
func (s *search) triedLearned() bool {
	const extraRounds = 8
	return !s.recalling && s.strayed >= len(s.nodes.Learned) || s.dials > len(s.nodes.Learned)+extraRounds
}

// succeeded says that a node has greeted the client.
func (s *search) succeeded() {
	s.dials, s.reachedIn, s.failures, s.strayed, s.nextDial, s.failure, s.refused = 0, 0, 0, 0, 0, nil, nil
	s.refusalTook, s.refusers = 0, nil
}

// movesOn reports whether the client may leave a node that can't serve, and if so counts that. The fault may as well be the shard's,
// which no other node can mend, so moves that don't help become rarer.
func (s *search) movesOn(now time.Duration) bool {
	if s.moves > 0 && now < s.nextMove {
		return false
	}
	s.nextMove = now + host.Jitter(time.Second<<min(s.moves, 3))
	s.moves++
	return true
}

// stop ends the dials under way.
func (s *search) stop() { s.abandon(func(*attempt) bool { return true }) }
