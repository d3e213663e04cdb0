package scenario

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// uplink is a client's network in which a dial first connects, and then shakes hands, as over TCP. It may lose its route.
type uplink struct {
	*machine.Process
	unrouted   bool
	losesDials bool
	losesSYNs  bool // A dial repeats its SYN after waits that double, as in RFC 6298.
	dials      int
	handshakes int
	sends      func(packets int) // This is told of a dial's packets before its handshake, if it is set.
}

func (u *uplink) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	u.dials++
	if u.unrouted {
		return nil, syscall.ENETUNREACH
	}
	if u.losesDials {
		host.Sleep(ctx, u.Process, timeout)
		return nil, syscall.ETIMEDOUT
	}
	for wait := time.Second; u.losesSYNs; wait *= 2 {
		if !host.Sleep(ctx, u.Process, min(wait, timeout)) || timeout <= wait {
			return nil, syscall.ETIMEDOUT
		}
		timeout -= wait
	}
	if u.sends != nil { // The machine that is dialed repeats its answer each second, and each answer gets one in turn.
		u.sends(1)
		host.Sleep(context.Background(), u.Process, u.Machine.Delay)
		u.sends(2 + 2*min(bits.Len(uint(2*u.Machine.Delay/time.Second+1))-1, 5))
	}
	if !host.Sleep(ctx, u.Process, u.Machine.Delay) || !link.Reached(ctx) {
		return nil, context.Canceled
	}
	u.handshakes++
	return u.Process.Dial(ctx, address, role, timeout)
}

func (u *uplink) DialFlow(ctx context.Context, address string) (transport.Flow, error) {
	if u.unrouted {
		return nil, syscall.ENETUNREACH
	}
	return u.Process.DialFlow(ctx, address)
}

// restartOnUplink is restart, with a new process that uses one.
func (k *ticketed) restartOnUplink() *uplink {
	k.process.PowerOff()
	k.process = k.Start(k.identity, func(p *machine.Process) { p.NewSignal().Wait(p.Context(), host.Forever) })
	u := &uplink{Process: k.process}
	k.Client = must.Get(ledgerlock.New(&ledgerlock.Profile{Credentials: k.credentials, Addresses: k.addresses}, func(s *setup.Client) {
		s.Runtime, s.Network, s.Dir = k.process, u, k.process.Dir(k.disk)
	}))
	return u
}

func (k *ticketed) head(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) }

func (k *ticketed) readHead() *pending[ledgerlock.Head] {
	return begin(k.client, func(context.Context) (ledgerlock.Head, error) { return k.Head(k.process.Context(), object) })
}

func TestAClientOnAFullNetworkMakesNoHandshake(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 900 * time.Millisecond, 2 * time.Second} {
		for name, lose := range map[string]func(*cluster){
			"its node answers": func(*cluster) {},
			"its node is gone": func(c *cluster) { c.a.process.PowerOff(); c.RunFor(3 * time.Second) },
			"most are lost":    loseFirstDatagrams(5),
		} {
			t.Run(fmt.Sprint(delay, " and ", name), func(t *testing.T) {
				c := newCluster(t)
				k := c.newTicketed()
				k.commitsByDatagram()
				c.RunFor(5 * time.Second) // It has gone to the leader, a.
				lose(c)
				u := k.restartOnUplink()
				k.Delay = delay
				read := k.readHead()
				must.Equal(t, c.RunUntil(5*delay+3*time.Second, func() bool { return read.done }), true)
				c.RunFor(10 * time.Second)
				must.Equal(t, u.handshakes, 0)
			})
		}
	}
}

func TestAPongCountsAlthoughTheNextProbeHasLeft(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	k.commitsByDatagram()
	c.RunFor(5 * time.Second)
	c.a.process.PowerOff()
	u := k.restartOnUplink()
	k.Delay, u.losesDials = 3200*time.Millisecond, true // That is longer than any gap between probes.
	read := k.readHead()
	must.Equal(t, c.RunUntil(30*time.Second, func() bool { return read.done }), true)
}

func loseFirstDatagrams(n int) func(*cluster) {
	return func(c *cluster) {
		left := n
		c.OnDatagram = func(d *machine.Datagram) {
			d.Drop = left > 0
			left--
		}
	}
}

func TestAHandshakeFollowsIfOnlyTCPPasses(t *testing.T) {
	for delay, limit := range map[time.Duration]time.Duration{0: time.Second, time.Second: 15 * time.Second} {
		c := newCluster(t)
		k := c.newTicketed()
		u := k.restartOnUplink()
		k.Delay, k.BlocksUDP = delay, true
		read := k.readHead()
		must.Equal(t, c.RunUntil(limit, func() bool { return read.done }), true)
		must.Equal(t, u.handshakes, 1)
	}
}

