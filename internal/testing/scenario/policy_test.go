package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// This file checks the policy for tries as a whole, from outside the clients. A fleet shares a finite network, and its nodes have
// finite processors. Each seed draws the fleet's distance, its loss and its cluster's size, and then something goes wrong for a while.
//
// Whatever that is, the fleet sends no more than its cluster has stated that it can afford, and service returns once the cause has gone.

const (
	policyFleet, policySeeds = 200, 2
	// A client that is being served may save so many tries beyond the depth.
	savedTries = 3
)

// terrain is what a seed draws.
type terrain struct {
	// round is how long the cluster needs for one try from every client. The brief's fleet has 1.43 s.
	round     time.Duration
	roundTrip time.Duration
	loss      float64
	queue     time.Duration // The network holds packets for this long, before it drops any.
	lasts     float64       // This says where the cause's length lies between its least and its most.
}

func drawTerrain(random *rand.Rand) terrain {
	const ms = time.Millisecond
	return terrain{
		round: oneOf(random, 1400*ms, 1400*ms, 2200*ms, 3400*ms), roundTrip: oneOf(random, 0, 40*ms, 150*ms),
		loss: oneOf(random, 0, 0, 0.01, 0.04), queue: oneOf(random, 200*ms, time.Second, 20*time.Second), lasts: random.Float64(),
	}
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// pacedFleet is a fleet with a cluster that is just as large as it states, and the account of what the fleet has sent.
type pacedFleet struct {
	*cluster
	terrain
	random  *rand.Rand
	stated  pb.Tries
	network *machine.Bottleneck
	members []*pacedClient
	refuses bool // The cause may have nodes take calls that they can't serve.

	// allowed is how many more datagrams and dials the fleet may send, as of countedAt. It must never fall below zero.
	allowed         float64
	countedAt       time.Duration
	datagrams, sent int                       // The second counts the datagrams and dials that have been charged.
	probing         map[*machine.Process]bool // The last that these have sent is a probe, which has had no answer.
	overdrawn       string                    // This says when allowed first fell below zero.
}

type pacedClient struct {
	*client
	calling bool
}

func newPacedFleet(t *testing.T, random *rand.Rand) *pacedFleet {
	f := &pacedFleet{terrain: drawTerrain(random), random: random}
	capacity := &pb.Capacity{Clients: policyFleet, Cores: 1, PacketsPerSecond: uint32(4 * policyFleet * time.Second / f.round)}
	f.cluster = newRoomyCluster(t, func(m *pb.ClusterMap) { m.Values = register.With(m.Values, capacity.Record().Values) })
	f.stated, f.network = capacity.Tries(), &machine.Bottleneck{PacketsPerSecond: int(capacity.PacketsPerSecond), Queue: f.queue}
	t.Logf("%+v, so the cluster states %+v", f.terrain, f.stated)
	for i := range policyFleet {
		name := fmt.Sprint("appliance-", i)
		k := &pacedClient{client: f.newClientAs(pki.Identity{Role: pki.Client, Name: name, Write: []string{name}})}
		k.Site = "field"
		f.members = append(f.members, k)
	}
	f.SetRoundTrip("field", "", f.roundTrip)
	f.callAll(time.Second)
	must.Equal(t, f.RunUntil(patience, func() bool { return f.waiting() == 0 }), true)
	f.RunFor(12 * time.Second) // They have their tickets, and are idle.
	for _, k := range f.members {
		k.Uplink, k.Reached, k.Loss = f.network, link.Reached, f.loss
	}
	f.slowProcessorsBy(1)
	f.sent, f.allowed, f.countedAt = f.dials(), float64(policyFleet*f.stated.Depth), f.Now()
	f.probing, f.OnDatagram = map[*machine.Process]bool{}, f.count
	return f
}

// count sees each datagram. A probe that gets an answer has also paid for the copy that follows.
func (f *pacedFleet) count(d *machine.Datagram) {
	const largestProbe = 300 // Calls are padded beyond that.
	switch {
	case !d.Answer:
		f.probing[d.Flow.From] = len(d.Payload) <= largestProbe
		f.datagrams++
		f.settle()
	case d.Flow != nil && f.probing[d.Flow.From]:
		f.probing[d.Flow.From] = false
		f.allowed++
	}
}

// slowProcessorsBy lets the nodes answer six calls for each try that they state, as real ones do, or so many times fewer.
func (f *pacedFleet) slowProcessorsBy(factor int) {
	call := time.Duration(factor*len(f.nodes)) * f.round / (6 * policyFleet)
	each(f.nodes, func(s *server) { s.ReceiveTime, s.AnswerTime = call/2, call/2 })
}

func (f *pacedFleet) dials() (dials int) {
	for _, k := range f.members {
		dials += k.Dials
	}
	return dials
}

// settle charges the fleet for what it has sent. Clients vary their gaps by up to a tenth.
func (f *pacedFleet) settle() {
	gained := 1.1 * policyFleet * float64(f.Now()-f.countedAt) / float64(f.stated.Gap())
	most, sent := max(f.allowed, float64(policyFleet*(f.stated.Depth+savedTries))), f.datagrams+f.dials()
	f.allowed, f.countedAt, f.sent = min(f.allowed+gained, most)-float64(sent-f.sent), f.Now(), sent
	if f.allowed < 0 && f.overdrawn == "" {
		f.overdrawn = fmt.Sprintf("at %v, after %d datagrams and %d dials", f.Now(), f.datagrams, f.dials())
	}
}

// call has a client write, unless it is doing so already. Within may be host.Forever.
func (f *pacedFleet) call(k *pacedClient, within time.Duration) {
	if k.calling {
		return
	}
	k.calling = true
	k.process.Go(func() {
		ctx, cancel := context.WithCancel(k.process.Context())
		if within != host.Forever {
			ctx, cancel = k.process.WithDeadline(within)
		}
		defer cancel()
		f.allowed += 3 // A write is two calls, and the first earns a try.
		verdict, err := k.Put(ctx, k.Name, nil)
		f.allowed++ // The second earns one too, or else a Resolve follows.
		if within == host.Forever && verdict.Outcome != ledgerlock.Committed {
			f.Fail(fmt.Errorf("a write with no deadline has ended as %v: %w", verdict.Outcome, err))
		}
		k.calling = false
	})
}

// callAll has every client begin a write with no deadline within some time, and returns at its end.
func (f *pacedFleet) callAll(spread time.Duration) {
	for _, k := range f.members {
		f.After(time.Duration(f.random.Int64N(int64(spread))), func() { f.call(k, host.Forever) })
	}
	f.RunFor(spread + time.Millisecond)
}

// offer has random clients begin so many writes in each round, for some time.
func (f *pacedFleet) offer(perRound int, within, lasts time.Duration) {
	for end := f.Now() + lasts; f.Now() < end; f.RunFor(f.round / time.Duration(perRound)) {
		f.call(oneOf(f.random, f.members...), within)
	}
}

func (f *pacedFleet) waiting() (waiting int) {
	for _, k := range f.members {
		if k.calling {
			waiting++
		}
	}
	return waiting
}

// length is that of the cause, from a range in which short ones are the likelier.
func (f *pacedFleet) length(least, most time.Duration) time.Duration {
	length := least + time.Duration(f.lasts*f.lasts*f.lasts*float64(most-least))
	f.t.Log("the cause lasts", length)
	return length
}

// checkPolicy has a cause strike a fleet. The cause returns once it has gone. Each stream draws other terrains from the same seeds.
func checkPolicy(t *testing.T, stream uint64, cause func(*pacedFleet)) {
	eachSeed(t, policySeeds, func(t *testing.T) {
		f := newPacedFleet(t, rand.New(rand.NewPCG(*seed, stream)))
		cause(f)
		f.checkThatWaitersAreServed()
		f.checkThatNewCallsAreQuick()
		f.settle()
		if f.overdrawn != "" {
			t.Error("the fleet had sent more than its cluster affords", f.overdrawn)
		}
	})
}

func TestAFleetKeepsToItsPaceInACrowd(t *testing.T) {
	checkPolicy(t, 0, func(f *pacedFleet) { f.callAll(f.length(10*time.Millisecond, time.Second)) })
}

func TestAFleetKeepsToItsPaceThroughACut(t *testing.T) {
	checkPolicy(t, 1, func(f *pacedFleet) {
		for _, k := range f.members {
			defer f.Part(k.Machine, f.a.Machine, f.b.Machine, f.c.Machine)()
		}
		f.callAll(time.Second)
		f.RunFor(f.length(time.Second, 10*time.Minute))
	})
}

func TestAFleetKeepsToItsPaceThroughAStall(t *testing.T) {
	checkPolicy(t, 2, func(f *pacedFleet) {
		f.refuses = true
		for _, s := range f.nodes {
			defer s.process.Pause()()
		}
		f.callAll(time.Second)
		f.RunFor(f.length(time.Second, 20*time.Second))
	})
}

func TestAFleetKeepsToItsPaceThroughAnOverload(t *testing.T) {
	checkPolicy(t, 3, func(f *pacedFleet) {
		f.refuses = true
		f.offer(oneOf(f.random, 2, 5, 10)*policyFleet, oneOf(f.random, time.Second, patience, host.Forever), f.length(5*time.Second, 20*time.Second))
	})
}

func TestAFleetKeepsToItsPaceWhileNoMajorityIsUp(t *testing.T) {
	checkPolicy(t, 4, (*pacedFleet).loseMajority)
}

func (f *pacedFleet) loseMajority() {
	f.refuses = true
	f.a.process.PowerOff()
	f.b.process.PowerOff()
	f.callAll(time.Second)
	f.RunFor(f.length(time.Second, time.Minute))
	f.a.losePower()
	f.RunFor(2 * time.Second) // That is enough for its start, and an election.
}

// The terrain has the full depth, no distance, and an outage of 44 s.
func TestANearFleetPaysForEachRetryOfARefusedCall(t *testing.T) {
	f := newPacedFleet(t, rand.New(rand.NewPCG(22, 4)))
	f.loseMajority()
	f.checkThatWaitersAreServed()
	var broken error
	if f.overdrawn != "" {
		broken = fmt.Errorf("the fleet had sent more than its cluster affords %s", f.overdrawn)
	}
	known.Issue(t, "quick-retries-take-no-try", broken)
}

func TestAFleetKeepsToItsPaceWhileItsNodesAreStarved(t *testing.T) {
	checkPolicy(t, 5, func(f *pacedFleet) {
		f.refuses = true
		f.slowProcessorsBy(8)
		f.offer(policyFleet/2, host.Forever, f.length(5*time.Second, 30*time.Second))
		f.slowProcessorsBy(1)
	})
}

// checkThatWaitersAreServed allows a gap for each caller's next try, and four times what the network needs for their writes, which is a round.
// A client that has been refused behind a queue may stay silent for four gaps more. Each packet that is lost may cost another, so the last tenth get longer.
func (f *pacedFleet) checkThatWaitersAreServed() {
	began, waiters := f.Now(), f.waiting()
	most := f.stated.Gap() + 4*f.round + 4*f.roundTrip + time.Second
	if f.refuses {
		most += 4 * f.stated.Gap()
	}
	all := most + 12*f.stated.Gap()
	f.RunUntil(all, func() bool { return f.waiting() <= policyFleet/10 })
	mostTook := f.Now() - began
	f.RunUntil(all-mostTook, func() bool { return f.waiting() == 0 })
	f.t.Logf("of %d waiters most took %v and all %v, with %d datagrams and %d dials", waiters, mostTook, f.Now()-began, f.datagrams, f.dials())
	if mostTook > most || f.waiting() > 0 {
		f.t.Errorf("most callers may wait %v, and all %v, but %d still do", most, all, f.waiting())
	}
}

// checkThatNewCallsAreQuick makes a few writes. Each takes two round trips, unless it loses a packet.
func (f *pacedFleet) checkThatNewCallsAreQuick() {
	f.RunFor(2 * time.Second)
	var took []time.Duration
	for _, k := range f.members[:21] {
		began := f.Now()
		f.call(k, host.Forever)
		f.RunUntil(time.Second, func() bool { return !k.calling })
		took = append(took, f.Now()-began)
	}
	slices.Sort(took)
	if median := took[len(took)/2]; median > 3*f.roundTrip+4*moment {
		f.t.Errorf("a write takes %v afterwards", median)
	}
}
