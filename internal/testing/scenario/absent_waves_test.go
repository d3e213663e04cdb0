package scenario

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
)

func TestOnlyFailedAndSilentAppliancesCount(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.IsHeld, rollouts.RollsBack, rollouts.IsCutOff, rollouts.Applies)
	f.plan.Waves[0].Objects, f.plan.MaxFailed = 5, 1
	f.runs(ledgerlock.StoppedSilent, "applied off held failed:rolled_back silent pending")
	f.RunFor(overdue) // The nodes now say the same of the second and the fifth.
	f.runs(ledgerlock.StoppedSilent, "applied off held failed:rolled_back silent pending")
	f.plan.MaxFailed = 2
	f.runs("", "applied off held failed:rolled_back silent applied")
	each(f.nodes, (*server).restart) // Nobody knows any more whether the second has been back.
	f.runs(ledgerlock.StoppedSilent, "applied silent:maybe_off held failed:rolled_back silent applied")
}

func TestAWaveThatNobodyHasAppliedDoesNotPass(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.IsHeld, rollouts.Fails, rollouts.Applies, rollouts.Applies)
	f.plan.Waves, f.plan.MaxFailed = []ledgerlock.RolloutWave{{Objects: 1}, {Objects: 4}, {Percent: 100}}, 6
	for range 2 {
		f.runs(ledgerlock.StoppedUnproven, "applied off held failed pending pending")
	}
	f.plan.Waves[1].Objects = 5
	f.runs("", "applied off held failed applied applied")
}

func TestAWaveExcusesNobodyOfWhomTheNodesCannotSay(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.Applies)
	resume := f.nodes[2].process.Pause()
	f.RunFor(overdue)
	f.plan.Patience = 30 * time.Second // Each question waits for that node.
	f.runs(ledgerlock.StoppedSilent, "applied silent:maybe_off pending")
	resume()
	f.RunFor(overdue)
	f.runs(ledgerlock.StoppedSilent, "applied silent:maybe_off pending")
}

func TestAfterARestartAWaveExcusesAnApplianceOnceTheNodesSayThatItIsOff(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.Applies)
	each(f.nodes, (*server).restart)
	f.runs(ledgerlock.StoppedSilent, "applied silent:maybe_off pending")
	f.RunFor(11 * time.Minute) // The nodes can now say that it is off, and that it has been since before its commit.
	f.runs("", "applied off applied")
}

func TestARestartOfTheNodesExcusesNoAgentOfAnEarlierRelease(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.Applies)
	f.earlier = true
	agent := f.startAgent(1, rollouts.IsOff)
	f.RunFor(time.Second)
	agent.Kill()
	each(f.nodes, (*server).restart)
	f.runs(ledgerlock.StoppedSilent, "applied silent:maybe_off pending")
}

func TestAnApplianceThatNoticesARestartLateIsNotExcusedOnceItIsCutOff(t *testing.T) {
	f := newFleetRig(t, rollouts.IsOff, rollouts.IsCutOff, rollouts.Applies)
	resume := f.agents[1].Pause()
	each(f.nodes, (*server).restart)
	f.runs(ledgerlock.StoppedSilent, "silent:maybe_off silent:maybe_off pending")
	resume()
	f.startAgent(0, rollouts.Applies)
	f.RunFor(2 * overdue)
	f.runs(ledgerlock.StoppedSilent, "applied silent pending")
}

func TestAnApplianceThatReturnsAndIsCutOffBetweenTwoRunsIsSilent(t *testing.T) {
	f := newFleetRig(t, rollouts.IsOff, rollouts.IsOff, rollouts.Applies)
	f.runs(ledgerlock.StoppedUnproven, "off off pending")
	f.startAgent(0, rollouts.Applies)
	f.startAgent(1, rollouts.IsCutOff)
	f.RunFor(2 * overdue)
	f.runs(ledgerlock.StoppedSilent, "applied silent pending")
}

func TestAProfileThatCannotRecordAWaveExcusesNobody(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.Applies)
	f.plan.PlanOnly = true
	f.finish(f.startRun(f.admin))
	f.plan.PlanOnly, f.plan.All, f.plan.Objects = false, false, []string{configOf(0), configOf(1), configOf(2)}
	region := f.newClientOn(pki.Identity{Role: pki.Client, Name: "region", Read: []string{"fleet/"}, Write: []string{"fleet/a"}, Rollouts: true}, f.NewDisk("state"))
	must.Equal(t, f.finish(f.startRun(region)).Stopped, ledgerlock.StoppedSilent)
	f.shows("applied silent pending")
}

func TestAnApplianceThatReturnsOwesAReport(t *testing.T) {
	f := newFleetRig(t, rollouts.IsOff, rollouts.IsOff, rollouts.Applies)
	f.runs(ledgerlock.StoppedUnproven, "off off pending")
	f.startAgent(0, rollouts.Applies)
	f.startAgent(1, rollouts.IsCutOff)
	f.RunFor(time.Second)
	f.runs(ledgerlock.StoppedSilent, "applied silent pending")
	f.RunFor(overdue)
	f.runs(ledgerlock.StoppedSilent, "applied silent pending")
	each(f.nodes, (*server).restart) // Only the record now knows of the return.
	f.runs(ledgerlock.StoppedSilent, "applied silent pending")
}

