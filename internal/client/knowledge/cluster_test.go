package knowledge

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const (
	noonMs = 1_800_000_000_000
	period = time.Minute
)

type connection struct{ inDoubt bool }

func (c *connection) InDoubt() bool { return c.inDoubt }

var ownNode = Source{OwnNode: true}

func (c *Cluster) generationAt(now time.Duration) proof.KeyGeneration {
	generation, _ := c.Keys.Current(period, true, now)
	return generation
}

func TestEveryTransportTellsTheTimeAndAFloorThatNeverFalls(t *testing.T) {
	for _, from := range []Source{{Connection: new(connection)}, ownNode, {}} {
		var c Cluster
		must.Equal(t, c.KnowsTime(), false)
		c.Hear(&pb.Reply{Keys: &pb.Keys{TimeMs: noonMs}, EarliestMs: noonMs + 5000}, from, time.Hour)
		c.Hear(&pb.Reply{EarliestMs: noonMs}, from, time.Hour)
		must.Equal(t, c.Clock(time.Hour+time.Second).UnixMilli(), noonMs+1000)
		for after, want := range map[time.Duration]int64{time.Second: noonMs + 5000, time.Minute: noonMs + 60_000} {
			now, known := c.Now(time.Hour + after)
			must.Equal(t, fmt.Sprint(now.UnixMilli(), known), fmt.Sprint(want, true))
		}
	}
}

func TestAChangedStampIsMissedUntilTheOwnNodeSendsItsGreeting(t *testing.T) {
	var c Cluster
	stamped := &pb.Reply{NodesStamp: 7}
	pong := &pb.Reply{NodesStamp: 7, Hello: &pb.Hello{TimeMs: noonMs, Renews: true, Nodes: new(pb.NodeList)}}
	must.Equal(t, c.Hear(stamped, ownNode, 0), MissedGreeting)
	must.Equal(t, c.Hear(pong, Source{}, 0), NoNews)
	must.Equal(t, c.Hear(new(pb.Reply), ownNode, 0), NoNews)
	must.Equal(t, c.Greeting.IsMissed() && !c.KnowsTime(), true)

	must.Equal(t, c.Hear(pong, ownNode, 0), NewGreeting)
	must.Equal(t, !c.Greeting.IsMissed() && c.Greeting.Renews && c.KnowsTime(), true)
	must.Equal(t, c.Hear(pong, ownNode, 0), NoNews)
	must.Equal(t, c.Hear(stamped, ownNode, 0), NoNews)
}

func TestAReviewIsDueOnceAMinuteOrWhenTheTermsChange(t *testing.T) {
	var c Cluster
	review := func(reply *pb.Reply, now time.Duration) string { return fmt.Sprint(c.TakeReview(reply, now)) }
	must.Equal(t, review(&pb.Reply{Renew: true}, 0), "{false false} false") // It does not know the time yet.
	must.Equal(t, review(&pb.Reply{Keys: &pb.Keys{TimeMs: noonMs}}, 0), "{false false} true")
	must.Equal(t, review(&pb.Reply{Hello: &pb.Hello{Renews: true}}, time.Second), "{true false} true")
	must.Equal(t, review(&pb.Reply{Renew: true}, time.Second), "{true true} true")
	must.Equal(t, review(&pb.Reply{Renew: true}, time.Minute), "{false false} false")
	must.Equal(t, review(&pb.Reply{Renew: true}, time.Minute+time.Second), "{true true} true")
}

func TestAConnectionsWordOnKeysHoldsWhileItWouldBringANotice(t *testing.T) {
	var c Cluster
	first, second := new(connection), new(connection)
	c.Hear(&pb.Reply{KeyGeneration: 5}, Source{Connection: first}, 0)
	c.Keys.ForgetPredicted()
	must.Equal(t, c.generationAt(period/2-1), 5)
	must.Equal(t, c.generationAt(period/2), 0)

	first.inDoubt = true
	must.Equal(t, c.generationAt(0), 0)
	c.Keys.Moved(first, second)
	c.Keys.Closed(first, false)
	must.Equal(t, c.generationAt(0), 5)
	c.Keys.Closed(second, true)
	must.Equal(t, c.Keys.ArePredicted() && c.generationAt(0) == 5, true)

	c.Hear(&pb.Reply{KeyGeneration: 5}, Source{Connection: first}, 0)
	c.Keys.Closed(first, false)
	must.Equal(t, c.Keys.Newest(), 0)
}

