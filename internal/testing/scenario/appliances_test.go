package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// overdue is enough for the nodes to miss a simulated agent's heartbeat.
const overdue = 10 * time.Second

// fleetRig is appliances whose agents follow their objects and report as real ones do, and a rollout to them.
type fleetRig struct {
	*cluster
	admin  *client
	plan   ledgerlock.Rollout
	agents []*machine.Process
	places uint64
	// earlier makes the agents that start from now on leave their names out of their watches, as earlier releases do.
	earlier bool
	// held has the appliances that a technician holds now, whatever their fates.
	held map[int]bool
}

func configOf(i int) string { return fmt.Sprintf("fleet/a%d/config", i) }

func applianceNumber(i int) pki.Identity {
	return pki.Identity{Role: pki.Client, Name: fmt.Sprint("a", i), Read: []string{configOf(i)}, Write: []string{fmt.Sprintf("fleet/a%d/status", i)}}
}

func newFleetRig(t *testing.T, fates ...rollouts.Fate) *fleetRig {
	f := &fleetRig{cluster: newCluster(t)}
	f.admin = f.operator()
	for i, fate := range fates {
		f.admin.putTo(configOf(i), "old")
		f.agents = append(f.agents, f.startAgent(i, fate))
	}
	f.RunFor(time.Second)
	for i, fate := range fates {
		if fate == rollouts.IsOff {
			f.agents[i].Kill()
		}
	}
	f.RunFor(100 * time.Millisecond)
	f.plan = ledgerlock.Rollout{ID: f.newID(), Prefix: "fleet/", All: true, Contents: []byte("new"), Patience: 4 * time.Second}
	f.plan.Waves = []ledgerlock.RolloutWave{{Objects: 2}, {Percent: 100}}
	return f
}

func (f *fleetRig) operator() *client { return f.newClientOn(adminID, f.NewDisk("state")) }

// startAgent boots an appliance.
func (f *fleetRig) startAgent(i int, fate rollouts.Fate) *machine.Process {
	return f.startAgentAt(f.newPlace(), i, "status", fate)
}

func (f *fleetRig) newPlace() *pb.Place {
	f.places++
	return &pb.Place{Machine: f.places, Process: f.places}
}

// startAgentAt starts an agent that applies every version but the rollout's, where it meets its fate.
func (f *fleetRig) startAgentAt(place *pb.Place, i int, reportName string, fate rollouts.Fate) *machine.Process {
	id, m := applianceNumber(i), f.NewMachine(fmt.Sprint("appliance", i))
	profile, disk := &ledgerlock.Profile{Credentials: f.issue(id), Addresses: []string{"a", "b", "c"}}, f.NewDisk("state")
	config, report := configOf(i), fmt.Sprintf("fleet/a%d/%s", i, reportName)
	named := !f.earlier
	cutOff := func() { each(f.nodes, func(s *server) { f.Part(m, s.Machine) }) }
	return m.Start(id, func(p *machine.Process) {
		var markerContents setup.MarkerContents
		k := must.Get(ledgerlock.New(profile, func(s *setup.Client) {
			s.Runtime, s.Network, s.Dir, s.Place, s.OnMarkers = p, p, p.Dir(disk), place, func(m setup.MarkerContents) { markerContents = m }
			if named {
				s.Agent = fleet.ReportMarker(report, config)
			}
		}))
		ctx, marker, heartbeat := p.Context(), fleet.ReportMarker(report, config), ledgerlock.WithHeartbeat(time.Second)
		must.Get(k.Put(ctx, marker, must.Get(markerContents(ctx, report, config))))
		p.Go(func() { keepWatching(ctx, k, marker, heartbeat) })
		var reported []byte
		for value, err := range k.Watch(ctx, config, ledgerlock.Head{}, ledgerlock.OnlyNewest(), heartbeat) {
			tell := func(o fleet.Outcome) {
				o.Version, o.Hash, o.ID, o.NamesWatches = value.Head().Version, value.Head().Hash, value.Verdict.ID, named
				reported = fleet.AddToReport(reported, config, o)
				must.Get(k.Put(ctx, report, reported))
			}
			switch {
			case err != nil:
			case f.held[i]:
				tell(fleet.Outcome{Status: fleet.Held})
			case string(value.Contents) != "new" && fate == rollouts.IsStillOnTrial:
				meet(fate, tell, cutOff, func() { host.Sleep(ctx, p, time.Second) })
			case string(value.Contents) != "new":
				tell(fleet.Outcome{Status: fleet.Applied})
			default:
				if fate == rollouts.Fails { // A run stops at a failure, and counts only the successes that have come before that.
					host.Sleep(ctx, p, 2*moment)
				}
				meet(fate, tell, cutOff, func() { host.Sleep(ctx, p, time.Second) })
			}
		}
	})
}

