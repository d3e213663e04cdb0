package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// ticketed is a client whose ways to the cluster are counted.
type ticketed struct {
	*client
	identity            pki.Identity
	credentials         *pki.Credentials
	addresses           []string
	version             int
	dials               int // These have connected.
	overTLS, byDatagram int // These count answers.
}

// newTicketed returns a client that has a ticket, and has closed its connection.
func (c *cluster) newTicketed(addresses ...string) *ticketed {
	c.t.Helper()
	k := c.newUnticketed(addresses...)
	k.commitNext()
	c.RunFor(3 * time.Second)
	k.commitsByDatagram()
	must.Equal(c.t, k.connections(), 0)
	return k
}

func (c *cluster) newUnticketed(addresses ...string) *ticketed {
	if addresses == nil {
		addresses = []string{"a", "b", "c"}
	}
	k := &ticketed{client: &client{Machine: c.NewMachine("appliance"), cluster: c, disk: c.NewDisk("state")}, identity: applianceID, credentials: c.issue(applianceID), addresses: addresses}
	c.OnConnect = func(pipe *machine.Pipe) {
		if pipe.From == k.process {
			k.dials++
		}
	}
	k.start()
	return k
}

func (k *ticketed) start() {
	k.process = k.Start(k.identity, func(p *machine.Process) { p.NewSignal().Wait(p.Context(), host.Forever) })
	k.Client = must.Get(ledgerlock.New(&ledgerlock.Profile{Credentials: k.credentials, Addresses: k.addresses}, func(s *setup.Client) {
		s.Runtime, s.Network, s.Dir = k.process, k.process, k.process.Dir(k.disk)
		s.OnAnswer = func(byDatagram bool) {
			if byDatagram {
				k.byDatagram++
			} else {
				k.overTLS++
			}
		}
	}))
}

func (k *ticketed) restart() {
	k.process.PowerOff()
	k.start()
}

func (k *ticketed) connections() (n int) {
	for _, pipe := range k.cluster.Pipes() {
		if pipe.From == k.process {
			n++
		}
	}
	return n
}

// commitNext commits the next version, and returns how long that took.
func (k *ticketed) commitNext() time.Duration {
	k.cluster.t.Helper()
	k.version++
	k.dials, k.overTLS, k.byDatagram = 0, 0, 0
	began, name := k.cluster.Now(), fmt.Sprint("v", k.version)
	k.cluster.ends(k.put(name+strings.Repeat(" ", 1000)), name)
	return k.cluster.Now() - began
}

// commitsByDatagram returns the round trips of a commit that needs no connection.
func (k *ticketed) commitsByDatagram() int {
	k.cluster.t.Helper()
	if k.commitNext(); k.dials+k.overTLS > 0 {
		k.cluster.t.Fatalf("the commit took %d dials, and %d answers over TLS", k.dials, k.overTLS)
	}
	return k.byDatagram
}

func (k *ticketed) commitsWithin(limit time.Duration) {
	k.cluster.t.Helper()
	if took := k.commitNext(); took > limit {
		k.cluster.t.Fatalf("the commit took %v, which is over %v", took, limit)
	}
}

func (k *ticketed) ticketFile() string {
	names := must.Get(k.process.Dir(k.disk).List())
	return names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "ticket-") })]
}

func rotatingEvery(period time.Duration) func(*pb.ClusterMap) {
	return func(m *pb.ClusterMap) { m.Settings.RotateEveryMs = period.Milliseconds() }
}

func TestAColdCommitTakesTwoRoundTripsAndNoConnection(t *testing.T) {
	c := newCluster(t, rotatingEvery(10*time.Second))
	k := c.newTicketed()
	must.Equal(t, k.commitsByDatagram(), 1)
	c.RunFor(35 * time.Second)
	must.Equal(t, k.commitsByDatagram(), 2)
	k.restart()
	must.Equal(t, k.commitsByDatagram(), 2)
	must.Equal(t, len(k.process.Flows()), 1)
}

