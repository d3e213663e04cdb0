package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// An overload must leave 90% of the peak, and under 0.1% of the commits unknown.
// Each test first shows a rate that the cluster does serve, and takes that for its peak.

// offered is a load that does not hold back. Each of its calls has a second.
type offered struct {
	began, served, unknown int
}

// offeredCall is a call on an object that no other call has.
type offeredCall func(ctx context.Context, k *client, name string) (ledgerlock.Outcome, error)

func offeredPut(size int) offeredCall {
	return func(ctx context.Context, k *client, name string) (ledgerlock.Outcome, error) {
		v, err := k.Put(ctx, name, make([]byte, size))
		return v.Outcome, err
	}
}

func offeredRead(ctx context.Context, k *client, _ string) (ledgerlock.Outcome, error) {
	return ledgerlock.Committed, failureOf(k.Get(ctx, k.Name+"/own"))
}

// offer has random clients begin so many calls a second, for some time.
func (c *cluster) offer(fleet []*client, rate int, lasts time.Duration, call offeredCall) *offered {
	load := new(offered)
	for range time.Duration(rate) * lasts / time.Second {
		k := fleet[c.Rand.IntN(len(fleet))]
		name := fmt.Sprint(k.Name, "/", c.Rand.Uint64())
		count := func(ctx context.Context, _ *client) error {
			load.began++
			outcome, err := call(ctx, k, name)
			if err == nil && outcome == ledgerlock.Committed {
				load.served++
			} else if err == nil && outcome == ledgerlock.Unknown {
				load.unknown++
			}
			return nil
		}
		c.After(time.Duration(c.Rand.Int64N(int64(lasts))), func() { k.process.Go(func() { _ = k.within(time.Second, true, count) }) })
	}
	return load
}

// shortOf says how a load that has ended fell short of what a peak would have served in that time.
func (load *offered) shortOf(peak int, lasted time.Duration) error {
	possible := int(time.Duration(peak) * lasted / time.Second)
	if 10*load.served >= 9*possible && 1000*load.unknown < load.began {
		return nil
	}
	return fmt.Errorf("of %d calls, %d were served and %d are unknown, where %d can be served", load.began, load.served, load.unknown, possible)
}

// checkPeak shows that the cluster serves 99% of some rate.
func (c *cluster) checkPeak(fleet []*client, peak int, call offeredCall) {
	c.t.Helper()
	load := c.offer(fleet, peak, time.Second, call)
	c.RunFor(time.Second + 4*moment)
	must.Equal(c.t, load.served > peak*95/100, true) // No queue has built up.
	c.RunFor(time.Second)
	must.Equal(c.t, load.served >= peak*99/100, true)
}

// crowdedFleet is so many clients that few have enough calls under way to go over to TLS.
const crowdedFleet = 800

// slowProcessors lets each node serve 2,000 packets a second.
func (c *cluster) slowProcessors() {
	each(c.nodes, func(s *server) { s.ReceiveTime, s.AnswerTime = 100*time.Microsecond, 400*time.Microsecond })
}

func TestAnOverloadFromAFleetKeepsItsUsefulWork(t *testing.T) {
	const peak, lasts = 400, 3 * time.Second
	c := newRoomyCluster(t)
	fleet := c.newIdleFleet(crowdedFleet)
	c.slowProcessors()
	c.checkPeak(fleet, peak, offeredPut(100))
	load := c.offer(fleet, 5*peak, lasts, offeredPut(100))
	c.RunFor(lasts + 2*time.Second)
	must.Equal(t, load.shortOf(peak, lasts), nil)
	c.checkPeak(fleet, peak, offeredPut(100))
}

// overloadOverTLS has a fleet offer a rate to nodes that take some time for a packet and its answer,
// and returns what became of its first 2 s, and of the next 3.
func overloadOverTLS(t *testing.T, peak, rate int, packet time.Duration) (onset, rest error) {
	const first, lasts = 2 * time.Second, 3 * time.Second
	c := newRoomyCluster(t).overTLS()
	fleet := c.newIdleFleet(100)
	each(c.nodes, func(s *server) { s.ReceiveTime, s.AnswerTime = packet/5, packet*4/5 })
	c.checkPeak(fleet, peak, offeredPut(100))
	early := c.offer(fleet, rate, first, offeredPut(100))
	c.RunFor(first)
	later := c.offer(fleet, rate, lasts, offeredPut(100))
	c.RunFor(lasts + 2*time.Second)
	return early.shortOf(peak, first), later.shortOf(peak, lasts)
}

