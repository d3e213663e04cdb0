package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// waveRig is a rollout in waves of 1, 3 and all objects, and a client that stands in for their agents.
type waveRig struct {
	*cluster
	plan           ledgerlock.Rollout
	agents         *client
	markerContents setup.MarkerContents
}

func newWaveRig(t *testing.T, objects int) *waveRig {
	c := newCluster(t)
	w := &waveRig{cluster: c, plan: c.rolloutPlan(objects), agents: c.newClient()}
	w.plan.Prefix, w.plan.Patience = object, 2*time.Second
	w.plan.Waves = []ledgerlock.RolloutWave{{Objects: 1}, {Objects: 3}, {Percent: 100}}
	for _, name := range w.plan.Objects {
		w.agents.putTo(name, "old")
	}
	w.plan.ID = c.newID()
	return w
}

// receipt is nil unless the rollout has committed to the object with that index.
func (w *waveRig) receipt(i int) *ledgerlock.Receipt {
	return get(w.agents, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return w.agents.Lookup(ctx, w.plan.Objects[i], w.plan.ID)
	}).Receipt
}

func (w *waveRig) committed() (n int) {
	for i := range w.plan.Objects {
		if w.receipt(i) != nil {
			n++
		}
	}
	return n
}

// marker returns what a reader of an object puts in the marker of its report.
func (w *waveRig) marker(report, name string) string {
	if w.markerContents == nil {
		must.Get(ledgerlock.New(&ledgerlock.Profile{Credentials: w.issue(adminID), Addresses: []string{"a"}}, func(s *setup.Client) {
			p := w.agents.process
			s.Runtime, s.Network, s.Dir, s.OnMarkers = p, p, p.Dir(w.NewDisk("agent")), func(m setup.MarkerContents) { w.markerContents = m }
		}))
	}
	return string(get(w.agents, func(ctx context.Context) ([]byte, error) { return w.markerContents(ctx, report, name) }))
}

func (w *waveRig) reportAs(report string, i int, status fleet.State, hash ledgerlock.Hash) {
	name := w.plan.Objects[i]
	w.agents.putTo(fleet.ReportMarker(report, name), w.marker(report, name))
	w.agents.putTo(report, string(fleet.AddToReport(nil, name, fleet.Outcome{Status: status, Version: 2, ID: w.plan.ID, Hash: hash})))
}

// report waits until the rollout has reached an object, and reports on it.
func (w *waveRig) report(i int, status fleet.State) {
	for deadline := w.Now() + patience; w.receipt(i) == nil; w.RunFor(50 * time.Millisecond) {
		if w.Now() > deadline {
			w.t.Fatalf("the rollout never reached object %d", i)
		}
	}
	w.reportAs(w.plan.Objects[i]+"/status", i, status, w.receipt(i).Hash)
}

func (w *waveRig) ends(running *pending[ledgerlock.RolloutCounts], want string) {
	w.t.Helper()
	n := must.Get(running.wait())
	must.Equal(w.t, fmt.Sprintf("%d committed, %d applied, %d failed, %d silent, stopped: %s", n.Committed, n.Applied, n.Failed, n.Silent, n.Stopped), want)
	must.Equal(w.t, w.committed(), n.Committed)
}

func TestNoRunPassesAWaveThatHasNotReported(t *testing.T) {
	w := newWaveRig(t, 6)
	w.plan.Patience = 0
	killRuns := func(most int) {
		for steps := 10; steps < 6000; steps *= 2 {
			first, second, taken := w.newClient(), w.newClient(), 0
			first.rollout(w.plan)
			second.rollout(w.plan)
			w.RunUntil(patience, func() bool { taken++; return taken > steps })
			first.process.Kill()
			second.process.Kill()
		}
		must.Equal(t, w.committed(), most)
	}
	killRuns(1)
	w.report(0, fleet.Applied)
	killRuns(3)
	w.report(1, fleet.Applied)
	killRuns(3)
	w.report(2, fleet.Failed)
	w.ends(w.newClient().rollout(w.plan), "3 committed, 2 applied, 1 failed, 0 silent, stopped: failed")
}

func TestSilentAppliancesCountAgainstTheLimit(t *testing.T) {
	w := newWaveRig(t, 5)
	w.plan.MaxFailed = 1
	w.ends(w.newClient().rollout(w.plan), "1 committed, 0 applied, 0 failed, 1 silent, stopped: silent")
	w.report(0, fleet.Applied)
	w.ends(w.newClient().rollout(w.plan), "3 committed, 1 applied, 0 failed, 2 silent, stopped: silent")
	w.report(1, fleet.Applied)
	running := w.newClient().rollout(w.plan)
	w.report(3, fleet.Applied)
	w.report(4, fleet.Applied)
	w.ends(running, "5 committed, 4 applied, 0 failed, 1 silent, stopped: ")
}

func TestOnlyAReaderOfAVersionCanReportOnIt(t *testing.T) {
	w := newWaveRig(t, 4)
	w.reportAs(object+"a/forged", 0, fleet.Applied, ledgerlock.Hash{1})
	w.reportAs(object+"b/forged", 0, fleet.Failed, ledgerlock.Hash{1})
	w.agents.putTo(fleet.ReportMarker(object+"c/garbage", w.plan.Objects[0]), "")
	w.agents.putTo(object+"c/garbage", "not JSON")
	w.ends(w.newClient().rollout(w.plan), "1 committed, 0 applied, 0 failed, 2 silent, stopped: silent")

	// Of several agents that follow one object, any can fail it.
	for i, status := range []fleet.State{fleet.Applied, fleet.Failed, fleet.Applied} {
		w.reportAs(fmt.Sprint(object, "shared/", i), 0, status, w.receipt(0).Hash)
	}
	w.ends(w.newClient().rollout(w.plan), "1 committed, 2 applied, 1 failed, 2 silent, stopped: failed")
}

func TestAWaveWaitsForNoVersionThatHasBeenReplaced(t *testing.T) {
	w := newWaveRig(t, 4)
	w.plan.Patience = 0
	running := w.newClient().rollout(w.plan)
	w.report(0, fleet.Applied)
	w.report(1, fleet.Applied)
	must.Equal(t, w.receipt(2) != nil, true)
	w.reportOnLater(2, w.agents.putTo(w.plan.Objects[2], "hotfix").Receipt.Head())
	w.report(3, fleet.Applied)
	w.ends(running, "4 committed, 3 applied, 0 failed, 1 silent, stopped: ")
}

func TestASlowWaveStopsBeforeItsEnd(t *testing.T) {
	w := newWaveRig(t, 12)
	w.plan.Waves, w.plan.Rate = []ledgerlock.RolloutWave{{Percent: 100}}, 1
	running := w.newClient().rollout(w.plan)
	w.report(0, fleet.Failed)
	w.ends(running, "5 committed, 0 applied, 1 failed, 4 silent, stopped: failed")
}