func TestAWatchedWaveCountsLateHarm(t *testing.T) {
	for fate, shown := range map[rollouts.Fate]string{rollouts.RollsBackLate: "failed:rolled_back", rollouts.IsCutOffLate: "silent:after_applying"} {
		t.Run(string(fate), func(t *testing.T) {
			f := newFleetRig(t, rollouts.Applies, fate, rollouts.Applies)
			f.plan.Watch = 2 * time.Second // That is less than it takes to miss a heartbeat.
			f.runs(ledgerlock.RolloutStop(shown[:len("failed")]), "applied "+shown+" pending")
			f.plan.Watch, f.plan.MaxFailed = 0, 1
			began := f.Now()
			f.runs("", "applied "+shown+" applied")
			must.Equal(t, f.Now()-began > 4*time.Second, true)

			f.agents[2].Kill() // Its wave has passed, and is not watched again.
			f.RunFor(overdue)
			f.runs("", "applied "+shown+" applied")
		})
	}
}

// The slow run stands still at each moment in turn. Meanwhile one appliance returns, and another run cuts it off, with a second.
func TestASlowRunExcusesNobodyThatAnotherHasCutOff(t *testing.T) {
	for moment := range 18 {
		t.Run(fmt.Sprint(moment), func(t *testing.T) {
			f := newFleetRig(t, rollouts.Applies, rollouts.IsCutOff, rollouts.IsOff, rollouts.Applies)
			f.plan.Waves[0].Objects, f.plan.PlanOnly, f.plan.Patience = 3, true, 0
			f.finish(f.startRun(f.admin))
			f.RunFor(3 * time.Second)
			slow, counted, steps := f.operator(), false, 0
			f.plan.PlanOnly, f.plan.Progress = false, func(n ledgerlock.RolloutCounts) { counted = counted || n.Wave > 0 }
			f.startRun(slow)
			f.RunUntil(patience, func() bool { return counted })
			f.RunUntil(patience, func() bool { steps++; return steps > 12*moment })
			resume := slow.process.Pause()

			returned, quick := f.startAgent(2, rollouts.IsCutOff), f.operator()
			f.RunFor(time.Second)
			f.startRun(quick)
			f.RunFor(time.Second)
			quick.process.Kill()
			returned.Kill()
			f.RunFor(overdue)
			resume()
			f.RunFor(time.Second)
			f.shows("applied silent silent pending")
		})
	}
}

// The flag -seed gives other runs.
func TestEveryRunJudgesAWaveAlike(t *testing.T) {
	for i := range uint64(12) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			random := rand.New(rand.NewPCG(*seed, i))
			trial, restarts := rollouts.NewTrial(random), i%3 == 0
			f := newFleetRig(t, trial.Fates...)
			trial.SetTerms(&f.plan)
			if trial.Watched {
				f.plan.Watch = 4 * time.Second
			}
			var alive []*pending[ledgerlock.RolloutCounts]
			for range 8 {
				k := f.operator()
				k.Skew, f.plan.Rate = time.Duration(random.Int64N(int64(2*time.Hour)))-time.Hour, float64(random.IntN(3)*10)
				running := f.startRun(k)
				f.RunFor(time.Duration(random.Int64N(int64(4*time.Second))) >> random.IntN(8))
				if random.IntN(3) > 0 {
					k.process.Kill()
				} else {
					alive = append(alive, running)
				}
				if restarts && random.IntN(6) == 0 {
					f.nodes[random.IntN(len(f.nodes))].restart()
				}
			}
			for _, running := range alive {
				f.RunUntil(3*time.Minute, func() bool { return running.done })
			}
			n := f.finish(f.startRun(f.operator()))
			f.RunFor(overdue) // A failure stops the run while other appliances may still be on trial.
			trial.Judge(t, f.show(), n.Stopped != "", restarts)
		})
	}
}

func TestOnlyTheLastProcessesContactsOutlastARestart(t *testing.T) {
	for _, restored := range []bool{false, true} {
		f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.Applies)
		f.runs("", "applied off applied")
		for _, s := range f.nodes {
			s.stopTime()
			stopped := s.save()
			s.start()
			f.RunFor(overdue)
			if restored { // The process that has run since the snapshot may have seen the appliance.
				s.restore(stopped)
				f.RunFor(overdue)
			}
		}
		if restored {
			f.runs(ledgerlock.StoppedSilent, "applied silent:maybe_off applied")
			continue
		}
		f.runs("", "applied off applied")

		f.a.stopTime()
		f.startAgent(1, rollouts.IsCutOff)
		f.RunFor(2 * overdue)
		f.a.Skew -= time.Hour // It so takes its old contacts for newer ones.
		f.a.start()
		f.RunFor(overdue)
		f.shows("applied silent applied")
	}
}

func TestACrashOfANodeStopsNoRolloutForAnApplianceThatIsOff(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.Applies)
	f.runs("", "applied off applied")
	f.a.restart()
	f.RunFor(11 * time.Minute)
	var broken error
	if n := f.finish(f.startRun(f.operator())); n.Stopped != "" {
		broken = fmt.Errorf("the rollout has stopped, with %d silent", n.Silent)
	}
	known.Issue(t, "node-crash-stops-good-rollout", broken)
}
