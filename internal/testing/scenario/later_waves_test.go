package scenario

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// reportOnLater reports on another version than the rollout's.
func (w *waveRig) reportOnLater(i int, head ledgerlock.Head) {
	name := w.plan.Objects[i]
	w.agents.putTo(fleet.ReportMarker(name+"/status", name), w.marker(name+"/status", name))
	w.agents.putTo(name+"/status", string(fleet.AddToReport(nil, name, fleet.Outcome{Status: fleet.Applied, Version: head.Version, ID: w.newID(), Hash: head.Hash})))
}

func (w *waveRig) stopAtAFailedCanary() {
	running := w.newClient().rollout(w.plan)
	w.report(0, fleet.Failed)
	w.ends(running, "1 committed, 0 applied, 1 failed, 0 silent, stopped: failed")
}

func TestARunWithoutWavesTakesThoseOfThePlan(t *testing.T) {
	w := newWaveRig(t, 4)
	planned := w.plan
	planned.PlanOnly = true
	must.Get(w.newClient().rollout(planned).wait())
	w.stopAtAFailedCanary()
	w.plan.Waves = nil
	w.ends(w.newClient().rollout(w.plan), "1 committed, 0 applied, 1 failed, 0 silent, stopped: failed")
}

func TestARolloutThatHasHadWavesKeepsThem(t *testing.T) {
	w := newWaveRig(t, 4)
	rest := w.plan
	rest.Waves, rest.PlanOnly = nil, true
	must.Get(w.newClient().rollout(rest).wait())
	w.stopAtAFailedCanary()
	rest.PlanOnly = false
	_, err := w.newClient().rollout(rest).wait()
	must.Fail(t, err, "went in waves")
	must.Equal(t, w.committed(), 1)
}

func TestWavesCountTheCanariesOfOtherRuns(t *testing.T) {
	w := newWaveRig(t, 4)
	w.stopAtAFailedCanary()
	w.plan.Objects = w.plan.Objects[3:]
	n := must.Get(w.newClient().rollout(w.plan).wait())
	must.Equal(t, fmt.Sprint(n.Committed, n.Failed, " ", n.Stopped), "0 1 failed")
}

func TestAHotfixDoesNotExcuseASilentCanary(t *testing.T) {
	w := newWaveRig(t, 4)
	running := w.newClient().rollout(w.plan)
	w.report(0, fleet.Applied)
	w.report(1, fleet.Applied)
	const stopped = "3 committed, 2 applied, 0 failed, 1 silent, stopped: silent"
	w.ends(running, stopped)
	hotfix := w.agents.putTo(w.plan.Objects[2], "hotfix").Receipt.Head()
	w.ends(w.newClient().rollout(w.plan), stopped)
	w.reportOnLater(2, ledgerlock.Head{Version: hotfix.Version, Hash: ledgerlock.Hash{1}}) // Anyone could say that.
	w.ends(w.newClient().rollout(w.plan), stopped)

	w.reportOnLater(2, hotfix)
	running = w.newClient().rollout(w.plan)
	w.report(3, fleet.Applied)
	w.ends(running, "4 committed, 3 applied, 0 failed, 1 silent, stopped: ")
}

func TestACanaryThatSkipsToAHotfixProvesNothing(t *testing.T) {
	w := newWaveRig(t, 2)
	w.ends(w.newClient().rollout(w.plan), "1 committed, 0 applied, 0 failed, 1 silent, stopped: silent")
	w.reportOnLater(0, w.agents.putTo(w.plan.Objects[0], "hotfix").Receipt.Head())
	w.ends(w.newClient().rollout(w.plan), "1 committed, 0 applied, 0 failed, 1 silent, stopped: unproven")
	w.plan.Waves = w.plan.Waves[1:]
	running := w.newClient().rollout(w.plan)
	w.report(1, fleet.Applied)
	w.ends(running, "2 committed, 1 applied, 0 failed, 1 silent, stopped: ")
}

func TestAWaveWaitsForEveryAgentOfAnObject(t *testing.T) {
	w := newWaveRig(t, 2)
	name := w.plan.Objects[0]
	reportOnOld := func(report, marker string, hash ledgerlock.Hash) {
		w.agents.putTo(fleet.ReportMarker(report, name), marker)
		w.agents.putTo(report, string(fleet.AddToReport(nil, name, fleet.Outcome{Status: fleet.Applied, Version: 1, ID: w.newID(), Hash: hash})))
	}
	reportOnOld(name+"/second", w.marker(name+"/second", name), get(w.agents, func(ctx context.Context) (ledgerlock.Head, error) { return w.agents.Head(ctx, name) }).Hash)
	reportOnOld(name+"/forged", name, ledgerlock.Hash{1})
	running := w.newClient().rollout(w.plan)
	w.report(0, fleet.Applied)
	w.ends(running, "1 committed, 1 applied, 0 failed, 1 silent, stopped: silent")

	w.reportAs(name+"/second", 0, fleet.Applied, w.receipt(0).Hash)
	running = w.newClient().rollout(w.plan)
	w.report(1, fleet.Applied)
	w.ends(running, "2 committed, 3 applied, 0 failed, 0 silent, stopped: ")
}

