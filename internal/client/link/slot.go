package link

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

const (
	maxSlotWait, slotLasts = 170 * time.Second, 20 * time.Second
	// A client that finds the network full at its time comes later, by up to so many times the delay.
	putOffByDelays = 10
	// It comes anyway between half of this time and all of it after it has asked.
	putOffWithin = 130 * time.Second
	// Its question for that time waits too, by about so many, since others have yet to get their heads.
	askAfterDelays = 5
	// At its time it goes by a delay that is at most this old, since the handshakes of those before it may have filled the network.
	freshFor = 100 * time.Millisecond
)

// slot is a client's time to connect, which a node has given it. The zero value is none. It does no I/O.
type slot struct {
	at time.Duration
	// latest bounds how far the client puts that off. It is 0 if the node has seen no crowd.
	latest time.Duration
}

func newSlot(now, after time.Duration) slot {
	if after == 0 {
		return slot{at: now}
	}
	return slot{at: now + min(after, maxSlotWait), latest: now + host.Jitter(putOffWithin)}
}

func (s *slot) holds(now time.Duration) bool { return s.at != 0 && now <= s.at+slotLasts }

func (s *slot) mayBePutOff(now time.Duration) bool { return now >= s.at && now < s.latest }

// wait returns what is left of it. A node can't know how many handshakes the network has room for, so a crowd heeds its congestion too.
func (s *slot) wait(now, congestion time.Duration) time.Duration {
	if s.mayBePutOff(now) && congestion > 0 {
		s.at = min(now+host.Jitter(putOffByDelays*congestion), s.latest)
	}
	return max(s.at-now, 0)
}

// SlotToConnect asks a node how long this client should wait before it connects, so that a fleet's handshakes are spread out.
// That is 0 if it has a connection, or if its calls need one anyway. The node's answer holds until that time has come.
func (p *Pool) SlotToConnect(ctx context.Context, limit time.Duration) (time.Duration, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	g := p.grams
	if !p.usesDatagrams() || !p.lacksMain() {
		return 0, nil
	}
	if now := p.rt.Elapsed(); !g.slot.holds(now) {
		var after uint32
		var err error
		pause := host.Jitter(2 * askAfterDelays * g.path.congestion(now))
		p.unlocked(func() {
			if pause > 0 {
				host.Sleep(ctx, p.rt, pause) // If ctx ends, the ping says so.
			}
			reply, failure := p.pingWithin(ctx, limit, func(w *Call) { w.asksForSlot = true })
			after, err = reply.GetMoveAfterMs(), failure
		})
		if err != nil {
			return 0, err
		}
		g.slot = newSlot(p.rt.Elapsed(), time.Duration(after)*time.Millisecond)
	}
	if now := p.rt.Elapsed(); g.slot.mayBePutOff(now) && now-g.path.delayAt > freshFor {
		var err error
		p.unlocked(func() { _, err = p.pingWithin(ctx, limit, func(*Call) {}) }) // This times the network.
		if err != nil {
			return 0, err
		}
	}
	now := p.rt.Elapsed()
	wait := g.slot.wait(now, g.path.congestion(now))
	if c := p.main; wait == 0 && c != nil && c.awaitsSlot && len(c.pending) == 0 {
		p.drop(c, c.doubt) // Its node would answer a ping, although it may still not reach the shard.
	}
	return wait, nil
}

// Backlog is how much longer a call by datagram may well take, by what its node and the network have lately shown.
// One that is made anew goes to the end of the same queues.
func (p *Pool) Backlog() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usesDatagrams() {
		return 0
	}
	path, now := &p.grams.path, p.rt.Elapsed()
	return max(path.busyUntil-now, 0) + 4*path.congestion(now)
}
