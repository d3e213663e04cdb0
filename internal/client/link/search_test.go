package link

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/knowledge"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// script gives a search its events, at times of its own choosing.
type script struct {
	search
	now time.Duration
}

// newScript returns a search on a LAN that dials the addresses in this order.
func newScript(addresses ...string) *script {
	return &script{search: search{timing: &timing{roundTrip: time.Millisecond}, tries: new(tries), nodes: &knowledge.Nodes{Stable: addresses}, next: -1, asked: true}}
}

// round waits for the next round, and returns the dials that it starts.
func (s *script) round() []*attempt {
	s.now = max(s.now, s.due())
	s.startRound(s.now, s.dials == 0, "")
	return s.takeActions().start
}

// shakeHands has the next round's dial begin its handshake.
func (s *script) shakeHands() {
	a := s.round()[0]
	s.reached(s.now, a)
	s.shakesHands(s.now, a)
}

func addressesOf(attempts []*attempt) string {
	var addresses []string
	for _, a := range attempts {
		addresses = append(addresses, a.address)
	}
	return strings.Join(addresses, " ")
}

func TestSearchTriesItsHomeAndThenEachAddressInTurn(t *testing.T) {
	s := newScript("a", "b", "c")
	s.home = "b"
	must.Equal(t, addressesOf(slices.Concat(s.round(), s.round(), s.round())), "b c a")
}

func TestSearchPassesOverTheNodeThatFailed(t *testing.T) {
	s := newScript("a", "b")
	s.avoid = "a"
	must.Equal(t, addressesOf(s.round()), "b")

	s = newScript("a")
	s.avoid, s.nodes.Learned = "a", []string{"learned"}
	must.Equal(t, addressesOf(s.round()), "a learned")
}

func TestRefusedDialIsFollowedAtOnceUntilAllHaveBeenRefused(t *testing.T) {
	s := newScript("a", "b", "c")
	for i := range 3 {
		_, refused := s.ended(s.now, s.round()[0], syscall.ECONNREFUSED)
		must.Do(refused)
		must.Equal(t, s.nextDial > s.now, i == 2)
	}
}

func TestCertificateEndsTheCallsOnlyOnceEveryAddressHasFailed(t *testing.T) {
	s := newScript("a", "b")
	_, refused := s.ended(s.now, s.round()[0], transport.ErrCertificate)
	must.Do(refused)
	_, refused = s.ended(s.now, s.round()[0], syscall.ECONNREFUSED)
	must.Equal(t, errors.Is(refused, transport.ErrCertificate), true)
}

// The pause between dials bounds the time that a client takes to notice a heal. Their number is what a fleet costs its network.
func TestLongOutageKeepsDialsFrequentAndFew(t *testing.T) {
	for _, refusal := range []error{nil, syscall.ECONNREFUSED} {
		s, late := newScript("a", "b", "c"), 0
		s.avoid, s.nodes.Learned = "b", []string{"d", "e"}
		for s.now < time.Hour {
			before := s.now
			started := s.round()
			if s.now-before > 1500*time.Millisecond && s.now > 10*time.Second || s.now > 10*time.Second && len(s.attempts) > 4 {
				t.Fatalf("at %v, %d dials are open, and the last two were %v apart", s.now, len(s.attempts), s.now-before)
			}
			for _, a := range started {
				if s.now > time.Minute {
					late++
				}
				if refusal != nil {
					_, _ = s.ended(s.now, a, refusal)
				}
			}
		}
		must.Equal(t, late < 59*60*3/4, true)
	}
}

func TestHealLetsOneDialThroughAndWaitsForItsQueue(t *testing.T) {
	s := newScript("a", "b", "c")
	for range 12 {
		s.round()
	}
	var wanted []bool
	open := slices.Clone(s.attempts)
	for _, a := range open {
		wanted = append(wanted, s.reached(s.now, a))
	}
	must.Equal(t, fmt.Sprint(wanted), "[true false false]")
	must.Equal(t, addressesOf(s.takeActions().cancel), addressesOf(open[1:]))
	s.queued(s.now, open[0], 4*time.Second)
	must.Equal(t, s.due()-s.now > 3*time.Second, true)
	s.stop()
	must.Equal(t, s.due()-s.now < 2*time.Second, true) // A dial that was given up holds up no later one.
}

func TestHandshakesBesideOneThatWaitsKeepToTheBudget(t *testing.T) {
	s := newScript("a", "b", "c")
	for s.now < 20*time.Second {
		s.shakeHands()
	}
	must.Equal(t, s.handshakes() <= 7, true)
}

func TestHandshakesBesideASilentConnectionKeepToTheBudget(t *testing.T) {
	s, handshakes := newScript("a", "b", "c"), 0
	for ; s.now < time.Minute; handshakes++ {
		s.shakeHands()
		s.stop() // The old node has answered after all.
	}
	must.Equal(t, handshakes <= 16, true)
}

// A fleet that starts at once makes each other's handshakes wait, and a second dial from each would only add to that.
func TestFirstDialThatHasReachedAMachineGetsMostOfASecond(t *testing.T) {
	s := newScript("a", "b")
	s.timing.roundTrip = 0
	first := s.round()[0]
	must.Equal(t, s.nextDial, 400*time.Millisecond)
	s.reached(0, first)
	must.Equal(t, s.nextDial > 800*time.Millisecond && s.nextDial < 900*time.Millisecond, true)
}

// One node is down and the next hangs. The third must still be tried within a second.
func TestARefusedDialDoesNotLengthenTheFirstWait(t *testing.T) {
	s := newScript("a", "b", "c")
	s.timing.roundTrip = 0
	_, _ = s.ended(0, s.round()[0], syscall.ECONNREFUSED)
	second := s.round()[0]
	must.Equal(t, s.nextDial, 400*time.Millisecond)
	s.reached(0, second)
	must.Equal(t, s.nextDial, 850*time.Millisecond)
}

func TestTheNodeThatIsBeingLeftIsDialedLast(t *testing.T) {
	s := newScript("gone")
	s.nodes.Learned, s.moves, s.avoid, s.leaving = []string{"useless", "far"}, 1, "useless", "useless"
	starts := map[string]time.Duration{}
	for range 2 {
		round := s.round()
		for _, a := range round {
			starts[a.address] = a.startAt
		}
		_, _ = s.ended(s.now, round[0], syscall.ECONNREFUSED)
	}
	must.Equal(t, len(starts), 3)
	must.Equal(t, starts["useless"] >= starts["far"]+time.Second/2, true)
}
