package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
)

// only narrows the next runs to some appliances. With none, they take all again.
func (f *fleetRig) only(appliances ...int) {
	f.plan.All, f.plan.Objects = len(appliances) == 0, nil
	for _, i := range appliances {
		f.plan.Objects = append(f.plan.Objects, configOf(i))
	}
}

// startUntilWatching starts a run, and returns once it watches a wave.
func (f *fleetRig) startUntilWatching(wave int) *pending[ledgerlock.RolloutCounts] {
	watching := false
	f.plan.Progress = func(n ledgerlock.RolloutCounts) { watching = n.Watching && n.Wave == wave }
	running := f.startRun(f.operator())
	f.plan.Progress = nil
	must.Equal(f.t, f.RunUntil(time.Minute, func() bool { return watching }), true)
	return running
}

func TestAnApplianceIsNotOffIfANodeMayHaveSeenItReturn(t *testing.T) {
	for name, fault := range map[string]func(*fleetRig){
		"a node is down":    func(f *fleetRig) { f.nodes[2].kill() },
		"the nodes restart": func(f *fleetRig) { each(f.nodes, (*server).restart) },
		"they restarted long ago": func(f *fleetRig) {
			each(f.nodes, (*server).restart)
			f.RunFor(11 * time.Minute)
		},
	} {
		for _, neverSeen := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", neverSeen), func(t *testing.T) {
				f := newFleetRig(t, rollouts.IsOff, rollouts.IsOff, rollouts.Applies)
				if neverSeen {
					each(f.nodes, (*server).restart)
					f.RunFor(11 * time.Minute)
				}
				f.runs(ledgerlock.StoppedUnproven, "off off pending")
				f.startAgent(0, rollouts.Applies)
				f.startAgent(1, rollouts.IsCutOff)
				f.RunFor(2 * overdue)
				fault(f)
				f.runs(ledgerlock.StoppedSilent, "applied silent:maybe_off pending")
			})
		}
	}
}

func TestAReturnAfterTheLastRunIsShown(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.Applies)
	f.runs("", "applied off applied")
	f.startAgent(1, rollouts.IsCutOff)
	f.RunFor(2 * overdue)
	f.shows("applied silent applied")
}

func TestAnAgentThatCanGetAVersionUnseenIsNeverOff(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.Applies)
	f.earlier = true
	agent := f.startAgent(1, rollouts.IsOff)
	f.RunFor(time.Second)
	agent.Kill()
	f.runs(ledgerlock.StoppedSilent, "applied silent:maybe_off pending")
}

func TestAHeldApplianceThatLosesContactIsSilent(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsHeld, rollouts.Applies)
	f.plan.Watch = 2 * time.Second
	running := f.startUntilWatching(1)
	f.agents[1].PowerOff()
	must.Equal(t, f.finish(running).Stopped, ledgerlock.StoppedSilent)
	f.shows("applied silent:after_hold pending")
}

func TestAWatchNeedsAHeartbeatFromEveryWave(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Applies)
	f.plan.Waves, f.plan.Watch = []ledgerlock.RolloutWave{{Objects: 1}, {Objects: 2}, {Percent: 100}}, 2*time.Second
	running := f.startUntilWatching(2)
	f.agents[0].PowerOff()
	must.Equal(t, f.finish(running).Stopped, ledgerlock.StoppedSilent)
	f.shows("silent:after_applying applied pending")
}

func TestAClonesSuccessPassesNoWave(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Applies)
	clone := f.startAgent(1, rollouts.Applies)
	f.RunFor(overdue)
	f.runs(ledgerlock.StoppedSilent, "applied silent:cloned pending")
	clone.Kill()
	f.runs("", "applied applied applied")
}

func TestCanariesThatFillNoWaveExactlyMustPassToo(t *testing.T) {
	for _, first := range [][]ledgerlock.RolloutWave{nil, {{Percent: 100}}} {
		f := newFleetRig(t, rollouts.Applies, rollouts.IsCutOff, rollouts.IsCutOff, rollouts.Applies)
		f.only(1, 2)
		f.plan.Waves = first
		f.finish(f.startRun(f.operator()))
		f.only()
		f.plan.Waves, f.plan.MaxFailed = []ledgerlock.RolloutWave{{Objects: 1}, {Percent: 100}}, 5
		f.runs(ledgerlock.StoppedSilent, "pending silent silent pending")
	}
}

func TestACanaryFromBeforeThePlanMustPassToo(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Applies, rollouts.Fails)
	get(f.admin, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return f.admin.Put(ctx, configOf(3), f.plan.Contents, withID(f.plan.ID))
	})
	f.runs(ledgerlock.StoppedFailed, "pending pending pending failed")
}

func TestARunCountsTheFailuresOfOneThatBeganAfterIt(t *testing.T) {
	for _, own := range [][]int{nil, {0, 1, 2}} {
		f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Applies, rollouts.Fails)
		f.only(own...)
		f.plan.Watch = 20 * time.Second
		running := f.startUntilWatching(1)
		f.only(3)
		f.plan.Watch = time.Second
		f.runs(ledgerlock.StoppedFailed, "applied applied pending failed")
		must.Equal(t, f.finish(running).Stopped, ledgerlock.StoppedFailed)
		f.shows("applied applied pending failed")
	}
}

func TestMovedObjectsTakeNoRoundsOfASmallWave(t *testing.T) {
	w := newWaveRig(t, 60)
	w.plan.PlanOnly = true
	must.Get(w.newClient().rollout(w.plan).wait())
	for _, name := range w.plan.Objects {
		w.agents.putTo(name, "hotfix")
	}
	rounds := map[int]bool{}
	w.plan.PlanOnly, w.plan.Progress = false, func(n ledgerlock.RolloutCounts) { rounds[n.Moved] = true }
	must.Equal(t, must.Get(w.newClient().rollout(w.plan).wait()).Moved, 60)
	must.Equal(t, len(rounds) < 5, true)
}

func TestAWaveWaitsForTheTrialOfTheVersionBefore(t *testing.T) {
	newFleetRig(t, rollouts.IsStillOnTrial, rollouts.Applies, rollouts.Applies).runs("", "applied applied applied")
}

func TestAWaveWaitsForTrialsThatAreLongerThanItsPatience(t *testing.T) {
	newFleetRig(t, rollouts.Confirms, rollouts.Applies, rollouts.Confirms).runs("", "applied applied applied")
	newFleetRig(t, rollouts.IsCutOffOnTrial, rollouts.Applies, rollouts.Applies).runs(ledgerlock.StoppedSilent, "silent:unconfirmed applied pending")
}
