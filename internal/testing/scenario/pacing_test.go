package scenario

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// afterHeal is how soon a caller in doubt must have its verdict once a cut has ended.
const afterHeal = 2 * time.Second

// newIdleFleet returns clients that have their tickets, unless the cluster is overTLS. Each may write the objects below its name.
func (c *cluster) newIdleFleet(size int) (fleet []*client) {
	for i := range size {
		name := fmt.Sprint("appliance-", i)
		k := c.newClientAs(pki.Identity{Role: pki.Client, Name: name, Write: []string{name + "/"}})
		must.Equal(c.t, k.writesWithin(patience, putOwn(1)), nil)
		fleet = append(fleet, k)
	}
	c.RunFor(2 * patience)
	return fleet
}

// putOwn writes to an object below the client's name.
func putOwn(size int) wayOfWriting {
	return func(ctx context.Context, k *client) error {
		return committed(k.Put(ctx, k.Name+"/own", make([]byte, size)))
	}
}

// writeOnce has each client begin a write within some time. The result counts those that have not committed yet.
func (c *cluster) writeOnce(fleet []*client, within time.Duration, write wayOfWriting) (waiting *int) {
	left := len(fleet)
	for _, k := range fleet {
		k.process.Go(func() {
			host.Sleep(k.process.Context(), k.process, c.Between(0, within))
			if write(k.process.Context(), k) == nil {
				left--
			}
		})
	}
	return &left
}

func machinesOf(fleet []*client) (machines []*machine.Machine) {
	for _, k := range fleet {
		machines = append(machines, k.Machine)
	}
	return machines
}

