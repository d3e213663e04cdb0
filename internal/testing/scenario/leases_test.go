package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// leased is a watcher of a cluster whose nodes have no room for its connection.
type leased struct {
	*ticketed
	watching *watching
	writer   *ticketed
}

func (c *cluster) newLeased() *leased {
	writer := c.newTicketed()
	k := c.newUnticketed()
	head := get(k.client, k.head)
	c.RunFor(3 * time.Second)
	each(c.nodes, func(s *server) { s.TakenSlots = 1 << 20 })
	k.restart()
	k.dials = 0
	return &leased{ticketed: k, watching: k.watch(head), writer: writer}
}

// hearsWithin commits a version, which the watch must show in time, and only once.
func (l *leased) hearsWithin(limit time.Duration) {
	c, w := l.cluster, l.watching
	c.t.Helper()
	l.writer.commitNext()
	name := fmt.Sprint("v", l.writer.version, " ")
	if !c.RunUntil(limit, func() bool { return strings.Count(w.story(), name) == 1 }) || w.err != nil {
		c.t.Fatalf("the watch was told %q (%v), and not %s within %v", strings.Fields(w.story()), w.err, name, limit)
	}
	c.RunFor(moment)
}

// onDatagram sees those that the watcher sends, and those that are sent to it.
func (l *leased) onDatagram(see func(*machine.Datagram)) {
	l.cluster.OnDatagram = func(d *machine.Datagram) {
		if d.Flow != nil && d.Flow.From == l.process {
			see(d)
		}
	}
}

func isNudge(d *machine.Datagram) bool { return d.Answer && len(d.Payload) == datagram.ReplySize(0) }

func (c *cluster) watchesHeld() (n int) {
	each(c.nodes, func(s *server) { n += int(s.status().GetFigures().GetWatches()) })
	return n
}

func TestALeasedWatchHearsOfEachChangeAtOnce(t *testing.T) {
	c := newCluster(t)
	l := c.newLeased()
	for _, idle := range []time.Duration{0, 0, time.Second, 3 * pb.RenewLeaseWithin} {
		c.RunFor(idle)
		l.hearsWithin(moment)
	}
	must.Equal(t, strings.Join(strings.Fields(l.watching.story()), " "), "v3 v4 v5 v6")
	must.Equal(t, l.dials, 0)
}

func TestIdleLeasedWatchesShareOneRenewal(t *testing.T) {
	const renewals = 4
	c := newCluster(t)
	l := c.newLeased()
	l.watch(ledgerlock.Head{Version: 2})
	l.watch(ledgerlock.Head{Version: 2})
	c.RunFor(pb.RenewLeaseWithin)
	sent := 0
	l.onDatagram(func(d *machine.Datagram) {
		if !d.Answer {
			sent++
		}
	})
	c.RunFor(renewals * pb.RenewLeaseWithin)
	if sent < renewals || sent > renewals*4/3+1 {
		t.Errorf("it has sent %d datagrams", sent)
	}
	must.Equal(t, c.watchesHeld(), 3)
}

func TestALeasedWatchOutlastsEachFault(t *testing.T) {
	losesNudges := func(left int) func(*cluster, *leased) {
		return func(_ *cluster, l *leased) {
			l.onDatagram(func(d *machine.Datagram) {
				if isNudge(d) && left > 0 {
					d.Drop = true
					left--
				}
			})
		}
	}
	nextRenewal := pb.RenewLeaseWithin + time.Second
	for name, tc := range map[string]struct {
		fault func(*cluster, *leased)
		limit time.Duration
	}{
		"two nudges are lost": {losesNudges(2), 3 * time.Second},
		"all nudges are lost": {losesNudges(3), nextRenewal},
		"its NAT forgets it":  {func(_ *cluster, l *leased) { l.process.Flows()[0].Remap() }, nextRenewal},
		"all nodes restart":   {func(c *cluster, _ *leased) { each(c.nodes, (*server).restart) }, nextRenewal},
		"its node loses power": {func(c *cluster, l *leased) {
			for _, s := range c.nodes {
				if s.Name == l.process.Flows()[0].To {
					s.process.PowerOff()
				}
			}
		}, nextRenewal + 15*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			l := c.newLeased()
			l.hearsWithin(moment)
			tc.fault(c, l)
			l.hearsWithin(tc.limit)
			l.hearsWithin(moment)
		})
	}
}