func keepWatching(ctx context.Context, k *ledgerlock.Client, object string, options ...ledgerlock.WatchOption) {
	for _, err := range k.Watch(ctx, object, ledgerlock.Head{}, options...) {
		if err != nil {
			return
		}
	}
}

// window is how long an appliance waits for its own. That is several times a run's patience.
const window = 20 * time.Second

func meet(fate rollouts.Fate, tell func(fleet.Outcome), cutOff, wait func()) {
	if fate == rollouts.Applies || fate == rollouts.RollsBackLate || fate == rollouts.IsCutOffLate {
		tell(fleet.Outcome{Status: fleet.Applied})
		wait()
	}
	if fate == rollouts.Confirms || fate == rollouts.IsStillOnTrial || fate == rollouts.IsCutOffOnTrial {
		const trial = 7 // These seconds are more than a run's patience.
		tell(fleet.Outcome{Status: fleet.Confirming, ConfirmWithin: trial})
		for range trial {
			wait()
		}
	}
	if fate == rollouts.WaitsForWindow || fate == rollouts.FailsInWindow || fate == rollouts.IsCutOffInWindow {
		tell(fleet.Outcome{Status: fleet.Scheduled})
		for range window / time.Second {
			wait()
		}
	}
	switch fate {
	case rollouts.Confirms, rollouts.IsStillOnTrial, rollouts.WaitsForWindow:
		tell(fleet.Outcome{Status: fleet.Applied})
	case rollouts.IsHeld:
		tell(fleet.Outcome{Status: fleet.Held})
	case rollouts.Fails, rollouts.FailsInWindow:
		tell(fleet.Outcome{Status: fleet.Failed})
	case rollouts.RollsBack, rollouts.RollsBackLate:
		tell(fleet.Outcome{Status: fleet.Failed, RolledBack: true, BackTo: 1})
	case rollouts.IsCutOff, rollouts.IsCutOffLate, rollouts.IsCutOffOnTrial, rollouts.IsCutOffInWindow:
		cutOff()
	case rollouts.Applies, rollouts.IsOff:
	}
}

// startRun starts the rollout on a machine, and gives it all the time that it needs.
func (f *fleetRig) startRun(k *client) *pending[ledgerlock.RolloutCounts] {
	plan := f.plan
	return begin(k, func(context.Context) (ledgerlock.RolloutCounts, error) { return k.Rollout(k.process.Context(), plan) })
}

func (f *fleetRig) finish(running *pending[ledgerlock.RolloutCounts]) ledgerlock.RolloutCounts {
	f.RunUntil(3*time.Minute, func() bool { return running.done })
	return must.Get(running.wait())
}

// runs takes the rollout up on a new machine, and requires why it stops, and what any machine then shows.
func (f *fleetRig) runs(stopped ledgerlock.RolloutStop, shown string) {
	f.t.Helper()
	n := f.finish(f.startRun(f.operator()))
	f.shows(shown)
	must.Equal(f.t, n.Stopped, stopped)
	count := func(word string) int { return strings.Count(" "+shown, " "+word) }
	must.Equal(f.t, fmt.Sprint(n.Applied, n.Failed, n.Silent, n.Off, n.Held), fmt.Sprint(count("applied"), count("failed"), count("silent"), count("off"), count("held")))
}

func (f *fleetRig) show() []ledgerlock.RolloutStatus {
	return get(f.admin, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return f.admin.ShowRollout(ctx, ledgerlock.RolloutQuery{ID: f.plan.ID})
	}).Objects
}

func (f *fleetRig) shows(want string) {
	f.t.Helper()
	var words []string
	for _, o := range f.show() {
		switch {
		case o.State != ledgerlock.RolloutCommitted:
			words = append(words, string(o.State))
		case o.RolledBack:
			words = append(words, string(o.Report)+":rolled_back")
		default:
			words = append(words, strings.TrimSuffix(fmt.Sprint(o.Report, ":", o.Silence), ":"))
		}
	}
	must.Equal(f.t, strings.Join(words, " "), want)
}

func (k *client) appliances() []ledgerlock.Appliance {
	return get(k, func(ctx context.Context) (all []ledgerlock.Appliance, err error) {
		err = k.FleetStatus(ctx, ledgerlock.FleetQuery{}, func(a ledgerlock.Appliance) { all = append(all, a) })
		return all, err
	})
}

// contactsAre requires each agent's presence. A question mark follows if its last contact is not known.
func (f *fleetRig) contactsAre(want string) {
	f.t.Helper()
	var words []string
	for _, a := range f.operator().appliances() {
		word := string(a.Presence)
		if a.LastContact.IsZero() {
			word += "?"
		}
		if a.Cloned {
			word += ":cloned"
		}
		words = append(words, word)
	}
	must.Equal(f.t, strings.Join(words, " "), want)
}
