package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func newPath(roundTrip time.Duration) *path {
	return &path{timing: &timing{roundTrip: roundTrip}, pace: new(pace), stage: working}
}

// silence reviews a path whose call gets no answer, up to a time, and yields each step that it takes.
func (p *path) silence(from, until time.Duration, take func(now time.Duration, s step)) {
	for now := from; now < until; {
		s, wait := p.review(now)
		if now += wait; s != stay {
			take(now, s)
		}
	}
}

func TestASilentPathTriesItsNodeThenAnotherAndThenTLS(t *testing.T) {
	p, at := newPath(0), map[step]time.Duration{}
	p.sent(0)
	p.silence(0, 701*time.Millisecond, func(now time.Duration, s step) {
		if _, taken := at[s]; !taken {
			at[s] = now
		}
	})
	must.Equal(t, at[probeOwnNode], 200*time.Millisecond)
	must.Equal(t, at[probeOtherNode], 400*time.Millisecond)
	must.Equal(t, at[goDark], 700*time.Millisecond)
	must.Equal(t, p.losesTo(699*time.Millisecond), false)
	must.Equal(t, p.losesTo(700*time.Millisecond), true)
}

// Whatever has happened before, a path keeps its invariants, and soon goes dark if nothing more is heard.
func TestRandomEventsLeaveAPathThatStillNoticesSilence(t *testing.T) {
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		within := func(d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) }
		p, now := newPath(within(700*time.Millisecond)), time.Second
		for range r.IntN(200) {
			now += within(time.Millisecond << r.IntN(14))
			switch event := r.IntN(9); {
			case p.stage == unproven:
				if due, wait := p.proves(now); wait <= 0 || wait > maxProofGap {
					t.Fatalf("seed %d: the next probe is in %v", seed, wait)
				} else if due && event < 4 {
					p.ponged(now, true, false, false)
				}
			case event == 0:
				p.refused()
			case event == 1:
				p.measure(within(3 * time.Second))
				p.answered(now, r.IntN(2) == 0)
			case event == 2:
				p.ponged(now, r.IntN(2) == 0, r.IntN(4) > 0, r.IntN(2) == 0)
			case event == 3:
				p.described(now, within(5*time.Second), within(time.Minute))
			case event == 5:
				p.timeNetwork(within(3*time.Second), now)
			case event == 4 && p.losesTo(now):
				p.fallBack(now)
			default:
				p.sent(now)
				p.silence(now, now+1, func(time.Duration, step) {})
			}
			wait := p.resendAfter(1+r.IntN(maxCopies), now)
			if p.stage != dark && p.unanswered > 2 || p.stage != working && p.mayResend() || wait < minResend || wait > 5*time.Second {
				t.Fatalf("seed %d: a copy is due after %v on %+v", seed, wait, p)
			}
		}
		if p.stage == unproven {
			continue
		}
		p.sent(now)
		bound := maxBusy + maxQuiet + 2*minProbeWait + 4*time.Second + 4*p.congestion(now) // Each of two probes waits twice that.
		if p.silence(now, now+bound, func(time.Duration, step) {}); p.stage != dark {
			t.Fatalf("seed %d: after %v of silence the path is %+v", seed, bound, p)
		}
	}
}

func TestProbesAndDialsShareOneAllowance(t *testing.T) {
	for range 500 {
		p, s := newPath(time.Millisecond), newScript("a", "b", "c")
		p.pace, s.besideProbes = &s.pace, true
		p.sent(0)
		tries, dials, last := 1, 0, time.Duration(0)
		for ; s.now < allowanceFor; s.now += 5 * time.Millisecond {
			before := tries
			if next, _ := p.review(s.now); next == probeOwnNode || next == probeOtherNode {
				tries++
			}
			if p.stage == dark && s.due() <= s.now {
				n := len(s.round())
				tries, dials = tries+n, dials+n
			}
			if tries > before {
				last = s.now
			}
			if gap := s.now - last; gap > 1500*time.Millisecond && s.now < 2*time.Minute+3*time.Second || gap > 25*time.Second {
				t.Fatalf("at %v there has been no try for %v", s.now, gap)
			}
		}
		if tries > maxTries || dials < 8 || dials > 25 {
			t.Fatalf("there were %d tries, and %d of them were dials", tries, dials)
		}
	}
}

