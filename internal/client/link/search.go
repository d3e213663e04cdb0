package link

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// search finds a main connection. It dials one address after another, without waiting long for any:
// earlier dials run on, and the first to succeed wins.
type search struct {
	stable            []string // the profile's addresses, in this client's own order
	learned           []string // others that nodes have named; they may be out of this client's reach
	edition           uint64   // of the list that they are from
	asked, recalling  bool     // the memory has been asked, and has yet to answer
	next, nextLearned int      // count through the addresses
	avoid             string   // the node that last failed this client
	begun             bool     // a dial has been started
	home              string   // the remembered address that was dialed first, until some node greets this client

	wake     host.Signal // of the task that starts dials; nil if none runs
	attempts []*attempt  // the dials under way

	// Since a node last greeted this client:
	dials, reachedIn  int // rounds of them, and the last in which one reached a machine
	failures, strayed int // of dials to stable addresses, and to learned ones
	nextDial          time.Duration
	refusalTook       time.Duration // the last dial that failed before its time-out, as after a slow name lookup
	failure           error         // the latest
	refused           error         // the latest that would only be repeated

	// Since a node last served it:
	moves    int
	nextMove time.Duration
	stuck    stuck
}

const (
	// A node that refuses a call after this long has looked for the shard's leader, and not reached it.
	longSearch = time.Second
	// stuckFor outlasts the longest pause between moves.
	stuckFor = 20 * time.Second
)

// stuck is an object whose shard a node can't reach, although it serves others. A cut between two nodes does that.
type stuck struct {
	at    uint64 // This is the hash of the object.
	until time.Duration
}

// clearedBy reports whether a call that was served shows the client's trouble to be over.
func (s stuck) clearedBy(w *Call, now time.Duration) bool { return now >= s.until || w.at == s.at }

func shuffled(addresses []string) []string {
	out := make([]string, len(addresses))
	for i, address := range addresses {
		j := host.Random() % uint64(i+1)
		out[i] = out[j]
		out[j] = strings.Clone(address)
	}
	return out
}

func (p *Pool) lacksMain() bool { return !p.closed && (p.main == nil || p.main.doubt != nil) }

// startSearch replaces a main connection that is missing or in doubt, unless that is under way.
func (p *Pool) startSearch() {
	if p.search.wake != nil || !p.lacksMain() {
		return
	}
	if c := p.routes.spare(); c != nil {
		c.leader.detach()
		p.install(c)
		return
	}
	wake := p.rt.NewSignal()
	p.search.wake = wake
	p.rt.Go(func() { p.runSearch(wake) })
}

// runSearch starts dials for as long as calls wait. It starts one anyway, for a call that is about to try again.
func (p *Pool) runSearch(wake host.Signal) {
	s := &p.search
	p.mu.Lock()
	defer p.mu.Unlock()
	for first, excused := true, false; p.lacksMain(); {
		if wait := p.dialDue() - p.rt.Elapsed(); wait > 0 {
			if len(p.waiting) == 0 && (p.main == nil || len(p.main.pending) == 0) {
				break
			}
			due := p.dialDue()
			p.unlocked(func() { await(context.Background(), wake, wait) })
			// A process that is far behind may not have noticed that its last dial has connected. Once a round, it waits longer.
			if late := p.rt.Elapsed() - due; late > minQuiet && len(s.attempts) > 0 && !excused {
				s.nextDial, excused = max(s.nextDial, due+late+min(3*late, 4*maxLag)), true
			}
			continue
		}
		p.startRound(first)
		first, excused = false, false
	}
	s.wake = nil
}

// startRound dials the next stable address, and perhaps a learned one.
func (p *Pool) startRound(first bool) {
	s := &p.search
	if p.main != nil {
		s.avoid = p.main.address
	}
	if s.next++; first && s.stable[s.next%len(s.stable)] == s.avoid {
		s.next++
	}
	if s.dials++; patient(s.dials) && s.inOutage() { // or it might fall to the same dead address each time
		s.next, s.nextLearned = int(host.Random()>>48), int(host.Random()>>48)
	}
	now := p.rt.Elapsed()
	s.abandon(func(a *attempt) bool { return !a.reached && now > a.reachBy })
	if patient(s.dials) {
		s.thinPatientDials()
	}
	s.nextDial = now + p.timing.stagger(s.dials)<<min(s.handshakes(), maxSlowdown)
	if p.dialHome() {
		return
	}
	address := s.stable[s.next%len(s.stable)]
	if !first || !p.hasBetterThan(address) {
		p.startDial(address, 0)
	}
	// Otherwise a learned address never takes the turn of a stable one.
	if s.dials > 1 || address == s.avoid || s.moves > 0 {
		if p.recall(); len(s.learned) > 0 {
			s.nextLearned++
			var delay time.Duration
			if s.inOutage() { // two at once would both get through when it ends
				delay = (s.nextDial - now) / 2
			}
			p.startDial(s.learned[s.nextLearned%len(s.learned)], delay)
		}
	}
}

func (p *Pool) install(c *conn) {
	if old := p.main; old != nil {
		p.drop(old, cmp.Or(old.doubt, errSilent))
	}
	p.main = c
	p.inTouch()
	p.search.stop()
	p.release(nil)
}

// dialFailed brings the next dial forward, if it was waiting for this one. Once every address has failed,
// and a stable one for good, it ends the calls that wait, and returns the reason.
func (p *Pool) dialFailed(address string, awaited bool, err error) (refused error) {
	s := &p.search
	s.notify()
	if !slices.Contains(s.stable, address) {
		if address == s.home && s.dials == 1 {
			s.nextDial = 0
		} else {
			s.strayed++
		}
		return nil
	}
	s.failures++
	p.recall()
	s.failure = fmt.Errorf("cannot reach the cluster at %s: %w", address, err)
	if awaited {
		s.nextDial = min(s.nextDial, p.rt.Elapsed()+Backoff(s.failures-len(s.stable)+1))
	}
	if refused = refusal(address, err); refused != nil {
		s.refused = refused
	}
	if s.refused == nil || s.failures < len(s.stable) || !s.triedLearned() {
		return nil
	}
	refused, s.refused = s.refused, nil
	p.release(refused)
	return refused
}

// triedLearned reports whether the learned addresses have had their chance. Some may never answer.
func (s *search) triedLearned() bool {
	const patience = 8
	return !s.recalling && s.strayed >= len(s.learned) || s.dials > len(s.learned)+patience
}

func (s *search) succeeded() {
	s.dials, s.reachedIn, s.failures, s.strayed, s.nextDial, s.failure, s.refused = 0, 0, 0, 0, 0, nil, nil
	s.refusalTook = 0
}

// stop ends the dials under way.
func (s *search) stop() {
	s.abandon(func(*attempt) bool { return true })
	s.notify()
}

func (s *search) notify() {
	if s.wake != nil {
		s.wake.Notify()
	}
}