// cutFromNodes parts some clients from the nodes.
func (c *cluster) cutFromNodes(fleet []*client) (heal func()) {
	var heals []func()
	each(c.nodes, func(s *server) { heals = append(heals, c.Part(s.Machine, machinesOf(fleet)...)) })
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// timeUntil returns how long it takes until something comes true, which it must within a minute.
func (c *cluster) timeUntil(done func() bool) time.Duration {
	c.t.Helper()
	began := c.Now()
	must.Equal(c.t, c.RunUntil(time.Minute, done), true)
	return c.Now() - began
}

// packetHeaders is what a packet takes of a line besides its payload.
const packetHeaders = 50

// shareLine sends all that some clients send through one queue, which drops nothing. The nodes' answers don't wait.
// A handshake takes its room only once it has succeeded, and TCP repeats nothing, so this is kinder than a real line.
func (c *cluster) shareLine(fleet []*client, bitsPerSecond int) {
	const handshake = 3000
	machines := machinesOf(fleet)
	var emptyAt time.Duration
	enqueue := func(size int) {
		emptyAt = max(emptyAt, c.Now()) + time.Duration(8*size)*time.Second/time.Duration(bitsPerSecond)
		for _, m := range machines {
			m.Delay = emptyAt - c.Now()
		}
	}
	tap := func(p *machine.Pipe) {
		if slices.Contains(machines, p.From.Machine) {
			p.OnWrite = func(data []byte) { enqueue(packetHeaders + len(data)) }
		}
	}
	for _, p := range c.Pipes() {
		tap(p)
	}
	c.OnConnect = func(p *machine.Pipe) {
		if slices.Contains(machines, p.From.Machine) {
			enqueue(handshake)
		}
		tap(p)
	}
	c.OnDatagram = func(d *machine.Datagram) {
		if !d.Answer && slices.Contains(machines, d.Sender().Machine) {
			enqueue(packetHeaders + len(d.Payload))
		}
	}
	var drain func()
	drain = func() {
		enqueue(0)
		c.After(moment/5, drain)
	}
	drain()
}

func TestACallerInDoubtSoonNoticesTheEndOfALongCut(t *testing.T) {
	worstWait := func(cuts ...time.Duration) (worst time.Duration) {
		c := newCluster(t)
		k := c.newTicketed()
		u := k.restartOnUplink()
		for _, cut := range cuts {
			k.commitNext()
			heal := c.cutFromNodes([]*client{k.client})
			u.losesSYNs = true
			w := begin(k.client, func(context.Context) (ledgerlock.Verdict, error) { return k.Put(k.process.Context(), object, nil) })
			c.RunFor(cut)
			heal()
			u.losesSYNs = false
			worst = max(worst, c.timeUntil(func() bool { return w.done }))
			must.Equal(t, w.result.Outcome, ledgerlock.Committed)
			k.version++
			c.RunFor(time.Minute)
		}
		return worst
	}
	must.Equal(t, tookOver(afterHeal, worstWait(20*time.Second, 47*time.Second)), nil)
	must.Equal(t, tookOver(afterHeal, worstWait(135*time.Second, 160*time.Second, 190*time.Second, 230*time.Second, 290*time.Second, 17*time.Minute)), nil)
}

func TestAnEarlierStallDoesNotDelayTheVerdictsAfterACut(t *testing.T) {
	lastVerdictAfter := func(stall time.Duration) time.Duration {
		c := newRoomyCluster(t)
		fleet := c.newIdleFleet(150)
		each(c.nodes, func(s *server) { c.After(stall, s.process.Pause()) })
		waiting := c.writeOnce(fleet, 2*time.Second, putOwn(100))
		c.RunFor(stall + 3*time.Second)
		must.Equal(t, *waiting, 0)
		heal := c.cutFromNodes(fleet)
		waiting = c.writeOnce(fleet, 10*time.Second, putOwn(100))
		c.RunFor(12 * time.Second)
		heal()
		return c.timeUntil(func() bool { return *waiting == 0 })
	}
	must.Equal(t, tookOver(afterHeal, lastVerdictAfter(0)), nil)
	must.Equal(t, tookOver(afterHeal, lastVerdictAfter(2500*time.Millisecond)), nil)
}

// keepWritingOwn starts a loop of writes of 3 KB, at most one in each period. Each one notes its end and its length.
func (k *client) keepWritingOwn(name string, period time.Duration, ended func(took time.Duration, err error)) {
	c := k.cluster
	k.process.Go(func() {
		for pause := time.Millisecond; host.Sleep(k.process.Context(), k.process, pause); {
			began := c.Now()
			err := k.within(30*time.Second, true, func(ctx context.Context, _ *client) error { return committed(k.Put(ctx, name, make([]byte, 3000))) })
			ended(c.Now()-began, err)
			pause = max(began+period-c.Now(), time.Millisecond)
		}
	})
}

// The writes take under half of the line, so even if all began at once, each would end before its client's next.
func TestASharedLineRecoversFromAShortCut(t *testing.T) {
	const period = 7 * time.Second
	slowestWrite := func(c *cluster) (slowest time.Duration) {
		fleet := c.newIdleFleet(12)
		c.shareLine(fleet, 128_000)
		for _, k := range fleet {
			k.keepWritingOwn(k.Name+"/own", period, func(took time.Duration, _ error) { slowest = max(slowest, took) })
			c.RunFor(period / time.Duration(len(fleet)))
		}
		c.RunFor(20 * time.Second)
		c.After(6*time.Second, c.cutFromNodes(fleet))
		c.RunFor(time.Minute)
		slowest = 0
		c.RunFor(30 * time.Second)
		must.Equal(t, slowest > 0, true)
		return slowest
	}
	must.Equal(t, tookOver(period, slowestWrite(newRoomyCluster(t).overTLS())), nil)
	must.Equal(t, tookOver(period, slowestWrite(newRoomyCluster(t))), nil)
}

// The line carries three such writes in 5 s, and each may take 30 s.
func TestAThinLineLeavesNoWriteInDoubt(t *testing.T) {
	failure := func(c *cluster) (first error) {
		fleet := c.newIdleFleet(1)
		c.shareLine(fleet, 16_000)
		ended := 0
		for i := range 3 {
			fleet[0].keepWritingOwn(fmt.Sprint(fleet[0].Name, "/", i), moment, func(_ time.Duration, err error) {
				ended++
				if first == nil {
					first = err
				}
			})
		}
		c.RunFor(2 * time.Minute)
		must.Equal(t, ended > 0, true)
		return first
	}
	must.Equal(t, failure(newRoomyCluster(t).overTLS()), nil)
	must.Equal(t, failure(newRoomyCluster(t)), nil)
}

// The crowd's writes need 5 s of its line. 99% must have their verdicts within 20 s.
func TestACrowdGetsThroughANarrowNetwork(t *testing.T) {
	const crowd, bound = 300, 20 * time.Second
	c := newCountingCluster(t)
	fleet := c.newIdleFleet(crowd)
	c.RunFor(checkIn) // The first have heard of the fleet's size by then.
	needed := 0
	c.OnDatagram = func(d *machine.Datagram) {
		if !d.Answer {
			needed += packetHeaders + len(d.Payload)
		}
	}
	waiting := c.writeOnce(fleet, time.Second, putOwn(1000))
	must.Equal(t, tookOver(time.Second+moment, c.timeUntil(func() bool { return *waiting == 0 })), nil)
	c.OnDatagram = nil
	c.RunFor(2 * patience)

	c.shareLine(fleet, 8*needed/5)
	waiting = c.writeOnce(fleet, time.Second, putOwn(1000))
	var broken error
	if !c.RunUntil(bound, func() bool { return *waiting <= crowd/100 }) {
		broken = fmt.Errorf("%d of %d have no verdict after %v", *waiting, crowd, bound)
	}
	must.Equal(t, broken, nil)
}

// Each run is a new process with the same state directory, as a command is.
func TestShortRunsLeaveUDPOnceItIsBlocked(t *testing.T) {
	const runs = 10
	c := newCluster(t)
	k := c.newUnticketed()
	k.Delay, k.DialTime = 100*time.Millisecond, 200*time.Millisecond
	run := func() error {
		k.close()
		k.restart()
		return k.writesWithin(time.Second, func(ctx context.Context, _ *client) error { return failureOf(k.head(ctx)) })
	}
	must.Equal(t, run(), nil) // That time is enough for a handshake.
	c.RunFor(3 * time.Second)
	k.commitNext()
	must.Equal(t, run(), nil)
	k.BlocksUDP = true
	broken := run()
	for i := 1; i < runs && broken != nil; i++ {
		broken = run()
	}
	must.Equal(t, broken, nil)
}

func failureOf[T any](_ T, err error) error { return err }

func TestACallThatItsNodeIsServingIsNotSentAgain(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed("a")
	each([]*server{c.b, c.c}, func(s *server) { c.After(moment*5, s.process.Pause()) })
	large := 0
	c.OnDatagram = func(d *machine.Datagram) {
		if !d.Answer && len(d.Payload) > 1000 {
			large++
		}
	}
	must.Equal(t, k.commitNext() > 4*moment, true) // That is long enough for a probe.
	must.Equal(t, large, 1)
}
