package link

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"
)

// After more than this many rounds that reached nothing, the fault is probably in the client's own link.
const outage = 3

// attempt is one dial of a search. Until it has reached a machine it costs the cluster nothing, so such dials are
// started often, and a healed partition is soon found. After that it is a handshake in some node's queue:
// giving it up would waste that work, and more dials would only lengthen the queue.
type attempt struct {
	address string
	startAt time.Duration
	timeout time.Duration

	round        int           // This is the search's count of dials when it started.
	reachBy      time.Duration // The next round gives it up after that, unless it has reached a machine.
	reached      bool
	price        float64 // It has cost so many tries.
	alone        bool    // Its round has no other dial.
	besideProbes bool    // It began on a dark path.
	// queuedUntil is when the node's next sign of life is overdue. It is 0 before the first.
	queuedUntil time.Duration

	cancel context.CancelFunc // This belongs to the pool.
}

func (s *search) dial(address string, at time.Duration) *attempt {
	if address == s.leaving { // If it is the nearest, it would otherwise win every search.
		at += s.timing.stagger(!s.hasWaited)
	}
	a := &attempt{
		address: address, startAt: at, timeout: s.timing.dial(s.dials), besideProbes: s.besideProbes, price: 1,
		round: s.dials, reachBy: at + max(s.timing.reach(s.dials, s.inOutage()), 2*s.refusalTook),
	}
	if s.besideProbes { // The second is the first long one.
		a.reachBy = at + max(s.timing.reach(0, s.tries.dials > 0), 2*s.refusalTook)
		if isLongDial(s.tries.dials) {
			a.reachBy = at + a.timeout
		}
	}
	s.tries.dialed(min(at, s.roundAt))
	s.attempts, s.actions.start = append(s.attempts, a), append(s.actions.start, a)
	return a
}

// redialLost says that a dial is about to reach a machine, and returns how long its handshake should wait. If the dial is a round's only one,
// the node that was lost gets a head start. That is probably not to blame for an outage, can resume the client's session, and may be its leader.
func (s *search) redialLost(now time.Duration, a *attempt) time.Duration {
	if !a.alone || s.avoid == "" || s.avoid == a.address || s.leaving != "" || !slices.Contains(s.attempts, a) || s.handshakes() > 0 {
		return 0
	}
	s.roundAt = now
	s.dial(s.avoid, now)
	return min(now-a.startAt, time.Second) + s.timing.headStart()
}

// reached says that a dial has reached a machine, and reports whether its handshake is wanted. One round's dials go on,
// however many rounds a healed network lets through at once. After an outage only one does.
func (s *search) reached(now time.Duration, a *attempt) (wanted bool) {
	if !slices.Contains(s.attempts, a) {
		return false
	}
	s.nextDial = now + s.timing.handshake(!s.hasWaited)
	a.reached = true
	alone := s.isSparing(now)
	s.abandon(func(other *attempt) bool { return !other.reached && (alone || other.round != a.round) })
	s.reachedIn = s.dials
	return true
}

// shakesHands pays for a dial's handshake, once.
func (s *search) shakesHands(now time.Duration, a *attempt) {
	s.tries.shookHands(handshakePrice-a.price, now)
	a.price = handshakePrice
}

// holdBack says that a dial which has reached a machine will start its handshake only at some time. No other starts meanwhile.
func (s *search) holdBack(until time.Duration) {
	s.nextDial = until + s.timing.handshake(!s.hasWaited)
}

// queued says that a dial's node has sent a sign of life, and how soon it will send the next.
func (s *search) queued(now time.Duration, a *attempt, patience time.Duration) {
	a.queuedUntil = max(a.queuedUntil, now+patience+4*s.timing.roundTrip)
}

// timeInQueue is how long a dial that has just connected has waited behind others, up to maxBusy.
func (a *attempt) timeInQueue(now time.Duration) time.Duration {
	if a.queuedUntil == 0 {
		return 0
	}
	return min(now-a.startAt, maxBusy)
}

// ended says that a dial has connected, or else why not, and reports whether it was still wanted. Refused is that of failed.
func (s *search) ended(now time.Duration, a *attempt, err error) (wanted bool, refused error) {
	wanted = slices.Contains(s.attempts, a)
	s.abandon(func(other *attempt) bool { return other == a })
	if err == nil {
		s.shakesHands(now, a)
	}
	if !wanted || err == nil {
		return wanted, nil
	}
	took := now - a.startAt
	if !a.reached && took < a.timeout {
		s.refusalTook = took
	}
	if errors.Is(err, syscall.ENETUNREACH) {
		s.tries.dialUnrouted(now)
	} else if took < a.timeout {
		s.tries.dialRefused(a.address, a.price, now)
	}
	return true, s.failed(now, a.address, (a.reached || a.round == s.dials) && s.handshakes() == 0, err)
}

// giveUp ends the dials beside probes that have not reached a machine in their time, and returns when the next one's is up.
// TCP would repeat their packets unasked.
func (s *search) giveUp(now time.Duration) (next time.Duration) {
	next = now + never
	s.abandon(func(a *attempt) bool {
		if !a.besideProbes || a.reached || a.queuedUntil != 0 {
			return false
		}
		if now < a.reachBy {
			next = min(next, a.reachBy)
		}
		return now >= a.reachBy
	})
	return next
}

// thinLongDials makes room for another round of long dials, so that longer time-outs leave no more dials open.
// The oldest round stays, for a link that needs all of its time, and so does the newest.
func (s *search) thinLongDials() {
	waits := func(a *attempt) bool { return isLongDial(a.round) && !a.reached }
	if oldest := slices.IndexFunc(s.attempts, waits); oldest >= 0 {
		first := s.attempts[oldest].round
		s.abandon(func(a *attempt) bool { return waits(a) && a.round != first && a.round < s.dials-longDialEvery })
	}
}

func (s *search) inOutage() bool { return s.dials-s.reachedIn > outage }

func (s *search) handshakes() (n int) {
	for _, a := range s.attempts {
		if a.reached {
			n++
		}
	}
	return n
}

func (s *search) abandon(which func(*attempt) bool) {
	s.attempts = slices.DeleteFunc(s.attempts, func(a *attempt) bool {
		if !which(a) {
			return false
		}
		s.actions.cancel = append(s.actions.cancel, a)
		return true
	})
}