func TestKeysByDatagramFollowTheScheduleForAWhile(t *testing.T) {
	var c Cluster
	c.Hear(&pb.Reply{KeyGeneration: 5, Hello: new(pb.Hello)}, ownNode, 0)
	must.Equal(t, c.generationAt(0), 0) // A pong's word does not count.

	c.Hear(&pb.Reply{KeyGeneration: 5, DueInMs: 1000}, ownNode, 0)
	must.Equal(t, c.generationAt(time.Second+rotationTakes-1), 5)
	must.Equal(t, c.generationAt(time.Second+rotationTakes), 6)
	must.Equal(t, c.generationAt(PredictFor), 0)
	must.Equal(t, fmt.Sprint(c.Keys.Current(period, false, 0)), "0 false")
	c.Keys.ForgetPredicted()
	must.Equal(t, c.generationAt(0), 0)
}

func TestAFloorFarAheadForbidsProvisionalKeysUntilTheNextGeneration(t *testing.T) {
	var c Cluster
	c.HearGreeting(&pb.Hello{TimeMs: noonMs}, 0)
	c.Hear(&pb.Reply{KeyGeneration: 5, EarliestMs: noonMs + time.Hour.Milliseconds()}, ownNode, 0)
	must.Equal(t, fmt.Sprint(c.Keys.Current(period, true, 0)), "5 false")
	c.Hear(&pb.Reply{KeyGeneration: 6}, ownNode, 0)
	must.Equal(t, fmt.Sprint(c.Keys.Current(period, true, 0)), "6 true")
}

func TestAnOlderListOfNodesReplacesNoNewerOne(t *testing.T) {
	var n Nodes
	learned := func() string { return fmt.Sprint(slices.Sorted(slices.Values(n.Learned))) }
	n.SetProfile([]string{"b", "a"})
	key := n.ProfileKey()
	must.Equal(t, len(n.Hear(&pb.NodeList{Edition: 2, Addresses: []string{"a", "c", "d"}}).GetAddresses()), 3)
	must.Equal(t, n.Hear(&pb.NodeList{Edition: 1, Addresses: []string{"e"}}) == nil && n.Hear(nil) == nil, true)
	must.Equal(t, learned(), "[c d]")

	n.SetProfile([]string{"a", "b"})
	must.Equal(t, n.ProfileKey(), key)
	n.SetProfile([]string{"c", "a"})
	must.Equal(t, fmt.Sprintf("%v %s %v", n.Profile(), learned(), n.ProfileKey() == key), "[a c] [d] false")

	must.Equal(t, n.Hear(&pb.NodeList{Edition: 3, Addresses: []string{"a"}}) == nil, true)
	must.Equal(t, learned(), "[]")
	must.Equal(t, n.List() == nil && n.Edition() == 3, true)
}

func TestTheGenerationIsPredictedForOneRotationOnly(t *testing.T) {
	const period = 6 * time.Second
	k := Keys{generation: 7, predicted: true, informedAt: time.Second, dueAt: 3 * time.Second}
	for now, want := range map[int]proof.KeyGeneration{2: 7, 4: 7, 5: 8, 8: 8, 9: 0} {
		got := k.predict(period, time.Duration(now)*time.Second)
		must.Equal(t, got, want)
	}
	k.dueAt = 0
	for now, want := range map[int]proof.KeyGeneration{3: 7, 4: 0} {
		got := k.predict(period, time.Duration(now)*time.Second)
		must.Equal(t, got, want)
	}
}