func TestWatchersWhoseNodeCannotServeComeToAnotherInTurn(t *testing.T) {
	const fleet = 40
	c := newCluster(t)
	each(c.nodes, func(s *server) { s.SpareHandshakes = 1000 }) // So few are then not worth spreading out.
	var watches []*watching
	for range fleet {
		watches = append(watches, c.newClientAt(c.b).watch(ledgerlock.Head{}))
	}
	c.RunFor(3 * time.Second)
	dials := 0
	c.OnConnect = func(p *machine.Pipe) {
		if slices.ContainsFunc(watches, func(w *watching) bool { return w.process == p.From }) {
			dials++
		}
	}
	c.a.SpareHandshakes, c.c.SpareHandshakes = 1, 1
	c.b.part(c.a, c.c)
	c.RunFor(10 * time.Second)
	if dials == 0 || dials > fleet/2 {
		t.Fatalf("%d of %d have dialed", dials, fleet)
	}
	c.fill(1, 2)
	c.RunFor(2 * fleet * time.Second)
	c.fill(3, 3)
	c.RunFor(4 * moment)
	for _, w := range watches {
		must.Equal(t, strings.HasSuffix(w.story(), "v1 v2 v3"), true)
	}
}

func TestACallerSoonNoticesThatItsMachineHasARouteAgain(t *testing.T) {
	for _, outage := range []time.Duration{2 * time.Second, time.Minute, 150 * time.Second, 4 * time.Minute, 11 * time.Minute} {
		c := newCluster(t)
		k := c.newTicketed()
		u := k.restartOnUplink()
		u.unrouted = true
		read := k.readHead()
		c.RunFor(outage)
		must.Equal(t, read.done, false)
		u.unrouted = false
		if !c.RunUntil(time.Second/2+moment, func() bool { return read.done }) {
			t.Errorf("after %v without a route there is no answer yet", outage)
		}
	}
}

func TestAReaderSoonNoticesTheEndOfALongCut(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	for _, cut := range []time.Duration{160 * time.Second, 190 * time.Second, 233 * time.Second, 277 * time.Second} {
		heal := c.Part(k.Machine, c.a.Machine, c.b.Machine, c.c.Machine)
		read := k.readHead()
		c.RunFor(cut)
		heal()
		if !c.RunUntil(1500*time.Millisecond+moment, func() bool { return read.done }) {
			t.Fatalf("after a cut of %v there is no answer yet", cut)
		}
		c.RunFor(time.Minute)
		k.commitsByDatagram()
	}
}

func TestAClientThatHasGoneOverToTLSFindsUDPAgainOnceTCPIsCut(t *testing.T) {
	for name, cut := range map[string]func(*machine.Pipe){
		"silently":    func(p *machine.Pipe) { p.Hold() },
		"with resets": (*machine.Pipe).Reset,
	} {
		for later, limit := range map[time.Duration]time.Duration{0: 3 * time.Second, 20 * time.Second: 15 * time.Second} {
			t.Run(fmt.Sprint(name, " and ", later, " before"), func(t *testing.T) {
				c := newCluster(t)
				k := c.newTicketed()
				u := k.restartOnUplink()
				k.BlocksUDP = true
				k.commitNext()
				c.RunFor(time.Minute) // The probes in the background are rare by now.
				u.losesDials = true
				for _, pipe := range c.Pipes() {
					if pipe.From == k.process {
						cut(pipe)
					}
				}
				w := begin(k.client, func(context.Context) (ledgerlock.Verdict, error) { return k.Put(k.process.Context(), object, nil) })
				c.RunFor(later)
				k.BlocksUDP = false
				must.Equal(t, c.RunUntil(limit, func() bool { return w.done }), true)
				must.Equal(t, w.result.Outcome, ledgerlock.Committed)
			})
		}
	}
}

func TestAClientWithoutUDPThatIsCutOffMakesOneTryInEachGap(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	u := k.restartOnUplink()
	k.BlocksUDP = true
	k.commitNext()
	c.RunFor(time.Minute)
	u.losesDials, u.dials = true, 0
	c.Sever(k.Machine)
	probes := 0
	c.OnDatagram = func(*machine.Datagram) { probes++ }
	k.readHead()
	c.RunFor(5 * time.Minute)
	if probes /= 2; probes > 1+u.dials/8 || u.dials > 230 { // A probe has the two datagrams of the commit that was lost.
		t.Fatalf("it made %d probes and %d dials", probes, u.dials)
	}
}