func TestAnOverloadFromAFleetOverTLSKeepsItsUsefulWork(t *testing.T) {
	_, rest := overloadOverTLS(t, 150, 1500, 2*time.Millisecond)
	must.Equal(t, rest, nil)
}

func TestTheOnsetOfAnOverloadLeavesNoWriterInDoubt(t *testing.T) {
	onset, _ := overloadOverTLS(t, 60, 1500, 5*time.Millisecond)
	known.Issue(t, "overload-onset-leaves-writes-in-doubt", onset)
}

func TestAnOverloadOfReadsDoesNotStopCommits(t *testing.T) {
	const peak, commitRate, lasts = 400, 30, 3 * time.Second
	c := newRoomyCluster(t)
	fleet := c.newIdleFleet(crowdedFleet)
	c.slowProcessors()
	c.checkPeak(fleet, peak, offeredRead)
	reads, commits := c.offer(fleet, 5*peak, lasts, offeredRead), c.offer(fleet, commitRate, lasts, offeredPut(100))
	c.RunFor(lasts + 2*time.Second)
	must.Equal(t, reads.shortOf(peak-2*commitRate, lasts), nil)
	must.Equal(t, commits.shortOf(commitRate, lasts), nil)
}

// measurePeak returns how many calls are served in a second, while random clients keep 256 under way.
func (c *cluster) measurePeak(fleet []*client, call offeredCall) int {
	served, stopped := 0, false
	var begin func()
	begin = func() {
		k := fleet[c.Rand.IntN(len(fleet))]
		k.process.Go(func() {
			outcome, err := call(k.process.Context(), k, fmt.Sprint(k.Name, "/", c.Rand.Uint64()))
			if err == nil && outcome == ledgerlock.Committed {
				served++
			}
			if !stopped {
				c.After(0, begin)
			}
		})
	}
	for range 256 {
		begin()
	}
	c.RunFor(time.Second / 2)
	before := served
	c.RunFor(time.Second)
	peak := served - before
	stopped = true
	c.RunFor(3 * time.Second)
	return peak
}

func TestAnOverloadOfReadsKeepsTheirPeak(t *testing.T) {
	const lasts = 3 * time.Second
	c := newRoomyCluster(t)
	fleet := c.newIdleFleet(crowdedFleet)
	c.slowProcessors()
	peak := c.measurePeak(fleet, offeredRead)
	reads := c.offer(fleet, 2*peak, lasts, offeredRead)
	c.RunFor(lasts)
	short := reads.shortOf(peak, lasts) // Those that end later have had the node to themselves.
	c.RunFor(2 * time.Second)
	known.Issue(t, "overload-falls-short-of-peak", short)
}

func TestAnOverloadFromABusyClientKeepsItsUsefulWork(t *testing.T) {
	const peak, size, lasts = 400, 16 << 10, 4 * time.Second
	for name, narrow := range map[string]func(*cluster, *client){
		"of the nodes' links": func(c *cluster, _ *client) { c.thinLinks(peak * size * 5 / 4) },
		"of its own line": func(c *cluster, k *client) {
			c.OnConnect = func(p *machine.Pipe) {
				if p.From == k.process {
					p.Rate = peak * size * 5 / 4
				}
			}
			for _, p := range c.Pipes() {
				c.OnConnect(p)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRoomyCluster(t).overTLS()
			fleet := c.newIdleFleet(1)
			narrow(c, fleet[0])
			c.checkPeak(fleet, peak, offeredPut(size))
			load := c.offer(fleet, 3*peak, lasts, offeredPut(size))
			c.RunFor(lasts + 2*time.Second)
			must.Equal(t, load.shortOf(peak, lasts), nil)
		})
	}
}