func TestALeasedWatchReportsThatItsShardHasNoMajority(t *testing.T) {
	c := newCluster(t)
	l := c.newLeased()
	nudges := 0
	l.onDatagram(func(d *machine.Datagram) {
		if isNudge(d) {
			nudges++
		}
	})
	c.a.part(c.b, c.c)
	c.b.part(c.c)
	must.Equal(t, c.RunUntil(ledgerlock.DefaultHeartbeat, func() bool { return l.watching.story() == "trouble" }), true)
	must.Equal(t, nudges, 0) // A cluster in trouble calls for no crowd.
}

func TestALeaseEndsWithItsClient(t *testing.T) {
	c := newCluster(t)
	l := c.newLeased()
	must.Equal(t, c.watchesHeld(), 1)
	l.process.PowerOff()
	c.RunFor(2*pb.RenewLeaseWithin + time.Second)
	must.Equal(t, c.watchesHeld(), 0)
}

func TestALeaseSendsAForgedSourceNoMoreThanItsAllowance(t *testing.T) {
	c := newCluster(t)
	l := c.newLeased()
	l.process.PowerOff()
	l.start()
	brought, sent := 0, 0
	l.onDatagram(func(d *machine.Datagram) {
		if d.Answer {
			sent += len(d.Payload)
		} else {
			brought += len(d.Payload)
		}
		d.Drop = isNudge(d)
	})
	l.watch(ledgerlock.Head{Version: 2})
	before := sent
	l.writer.commitNext()
	c.RunFor(15 * time.Second)
	must.Equal(t, sent-before, 3*datagram.ReplySize(0))
	must.Equal(t, sent <= datagram.Amplification*brought, true)
}

func TestALeasedWatchRefusesAHeadThatIsNotInTheChain(t *testing.T) {
	l := newCluster(t).newLeased()
	l.watch(ledgerlock.Head{Version: 2, Hash: ledgerlock.Hash{1}}).endsWith(ledgerlock.ErrNotFound)
}

func TestRevocationEndsALeasedWatch(t *testing.T) {
	c := newCluster(t)
	l := c.newLeased()
	must.Get(c.officer().revoke(applianceID.Name).wait())
	c.RunFor(pb.RenewLeaseWithin)
	l.watching.endsWith(ledgerlock.ErrDenied)
}

func TestALeasedWatchConnectsOnceThereIsRoom(t *testing.T) {
	c := newCluster(t)
	l := c.newLeased()
	each(c.nodes, func(s *server) { s.TakenSlots = 0 })
	c.RunFor(pb.RenewLeaseWithin + time.Second)
	must.Equal(t, l.connections(), 1)
	l.hearsWithin(moment)
	c.RunFor(2*pb.RenewLeaseWithin + time.Second)
	must.Equal(t, c.watchesHeld(), 1)
}

func TestMoreWatchersThanThereIsRoomForKeepNobodyOut(t *testing.T) {
	const slots = 20
	for what, names := range map[string]int{"in the nodes": 4 * slots, "for their name": 1} {
		t.Run(what, func(t *testing.T) {
			c := newCluster(t)
			each(c.nodes, func(s *server) { s.ClientSlots = slots })
			var watches []*watching
			for i := range 3*slots + slots/2 {
				k := c.newUnticketed()
				k.identity.Name = fmt.Sprint("appliance-", i%names)
				k.credentials = c.issue(k.identity)
				k.restart()
				watches = append(watches, k.watch(ledgerlock.Head{}))
				c.RunFor(4 * moment)
			}
			c.RunFor(3 * time.Second)
			dials := 0
			c.OnConnect = func(*machine.Pipe) { dials++ }
			c.RunFor(3 * time.Second)
			must.Equal(t, dials < slots, true)
			c.fill(1, 1)
			for _, w := range watches {
				w.hears("v1")
			}
		})
	}
}

func TestAnAgentWithALeaseIsOnlineUntilItIsOverdue(t *testing.T) {
	f := newLeasedFleet(t, rollouts.Applies)
	f.RunFor(2 * overdue)
	f.contactsAre("online")
	f.agents[0].PowerOff()
	f.RunFor(overdue + time.Second)
	f.contactsAre("off")
}