func TestACommitAfterOneRotationNeedsNoNotice(t *testing.T) {
	c := newCluster(t, rotatingEvery(5*time.Second))
	k := c.newTicketed()
	c.RunFor(12 * time.Second)
	k.commitsByDatagram()
	for range 8 {
		c.RunFor(4 * time.Second)
		must.Equal(t, k.commitsByDatagram(), 1)
	}
}

func TestAnIdleClientsCommitIsNotClosedByAnEarlierEmergencyOrLoss(t *testing.T) {
	for name, event := range map[string]func(*cluster){
		"an emergency": func(c *cluster) { c.rotate(true) },
		"a loss": func(c *cluster) {
			d := c.newDesk()
			d.backUp(false)
			each([]*server{c.b, c.c}, (*server).kill)
			must.Do(d.acceptLoss())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, controlOnA)
			k := c.newTicketed("a")
			head := c.ends(k.put("v3"), "v3").Receipt.Head()
			c.RunFor(10 * time.Second)
			event(c)
			c.ends(begin(k.client, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Commit(ctx, object, head, nil) }), "v4")
		})
	}
}

func TestAnIdleClientChecksInForNewNodes(t *testing.T) {
	c := newChangingCluster(t)
	k := c.newTicketed()
	c.replaceNode(c.a, "d")
	c.RunFor(32 * time.Second)
	c.replaceNode(c.b, "e")
	c.replaceNode(c.c, "f")
	k.commitNext()
}

// No node is removed, since that drops the tickets, and a handshake then brings the list.
func TestAPongNamesANewNode(t *testing.T) {
	c := newChangingCluster(t)
	k := c.newTicketed()
	c.addNode("d")
	c.RunFor(2 * checkIn)
	must.Equal(t, k.dials, 0)
	c.Part(k.Machine, c.a.Machine, c.b.Machine, c.c.Machine)
	k.commitNext()
}

func TestAClientLeavesASlowNodeAfterOneCall(t *testing.T) {
	c := newRoomyCluster(t)
	k := c.newUnticketed("c")
	k.commitNext()
	c.c.Delay = 100 * time.Millisecond
	c.RunFor(3 * time.Second)
	k.commitNext()
	c.RunFor(moment)
	k.commitsWithin(moment)
}

func TestARestartedClientWhoseClockIsWrongNeedsNoConnection(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	k.Skew -= time.Hour
	k.restart()
	k.commitsByDatagram()
}

func TestASavedTicketThatIsOfNoUseCostsOnlyAHandshake(t *testing.T) {
	for name, spoil := range map[string]func(*ticketed){
		"damaged": func(k *ticketed) {
			get(k.client, func(context.Context) (bool, error) {
				return true, host.WriteFile(k.process.Dir(k.disk), k.ticketFile(), make([]byte, 500))
			})
		},
		"without its private key": func(k *ticketed) {
			stolen := *k.credentials
			stolen.Key = k.cluster.issue(applianceID).Key
			k.credentials = &stolen
		},
		"of another certificate": func(k *ticketed) { k.credentials = k.cluster.issue(applianceID) },
		"of other addresses":     func(k *ticketed) { k.addresses = []string{"b"} },
		"of a dropped key":       func(k *ticketed) { k.cluster.rotate(true); k.cluster.RunFor(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			k := c.newTicketed()
			spoil(k)
			k.restart()
			k.commitsWithin(150 * time.Millisecond)
			must.Equal(t, k.dials, 1)
			c.RunFor(3 * time.Second)
			k.commitsByDatagram()
		})
	}
}

func TestNoCallWaitsOnUDPThatHasNeverPassed(t *testing.T) {
	c := newCluster(t)
	k := c.newUnticketed()
	k.BlocksUDP = true
	for range 3 {
		for range 5 {
			k.commitsWithin(150 * time.Millisecond)
			c.RunFor(time.Second)
		}
		k.restart()
	}
	k.commitNext()
	k.BlocksUDP = false
	c.RunFor(5 * time.Second)
	k.commitsByDatagram()
}