func TestAWaveWaitsForAnAgentsFirstReport(t *testing.T) {
	w := newWaveRig(t, 2)
	name, report := w.plan.Objects[0], w.plan.Objects[0]+"/second"
	marker := w.marker(report, name)
	w.agents.putTo(fleet.ReportMarker(report, name), marker)
	w.agents.putTo(fleet.ReportMarker(name+"/forged", name), marker)
	w.agents.putTo(fleet.ReportMarker(name+"/status", name), w.marker(name+"/status", name))
	running := w.newClient().rollout(w.plan)
	w.report(0, fleet.Applied)
	w.ends(running, "1 committed, 1 applied, 0 failed, 1 silent, stopped: silent")

	w.agents.putTo(report, "its agent has been retired")
	get(w.agents, func(ctx context.Context) (ledgerlock.Verdict, error) { return w.agents.Delete(ctx, report) })
	running = w.newClient().rollout(w.plan)
	w.report(1, fleet.Applied)
	w.ends(running, "2 committed, 2 applied, 0 failed, 0 silent, stopped: ")
}

func TestWavesKeepToTheRate(t *testing.T) {
	w := newWaveRig(t, 2)
	var times []time.Duration
	w.plan.Waves, w.plan.Rate = []ledgerlock.RolloutWave{{Percent: 100}}, 0.2
	w.plan.Each = func(ledgerlock.Verdict) { times = append(times, w.Now()) }
	w.ends(w.newClient().rollout(w.plan), "2 committed, 0 applied, 0 failed, 2 silent, stopped: silent")
	if took := times[1] - times[0]; took < 4*time.Second {
		t.Fatalf("two commits that should be 5 s apart took %s", took)
	}
}

func TestADryRunDoesNotPromiseCommitsUnderAnIDThatIsTooOld(t *testing.T) {
	c := newCluster(t, retaining)
	unplanned := ledgerlock.Rollout{ID: c.newID(), Objects: []string{object}, Contents: []byte("v1"), DryRun: true}
	c.fill(1, 5)
	planned := ledgerlock.Rollout{ID: c.newID(), Objects: []string{object}, Contents: []byte("v1"), PlanOnly: true}
	must.Get(c.newClient().rollout(planned).wait())
	c.RunFor(4 * keepHistory)
	_, err := c.newClient().rollout(unplanned).wait()
	must.Equal(t, errors.Is(err, ledgerlock.ErrTooOld), true)
	planned.PlanOnly, planned.DryRun = false, true
	n := must.Get(c.newClient().rollout(planned).wait())
	must.Equal(t, fmt.Sprint(n.Unknown, n.TooOld, n.Unsent), "1 1 0")
}

// A client that may only follow an object knows the hashes of its versions.
func TestAVersionsHashIsNoRightToReportOnIt(t *testing.T) {
	w := newWaveRig(t, 1)
	name := w.plan.Objects[0]
	w.ends(w.newClient().rollout(w.plan), "1 committed, 0 applied, 0 failed, 1 silent, stopped: silent")
	for _, status := range []fleet.State{fleet.Applied, fleet.Failed} {
		w.reportAs(name+"/forged", 0, status, w.receipt(0).Hash)
		w.agents.putTo(fleet.ReportMarker(name+"/forged", name), name)
		w.ends(w.newClient().rollout(w.plan), "1 committed, 0 applied, 0 failed, 1 silent, stopped: silent")
		must.Equal(t, w.agents.applianceStates(), "")
	}
}

func TestLaterVersionsEraseNoOutcome(t *testing.T) {
	for status, want := range map[fleet.State]string{
		fleet.Failed: "1 committed, 0 applied, 1 failed, 0 silent, stopped: failed", fleet.Applied: "1 committed, 1 applied, 0 failed, 0 silent, stopped: ",
	} {
		w := newWaveRig(t, 1)
		running := w.newClient().rollout(w.plan)
		w.report(0, status)
		w.ends(running, want)
		name, report := w.plan.Objects[0], w.plan.Objects[0]+"/status"
		contents := get(w.agents, func(ctx context.Context) (ledgerlock.Value, error) { return w.agents.Get(ctx, report) }).Contents
		for range 20 {
			later := w.agents.putTo(name, "experiment")
			contents = fleet.AddToReport(contents, name, fleet.Outcome{Status: fleet.Applied, Version: later.Receipt.Version, ID: later.ID, Hash: later.Receipt.Hash})
			w.agents.putTo(report, string(contents))
			w.ends(w.agents.rollout(w.plan), want)
		}
	}
}
