package link

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// available counts the tries that a copy of the bucket would give at once.
func (t tries) available(now time.Duration) (n int) {
	for ; t.readyAt() <= now; n++ {
		t.spend(1, now)
	}
	return n
}

func TestOnlyTimeAndServedCallsFillTheBucket(t *testing.T) {
	const now, gap = time.Hour, 3 * time.Second
	var b tries
	b.hear(3000, 0, now)
	b.begun(false, now)
	must.Equal(t, b.available(now), 0)
	b.answered()
	b.metQueue(0, false, now)
	must.Equal(t, b.available(now), 0)
	must.Equal(t, b.available(now+gap), 1)
	b.served(now)
	must.Equal(t, b.available(now), 1)
	for range 100 {
		b.served(now)
	}
	must.Equal(t, b.available(now+gap), mostSaved)
	b.begun(false, now+idleFrom)
	must.Equal(t, b.available(now+idleFrom), 0)
}

func TestALateAnswerEmptiesTheBucketAndSpacesTheNextTries(t *testing.T) {
	const now, delay = time.Hour, 2 * time.Second
	var b tries
	b.hear(1400, 1, now)
	b.served(now)
	b.metQueue(delay, false, now)
	must.Equal(t, (b.readyAt() - now).Round(time.Millisecond), 2*delay)
	var waits []time.Duration
	for range 5 {
		at := b.readyAt()
		b.probed(at)
		waits = append(waits, b.readyAt()-at)
	}
	must.Equal(t, waits[0] > 3*delay/2, true)
	must.Equal(t, waits[4] < 1500*time.Millisecond, true) // The silence may be a cut by now.
}

func TestClientsWhoseCallsAreStuckBehindAQueueComeBackApart(t *testing.T) {
	const now, clients = time.Hour, 4000
	bySecond := map[time.Duration]int{}
	for range clients {
		var b tries
		b.metQueue(deposingDelay, true, now)
		bySecond[(b.readyAt()-now)/time.Second]++
	}
	for _, n := range bySecond {
		must.Equal(t, n < clients/4, true)
	}
}

func TestWithoutTheFullDepthEachRetryTakesATry(t *testing.T) {
	var b tries
	b.hear(3000, 0, 0)
	b.begun(false, 0)
	at := time.Duration(0)
	for range 10 {
		first, other := b.retry(at, at), b.retry(0, at)
		must.Equal(t, other, first)
		at = first
	}
	must.Equal(t, at > 27*time.Second, true)
}

func TestAHandshakePaysForOneRetry(t *testing.T) {
	for depth := range uint32(pb.FullDepth + 1) {
		var b tries
		b.hear(3000, depth, 0)
		b.shookHands(handshakePrice, time.Second)
		first := b.retry(0, time.Second)
		must.Equal(t, first, time.Second)
		must.Equal(t, b.retry(first, first+maxBackoff) > first+3*time.Second, true)
	}
}

func TestARoutersErrorGivesBackNoTries(t *testing.T) {
	var b tries
	b.probed(0)
	b.probeUnrouted(0)
	for range 10 {
		b.dialed(0)
		b.dialUnrouted(0)
	}
	must.Equal(t, b.debt > 8, true)
}

func TestATryThatIsTurnedAwayAfterItsHandshakeCostsAtMostOne(t *testing.T) {
	const refusals = 2 * cheapRefusals
	var b tries
	for range refusals {
		b.spend(handshakePrice, 0)
		b.refused("full", handshakePrice, 0)
	}
	must.Equal(t, b.debt <= refusals, true)
}