func TestTheSuccessOfACloneWithALeasePassesNoWave(t *testing.T) {
	for _, clones := range []int{1, 12} {
		f := newLeasedFleet(t, rollouts.Applies, rollouts.Applies, rollouts.Applies)
		for range clones {
			f.startAgent(1, rollouts.Applies)
		}
		f.RunFor(2 * overdue)
		f.contactsAre("online online:cloned online")
		f.runs(ledgerlock.StoppedSilent, "applied silent:cloned pending")
	}
}

// newLeasedFleet returns a fleet whose nodes have no room for its agents' connections.
func newLeasedFleet(t *testing.T, fates ...rollouts.Fate) *fleetRig {
	f := newFleetRig(t, fates...)
	f.RunFor(3 * time.Second)
	each(f.nodes, func(s *server) { s.TakenSlots = 1 << 20 })
	each(f.nodes, (*server).restart)
	f.RunFor(overdue)
	for _, agent := range f.agents {
		must.Equal(t, f.connectionsOf(agent), 0)
	}
	return f
}

func TestAfterAnEmergencyOnlyCallersDialAtOnce(t *testing.T) {
	const fleet, names = 20, 60
	c := newCluster(t)
	c.recordsNames = true
	each(c.nodes, func(s *server) { // That affords one handshake a second.
		s.capacity = &pb.NodeCapacity{Machine: s.Name, Processors: []uint32{0}, Cores: 1, PacketsPerSecond: 120}
	})
	each(c.nodes, (*server).restart)
	c.awaitLeader(c.nodes...)
	for i := range names {
		c.greetingOf(c.b, pki.Identity{Role: pki.Client, Name: fmt.Sprint("appliance-", i)})
	}
	writer := c.newTicketed()
	each(c.nodes, func(s *server) { s.TakenSlots = 1 << 20 })
	var watches []*watching
	dialed := map[*machine.Process]bool{}
	for i := range 2 * fleet {
		k := c.newUnticketed()
		dialed[k.process] = false
		if head := get(k.client, k.head); i < fleet { // The others are idle.
			watches = append(watches, k.watch(head))
		}
	}
	c.RunFor(35 * time.Second)
	dials := 0
	c.OnConnect = func(pipe *machine.Pipe) {
		if did, isFleets := dialed[pipe.From]; isFleets && !did {
			dialed[pipe.From] = true
			dials++
		}
	}
	c.rotate(true)
	c.RunFor(35 * time.Second) // By now each has found that its ticket is refused.
	if dials > fleet+fleet/4 {
		t.Errorf("%d of %d have dialed", dials, 2*fleet)
	}
	writer.commitsWithin(10 * time.Second)
	c.RunFor(names*time.Second + 10*time.Second)
	must.Equal(t, dials, 2*fleet)
	for _, w := range watches {
		must.Equal(t, strings.Contains(w.story(), "v3"), true)
	}
}

func TestALateCopyOfANudgeIsNoTrouble(t *testing.T) {
	c := newCluster(t)
	l := c.newLeased()
	l.hearsWithin(moment)
	var nudge []byte
	l.onDatagram(func(d *machine.Datagram) {
		if isNudge(d) {
			nudge = slices.Clone(d.Payload)
		}
	})
	l.hearsWithin(moment)
	for range 2 {
		l.process.Flows()[0].Inject(slices.Clone(nudge))
		c.RunFor(time.Second)
	}
	l.hearsWithin(moment)
	must.Equal(t, strings.Join(strings.Fields(l.watching.story()), " "), "v3 v4 v5")
}

func TestTheReadsOfLeasedWatchesMoveNoClient(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 2)
	k := c.newUnticketed("b") // Node a leads.
	get(k.client, k.NewID)
	c.RunFor(3 * time.Second)
	each(c.nodes, func(s *server) { s.TakenSlots = 1 << 20 })
	const watches = 6
	for range watches {
		k.watch(ledgerlock.Head{Version: 2})
	}
	c.RunFor(3 * time.Second)
	must.Equal(t, c.b.status().GetFigures().GetWatches(), watches)
	must.Equal(t, c.watchesHeld(), watches)
}