func TestWhenDatagramsStopPassingOneCallIsLateByUnderASecond(t *testing.T) {
	for name, block := range map[string]func(*ticketed){
		"all":        func(k *ticketed) { k.BlocksUDP = true },
		"large ones": func(k *ticketed) { k.LargestDatagram = 1000 },
		"large replies": func(k *ticketed) {
			k.cluster.OnDatagram = func(d *machine.Datagram) { d.Drop = d.Answer && len(d.Payload) > 200 }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			k := c.newTicketed()
			block(k)
			k.commitsWithin(time.Second)
			for range 5 {
				c.RunFor(time.Second)
				k.commitsWithin(150 * time.Millisecond)
			}
			k.restart()
			k.commitsWithin(150 * time.Millisecond)
		})
	}
}

func TestADatagramLeavesAFailedNodeWithoutAHandshake(t *testing.T) {
	for name, fail := range map[string]func(*ticketed, *server){
		"killed":  func(_ *ticketed, s *server) { s.kill() },
		"paused":  func(_ *ticketed, s *server) { s.process.Pause() },
		"cut off": func(k *ticketed, s *server) { s.part(k.cluster.servers()...); k.cluster.Part(s.Machine, k.Machine) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			k := c.newTicketed("a")
			fail(k, c.a)
			k.commitsWithin(time.Second)
			must.Equal(t, k.dials, 0)
			k.commitsWithin(150 * time.Millisecond)
			must.Equal(t, k.dials, 0)
		})
	}
}

func TestDatagramsGoToTheLeader(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed("b")
	k.commitsByDatagram()
	k.commitsByDatagram()
	c.RunFor(5 * time.Second)
	must.Equal(t, len(k.process.Flows()), 1)
	must.Equal(t, k.process.Flows()[0].To, "a")
}

func TestOneForwardedCallTakesAClientToItsShardsNewLeader(t *testing.T) {
	for name, fail := range map[string]func(*server){
		"slow":   func(s *server) { s.Delay = 100 * time.Millisecond },
		"killed": (*server).kill,
	} {
		for _, others := range [][]string{{"b", "c"}, {"c", "b"}} { // In one of these, its first choice does not lead.
			t.Run(name+"/"+others[0], func(t *testing.T) {
				c := newRoomyCluster(t)
				k := c.newTicketed("a", others[0], others[1])
				for range 20 {
					k.commitsByDatagram()
				}
				fail(c.a)
				c.RunFor(3 * time.Second)
				k.commitNext()
				c.RunFor(5 * time.Second)
				must.Equal(t, len(k.process.Flows()), 1)
				to := k.process.Flows()[0].To
				must.Equal(t, to == "b" && c.b.replica().GetLeader() || to == "c" && c.c.replica().GetLeader(), true)
			})
		}
	}
}

func TestACallerInDoubtSoonNoticesAHeal(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	for _, cut := range []time.Duration{3 * time.Second, 20 * time.Second, 2 * time.Minute} {
		heal := c.Part(k.Machine, c.a.Machine, c.b.Machine, c.c.Machine)
		w := begin(k.client, func(context.Context) (ledgerlock.Verdict, error) { return k.Put(k.process.Context(), object, nil) })
		c.RunFor(cut)
		heal()
		if !c.RunUntil(1500*time.Millisecond+moment, func() bool { return w.done }) {
			t.Fatalf("after a cut of %v there is no verdict yet", cut)
		}
		must.Equal(t, w.result.Outcome, ledgerlock.Committed)
		k.version++
		c.RunFor(time.Minute)
		k.commitsByDatagram()
	}
}

