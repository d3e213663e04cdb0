package scenario

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// livingFleet is a rollouts.Fleet in the simulator.
type livingFleet struct {
	*fleetRig
	random *rand.Rand
	lose   func() error
	mend   func()
	rings  map[string]int
	olga   *client
	memory ledgerlock.FleetMemory
}

// newLivingFleet gives a fleet that is to have a loss a second shard, which outlasts it.
func newLivingFleet(t *testing.T, random *rand.Rand, appliances int, withLoss bool) *livingFleet {
	var changes []func(*pb.ClusterMap)
	if withLoss {
		changes = append(changes, controlOnA, secondShardOnA(math.MaxUint64/8))
	}
	f := &livingFleet{fleetRig: &fleetRig{cluster: newCluster(t, changes...)}, random: random, mend: func() {}}
	f.admin, f.olga = f.operator(), f.onCall()
	for i := range appliances {
		f.admin.putTo(configOf(i), "old")
	}
	if withLoss {
		d := f.newDesk()
		d.backUp(false)
		f.lose = func() error { return d.acceptLoss() }
	}
	f.plan = ledgerlock.Rollout{ID: f.newID()}
	return f
}

func (f *livingFleet) RingOf(object string) int {
	if f.rings == nil {
		return -1
	}
	return f.rings[object]
}

func (f *livingFleet) Show() []ledgerlock.RolloutStatus { return f.show() }

func (f *livingFleet) Survey() []ledgerlock.Appliance {
	return get(f.olga, func(ctx context.Context) (all []ledgerlock.Appliance, err error) {
		err = f.olga.FleetStatus(ctx, ledgerlock.FleetQuery{Match: "fleet/*/config", Memory: &f.memory}, func(a ledgerlock.Appliance) { all = append(all, a) })
		return all, err
	})
}

func (f *livingFleet) Start(spec ledgerlock.Rollout, appliances []int, ended func(ledgerlock.RolloutCounts, error)) func() {
	f.only(appliances...)
	spec.ID, spec.Prefix, spec.All, spec.Objects, spec.Contents, spec.Patience = f.plan.ID, "fleet/", f.plan.All, f.plan.Objects, []byte("new"), 5*time.Second
	k := f.operator()
	k.process.Go(func() { ended(k.Rollout(k.process.Context(), spec)) })
	return k.process.Kill
}

func (f *livingFleet) Mend() {
	f.mend()
	f.mend = func() {}
}

func (f *livingFleet) Disturb() {
	f.Mend()
	switch s := f.nodes[f.random.IntN(len(f.nodes))]; f.random.IntN(3) {
	case 0:
		s.restart()
	case 1:
		f.mend = s.process.Pause()
	default:
		s.kill()
		f.mend = s.start
	}
}

func (f *livingFleet) Lose() {
	each(f.nodes, (*server).kill)
	f.a.start()
	must.Equal(f.t, f.a.joins(), true)
	must.Do(f.lose())
}

// Boot runs a stand-in for the agent, which starts afresh after any error. It never withdraws a hold,
// as the agents of the previous release don't, so the waves must be right without that.
func (f *livingFleet) Boot(i int, a *rollouts.Appliance, clone bool) func() {
	id, place := applianceNumber(i), f.newPlace()
	profile := &ledgerlock.Profile{Credentials: f.issue(id), Addresses: []string{"a", "b", "c"}}
	agent := livingAgent{truth: a, clone: clone, config: configOf(i), report: fmt.Sprintf("fleet/a%d/status", i), now: f.Now}
	m := f.NewMachine(fmt.Sprint("appliance", i))
	agent.cutOff = func() { each(f.nodes, func(s *server) { f.Part(m, s.Machine) }) }
	p := m.Start(id, func(p *machine.Process) {
		for clone || !a.IsDead() {
			var markerContents setup.MarkerContents
			k := must.Get(ledgerlock.New(profile, func(s *setup.Client) {
				s.Runtime, s.Network, s.Dir, s.Place = p, p, p.Dir(f.NewDisk("state")), place
				s.Agent, s.OnMarkers = fleet.ReportMarker(agent.report, agent.config), func(m setup.MarkerContents) { markerContents = m }
				s.Told = func(string) uint32 { return math.MaxUint32 }
			}))
			agent.run(p, k, markerContents)
			if _ = k.Close(); !host.Sleep(p.Context(), p, time.Second) {
				return
			}
		}
	})
	if f.random.IntN(2) == 0 {
		return p.PowerOff
	}
	return p.Kill
}

type livingAgent struct {
	truth          *rollouts.Appliance
	clone          bool
	config, report string
	now            func() time.Duration
	cutOff         func()
}

func (a livingAgent) run(p *machine.Process, k *ledgerlock.Client, markerContents setup.MarkerContents) {
	ctx := p.Context()
	marker, err := markerContents(ctx, a.report, a.config)
	if err == nil {
		_, err = k.Put(ctx, fleet.ReportMarker(a.report, a.config), marker)
	}
	var head ledgerlock.Value
	watching := true
	p.Go(func() {
		for value, err := range k.Watch(ctx, a.config, ledgerlock.Head{}, ledgerlock.OnlyNewest(), ledgerlock.WithHeartbeat(time.Second)) {
			if head, watching = value, err == nil; !watching {
				return
			}
		}
	})
	for told, toldAt := (fleet.Outcome{}), a.now(); err == nil && host.Sleep(ctx, p, 300*time.Millisecond) && watching; {
		o := fleet.Outcome{Status: a.take(string(head.Contents)), Version: head.Head().Version, Hash: head.Head().Hash, ID: head.Verdict.ID, NamesWatches: true}
		if o.Status == fleet.Silent {
			a.cutOff()
			return
		} else if restates := o.Status == fleet.Failed && a.now() > toldAt+3*time.Second; o == told && !restates || o.Version == 0 {
			continue
		}
		told, toldAt = o, a.now()
		_, err = k.Update(ctx, a.report, []byte("report"), func(current ledgerlock.Value) ([]byte, error) {
			if next := fleet.AddToReport(current.Contents, a.config, o); next != nil {
				return next, nil
			}
			return current.Contents, nil
		})
	}
}

// take installs some contents, unless the file is held, and returns what the agent then reports.
func (a livingAgent) take(contents string) fleet.State {
	if a.truth.Held && !a.clone {
		return fleet.Held
	} else if contents != "new" {
		return fleet.Applied
	}
	if a.truth.Take(a.now(), a.clone); a.clone {
		return fleet.Applied
	}
	return map[rollouts.Fate]fleet.State{rollouts.Applies: fleet.Applied, rollouts.Fails: fleet.Failed, rollouts.IsCutOff: fleet.Silent}[a.truth.Fate]
}

// The flag -seed gives other runs.
func TestNoWavePassesHarmWhateverTheAppliancesAndNodesDo(t *testing.T) {
	for i := range uint64(8) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			random, withLoss := rand.New(rand.NewPCG(*seed, i)), i%4 == 3
			newFleet := func(appliances int) rollouts.Fleet { return newLivingFleet(t, random, appliances, withLoss) }
			t.Logf("%+v", rollouts.PlayLives(t, newFleet, random, 60, withLoss))
		})
	}
}
