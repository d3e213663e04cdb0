package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
)

func TestEachWaveWaitsForItsWindow(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.WaitsForWindow, rollouts.WaitsForWindow, rollouts.WaitsForWindow)
	f.plan.Waves = []ledgerlock.RolloutWave{{Objects: 2}, {Objects: 3}, {Percent: 100}}
	running := f.startRun(f.operator())
	f.RunFor(window / 2)
	f.shows("applied scheduled pending pending")
	f.RunFor(window)
	f.shows("applied applied scheduled pending")
	must.Equal(t, f.finish(running).Stopped, "")
	f.shows("applied applied applied applied")
}

func TestHarmInAWindowStopsTheRollout(t *testing.T) {
	for _, test := range []struct {
		fate    rollouts.Fate
		stopped ledgerlock.RolloutStop
		shown   string
	}{{rollouts.FailsInWindow, ledgerlock.StoppedFailed, "failed"}, {rollouts.IsCutOffInWindow, ledgerlock.StoppedSilent, "silent:after_scheduling"}} {
		f := newFleetRig(t, rollouts.Applies, test.fate, rollouts.Applies)
		f.plan.Waves = []ledgerlock.RolloutWave{{Objects: 2}, {Percent: 100}}
		f.runs(test.stopped, "applied "+test.shown+" pending")
	}
}

func TestAScheduledApplianceHidesNoSilentOne(t *testing.T) {
	f := newFleetRig(t, rollouts.WaitsForWindow, rollouts.IsCutOff, rollouts.Applies)
	f.plan.Waves = []ledgerlock.RolloutWave{{Objects: 2}, {Percent: 100}}
	f.runs(ledgerlock.StoppedSilent, "scheduled silent pending")
}

func TestAnApplianceMayRestartLongAfterItsWaveBegan(t *testing.T) {
	f := newFleetRig(t, rollouts.WaitsForWindow, rollouts.Applies)
	f.plan.Waves, f.plan.Patience = []ledgerlock.RolloutWave{{Objects: 1}, {Percent: 100}}, 8*time.Second
	running := f.startRun(f.operator())
	f.RunFor(window * 3 / 4)
	f.agents[0].Kill()
	f.RunFor(7 * time.Second)
	f.shows("silent:after_scheduling pending")
	f.startAgent(0, rollouts.Applies)
	must.Equal(t, f.finish(running).Stopped, "")
	f.shows("applied applied")
}