func TestAClientThatIsCutOffMakesOneSmallTryInEachGapHoweverOftenItCalls(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	u := k.restartOnUplink()
	c.Part(k.Machine, c.a.Machine, c.b.Machine, c.c.Machine)
	u.losesSYNs = true
	sent, largest := 0, 0
	c.OnDatagram = func(d *machine.Datagram) { sent, largest = sent+1, max(largest, len(d.Payload)) }
	k.process.Go(func() {
		for {
			ctx, cancel := k.process.WithTimeout(time.Second)
			_, _ = k.Head(ctx, object)
			cancel()
		}
	})
	c.RunFor(time.Minute)
	must.Equal(t, sent+u.dials <= 60, true)
	sent, largest, u.dials = 0, 0, 0
	c.RunFor(10 * time.Minute)
	if tries := sent + u.dials; tries < 400 || tries > 450 || u.dials > tries/8 || largest+packetHeaders >= 300 {
		t.Fatalf("it made %d dials, and sent %d datagrams of up to %d bytes", u.dials, sent, largest)
	}
}

func TestAReplayedReplyAnswersNoLaterCall(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed("a")
	id := c.newID()
	lookUp := func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Lookup(ctx, object, id) }
	var recorded []byte
	c.OnDatagram = func(d *machine.Datagram) {
		if d.Answer {
			recorded = d.Payload
		}
	}
	must.Equal(t, get(k.client, lookUp).Outcome, ledgerlock.Unknown)
	c.OnDatagram = nil
	c.ends(k.put("v3", ledgerlock.WithID(id)), "v3")
	c.OnDatagram = func(d *machine.Datagram) {
		if !d.Answer {
			d.Flow.Inject(slices.Clone(recorded))
		}
	}
	must.Equal(t, get(k.client, lookUp).Outcome, ledgerlock.Committed)
}

func TestLargeContentsAndABusyClientGoOverTLS(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	large := strings.Repeat("x", 20_000)
	c.ends(k.put(large), "v3")
	c.RunFor(time.Minute)
	must.Equal(t, k.connections(), 0)
	value := get(k.client, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, object) })
	must.Equal(t, string(value.Contents), large)

	k.byDatagram = 0
	var reads []*pending[ledgerlock.Head]
	for range 50 {
		reads = append(reads, begin(k.client, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) }))
	}
	for _, read := range reads {
		must.Equal(t, must.Get(read.wait()).Version, 3)
	}
	must.Equal(t, k.byDatagram, 4)
}

func TestCommitsSurviveDatagramsThatAreLostRepeatedAndLate(t *testing.T) {
	c := newCluster(t, rotatingEvery(5*time.Second))
	k := c.newTicketed()
	c.Weather = machine.Weather{Lost: 0.15, Repeated: 0.2, Held: 0.1, HeldFor: 3 * time.Second}
	byDatagram := 0
	for range 100 {
		k.commitsWithin(5 * time.Second)
		byDatagram += k.byDatagram
		c.RunFor(time.Second / 2)
	}
	must.Equal(t, byDatagram > 30, true)
	for range 100 { // These follow so closely that one fallback may take most of them to TLS.
		k.commitsWithin(5 * time.Second)
		c.RunFor(c.Between(0, time.Second))
	}
}

func TestAFleetsWatchesReturnInTurnAndMissNothingMeanwhile(t *testing.T) {
	const fleet = 40
	c := newCluster(t)
	var watches []*watching
	for range fleet {
		watches = append(watches, c.newClient().watch(ledgerlock.Head{}))
	}
	c.RunFor(3 * time.Second)
	connected := func() (n int) {
		for _, w := range watches {
			n += c.connectionsOf(w.process)
		}
		return n
	}
	each(c.nodes, func(s *server) { s.SpareHandshakes = 1 })
	each(c.nodes, (*server).restart)
	c.RunFor(3 * time.Second)
	c.fill(1, 2)
	must.Equal(t, connected() < fleet/2, true)
	for _, w := range watches {
		must.Equal(t, c.eventually(func() bool { return strings.HasSuffix(w.story(), "v1 v2") }), true)
	}
	each(c.nodes, func(s *server) { s.SpareHandshakes = 100 })
	c.RunFor(fleet * time.Second)
	must.Equal(t, connected(), fleet)
	c.fill(3, 3)
	c.RunFor(4 * moment)
	for _, w := range watches {
		must.Equal(t, strings.HasSuffix(w.story(), "v1 v2 v3"), true)
	}
}

