package frontend

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const ms = time.Millisecond

func TestOnlyAQueueThatLastsAndDoesNotShrinkStandsAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		wait func(since time.Duration) time.Duration
		want time.Duration // It is 0 if the queue never stands.
	}{
		"it grows":                {func(d time.Duration) time.Duration { return 60*ms + d }, standsAfter},
		"it is short":             {func(time.Duration) time.Duration { return leastTarget }, 0},
		"it comes in bursts":      {func(d time.Duration) time.Duration { return d % (leastTarget + standsAfter) }, 0},
		"it is a stall's backlog": {func(d time.Duration) time.Duration { return 400*ms - d*3/7 }, 0},
		"it shrinks too slowly":   {func(d time.Duration) time.Duration { return 3*time.Second - d/10 }, settleTime},
	} {
		var s standing
		stood := time.Duration(0)
		for d := time.Duration(0); d < 2*time.Second && stood == 0; d += ms {
			if s.note(test.wait(d), leastTarget, time.Hour+d); s.until != 0 {
				stood = d
			}
		}
		if stood != test.want {
			t.Errorf("%s: it stands after %v, want %v", name, stood, test.want)
		}
	}
}

func TestTheTargetSuitsTheLeastPatientCallerOfTheLastSecond(t *testing.T) {
	var target target
	target.note(time.Minute, time.Hour)
	must.Equal(t, target.get(), mostTarget)
	target.note(2*time.Second, time.Hour)
	target.note(4*time.Second, time.Hour)
	must.Equal(t, target.get(), 125*ms)
	target.note(ms, time.Hour)
	must.Equal(t, target.get(), leastTarget)
	target.note(0, time.Hour+settleTime)
	must.Equal(t, target.get(), 250*ms)
}

func TestDistanceAndOneSlowShardAreNoQueue(t *testing.T) {
	d, now := new(depth), time.Hour
	answer := func(took time.Duration) time.Duration {
		now += ms
		d.note(now-took, took, now)
		return d.wait(now)
	}
	answer(300 * ms)
	d.weight = 100 * leastCrowd
	now += time.Second
	must.Equal(t, answer(400*ms), 0)
	must.Equal(t, answer(5*time.Second), 0)
	now += time.Second
	must.Equal(t, answer(900*ms), 300*ms)
	must.Equal(t, d.wait(now+time.Second), 0) // Nothing is answered any more.

	for d.weight = 0; now < time.Hour+5*time.Second; { // The disks have become slow.
		must.Equal(t, answer(900*ms), 0)
	}
	d.weight = 100 * leastCrowd
	must.Equal(t, answer(900*ms), 0)
}

func TestARequestIsDatedByTheLeastDifferenceOfTheClocks(t *testing.T) {
	d, now, clock := new(dating), time.Hour, uint32(1<<32-1500)
	pass := func(here, there time.Duration) { now, clock = now+here, clock+milliseconds(there) }
	must.Equal(t, d.age(clock, time.Hour, now), 0)
	pass(900*ms, 100*ms)
	must.Equal(t, d.age(clock, time.Hour, now), 800*ms)
	pass(0, 2*time.Second) // The first had waited too.
	must.Equal(t, d.age(clock, time.Hour, now), 0)
	pass(99*ms, 0)
	must.Equal(t, d.age(clock, time.Hour, now), 99*ms)

	pass(time.Minute, 0) // A slow line has brought it, or its client was suspended.
	must.Equal(t, d.age(clock, 5*ms, now), 5*ms)
	pass(0, 5*ms)
	must.Equal(t, d.age(clock, time.Hour, now), 0)
	for range 10_000 { // Its clock is slewed as far as NTP allows.
		pass(2*time.Second, 2*time.Second-ms)
		must.Equal(t, d.age(clock, time.Hour, now), 0)
	}
}
