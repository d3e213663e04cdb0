package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The writer's calls end sooner than its turns do. Once two have been given up, each later one finds a turn that nobody uses.
func TestAWriterThatGivesUpDoesNotQueueBehindItselfForEver(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	c := newCluster(t)
	k := c.newClientOf([]string{"a", "b", "c"}, pki.Identity{Role: pki.Client, Name: "impatient", Write: []string{object}}, c.NewDisk("state"))
	k.Delay, k.DialTime = roundTrip, roundTrip
	var outcomes []ledgerlock.Outcome
	k.process.Go(func() {
		timeouts := []time.Duration{time.Minute, roundTrip * 3 / 4, roundTrip * 3 / 4}
		for len(timeouts) < 40 {
			timeouts = append(timeouts, roundTrip*5/2)
		}
		for _, timeout := range timeouts {
			ctx, cancel := k.process.WithTimeout(timeout)
			v, _ := k.Put(ctx, object, []byte("put"))
			cancel()
			outcomes = append(outcomes, v.Outcome)
		}
	})
	c.RunFor(15 * time.Second)
	if len(outcomes) != 40 || outcomes[1] != ledgerlock.Unknown || outcomes[2] != ledgerlock.Unknown {
		t.Fatalf("the outcomes are %v, so the writer did not give up as planned", outcomes)
	}
	for _, outcome := range outcomes[20:] {
		if outcome != ledgerlock.Committed {
			t.Fatalf("the outcomes are %v", outcomes)
		}
	}
}

// withDeadline shows a simulated time-out to the library, as a real context does.
type withDeadline struct {
	context.Context
	at time.Time
}

func (c withDeadline) Deadline() (time.Time, bool) { return c.at, true }

func TestTheTurnOfACallThatTimesOutEndsSoonAfterIt(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	c := newCluster(t)
	k := c.newClientOf([]string{"a", "b", "c"}, pki.Identity{Role: pki.Client, Name: "impatient", Write: []string{object}}, c.NewDisk("state"))
	k.Delay, k.DialTime = roundTrip, roundTrip
	var outcomes []ledgerlock.Outcome
	k.process.Go(func() {
		for _, timeout := range []time.Duration{time.Minute, roundTrip * 3 / 4, roundTrip * 3 / 4, 3 * roundTrip} {
			ctx, cancel := k.process.WithTimeout(timeout)
			v, _ := k.Put(withDeadline{ctx, k.process.Now().Add(timeout)}, object, []byte("put"))
			cancel()
			outcomes = append(outcomes, v.Outcome)
		}
	})
	c.RunFor(5 * time.Second)
	must.Equal(t, fmt.Sprint(outcomes), "[committed unknown unknown committed]")
}