func TestASingleRestartedWatcherConnectsAtOnce(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	k.restart()
	k.watch(ledgerlock.Head{Version: 2})
	c.RunFor(moment)
	must.Equal(t, k.connections(), 1)
	c.RunFor(5 * time.Minute)
	must.Equal(t, k.dials, 1)
}

func TestARevokedClientWithATicketIsDeniedAndSlowsDown(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	must.Get(c.officer().revoke(applianceID.Name).wait())
	denied := 0
	k.process.Go(func() {
		for {
			ctx, cancel := k.process.WithTimeout(time.Minute)
			if _, err := k.Head(ctx, object); errors.Is(err, ledgerlock.ErrDenied) {
				denied++
			} else {
				t.Errorf("a read ended with %v", err)
			}
			cancel()
			host.Sleep(k.process.Context(), k.process, time.Second/2)
		}
	})
	c.RunFor(5 * time.Minute)
	must.Equal(t, denied > 0, true)
	if k.dials > 100 {
		t.Errorf("it has made %d connections", k.dials)
	}
}

func TestATicketIsRenewedInTheBackgroundAfterHalfOfItsLife(t *testing.T) {
	c := newCluster(t)
	k := c.newUnticketed()
	k.process.Kill()
	expiring := applianceID
	expiring.Expires = machine.Epoch.Add(c.Now() + 4*time.Minute) // That ends its tickets too.
	k.credentials, k.identity = c.issue(expiring), expiring
	k.start()
	k.commitNext()
	k.dials = 0
	c.RunFor(115 * time.Second)
	must.Equal(t, k.dials+k.connections(), 0)
	c.RunFor(70 * time.Second)
	must.Equal(t, k.dials > 0, true)
	k.commitsByDatagram()
}

func TestWatchesWhoseConnectionsHaveDiedSilentlyReturnInTurn(t *testing.T) {
	const fleet = 30
	c := newCluster(t)
	var watches []*watching
	for range fleet {
		watches = append(watches, c.newClient().watch(ledgerlock.Head{}, ledgerlock.WithHeartbeat(2*time.Second)))
	}
	c.RunFor(3 * time.Second)
	each(c.nodes, func(s *server) { s.SpareHandshakes = 1 })
	isWatcher := func(pipe *machine.Pipe) bool {
		return slices.ContainsFunc(watches, func(w *watching) bool { return w.process == pipe.From })
	}
	for _, pipe := range c.Pipes() {
		if isWatcher(pipe) {
			pipe.Hold()
			pipe.Back.Hold()
		}
	}
	dialed := map[*machine.Process]bool{}
	c.OnConnect = func(pipe *machine.Pipe) {
		if isWatcher(pipe) {
			dialed[pipe.From] = true
		}
	}
	c.fill(1, 1)
	c.RunFor(5 * time.Second)
	must.Equal(t, len(dialed) < fleet/2, true)
	for _, w := range watches {
		must.Equal(t, w.story(), "v1")
	}
	each(c.nodes, func(s *server) { s.SpareHandshakes = 100 })
	c.RunFor(2 * fleet * time.Second)
	must.Equal(t, len(dialed), fleet)
}

func TestAnEmergencyRotationLeavesNoCallWaitingForAHandshake(t *testing.T) {
	c := newCluster(t)
	k := c.newTicketed()
	c.rotate(true)
	c.RunFor(time.Second)
	each(c.nodes, func(s *server) { s.HandshakeQueue = 3 * time.Second }) // The rest of its fleet is there too.
	var broken error
	if took := k.commitNext(); took > time.Second {
		broken = fmt.Errorf("the commit took %v", took)
	}
	known.Issue(t, "emergency-rotation-costs-every-client-a-handshake", broken)
}