func TestEachFallbackPutsTheNextProbeOffForLonger(t *testing.T) {
	p, now := newPath(0), time.Hour
	var waits []time.Duration
	for range 8 {
		p.fallBack(now)
		waits, now = append(waits, p.proofsAt-now), p.proofsAt
		p.proves(now)
		p.ponged(now, true, false, false)
	}
	must.Equal(t, waits[0], 0)
	must.Equal(t, waits[5] > 30*time.Second, true)
}

func TestTheGenerationIsPredictedForOneRotationOnly(t *testing.T) {
	const period = 6 * time.Second
	k := keyNews{generation: 7, predicted: true, informedAt: time.Second, dueAt: 3 * time.Second}
	for now, want := range map[int]proof.KeyGeneration{2: 7, 4: 7, 5: 8, 8: 8, 9: 0} {
		got := k.predict(time.Duration(now)*time.Second, period)
		must.Equal(t, got, want)
	}
	k.dueAt = 0
	for now, want := range map[int]proof.KeyGeneration{3: 7, 4: 0} {
		got := k.predict(time.Duration(now)*time.Second, period)
		must.Equal(t, got, want)
	}
}

func TestALatePongStretchesThePathsTimesForAWhile(t *testing.T) {
	const now, delay = time.Hour, 600 * time.Millisecond
	p := newPath(0)
	p.timeNetwork(leastDelay-1, now)
	must.Equal(t, p.quiet(now), minProbeWait)
	p.timeNetwork(delay, now)
	must.Equal(t, p.quiet(now), minProbeWait+2*delay)
	must.Equal(t, p.pongWait(now), minProbeWait+2*delay)
	must.Equal(t, p.quiet(now+congestedFor), minProbeWait)
	p.timeNetwork(time.Minute, now)
	must.Equal(t, p.congestion(now), maxDelay)
	p.timeNetwork(time.Millisecond, now)
	must.Equal(t, p.congestion(now), 0)
}

func TestOnlyACrowdPutsItsConnectionsOffForAFullNetworkAndNotForEver(t *testing.T) {
	const asked = time.Hour
	alone := newSlot(asked, 0)
	must.Equal(t, alone.wait(asked, maxDelay), 0)

	s := newSlot(asked, time.Second)
	must.Equal(t, s.wait(asked, maxDelay), time.Second)
	must.Equal(t, s.wait(asked+time.Second, 0), 0)
	now := asked + time.Second
	for wait := s.wait(now, maxDelay); wait > 0; wait = s.wait(now, maxDelay) {
		now += wait
		must.Equal(t, s.holds(now), true)
	}
	must.Equal(t, now >= asked+putOffWithin/2 && now <= asked+putOffWithin, true)
}

func TestARoutersErrorGivesBackNoTries(t *testing.T) {
	var p pace
	p.probed(0)
	p.probed(0)
	p.probeUnrouted(0)
	for range 10 {
		p.dialed(0)
		p.dialUnrouted(0)
	}
	must.Equal(t, p.tries, 10)
}

func TestAClientWhosePongsPassButNotItsCallsSlowsDown(t *testing.T) {
	p, now := newPath(0), time.Duration(0)
	triesIn := func(d time.Duration) (tries int) {
		p.sent(now)
		p.silence(now, now+d, func(_ time.Duration, s step) {
			if s != goDark {
				tries++
			}
		})
		now += d
		return tries
	}
	must.Equal(t, triesIn(20*time.Second) > 15, true)
	for range maxGlimpses {
		p.ponged(now, true, true, true)
		triesIn(10 * time.Second)
	}
	p.ponged(now, true, true, true)
	must.Equal(t, triesIn(20*time.Second) <= 5, true)
	p.ponged(now, true, true, true)
	for range maxGlimpses {
		p.served()
	}
	must.Equal(t, p.congestion(now), 0)
}
