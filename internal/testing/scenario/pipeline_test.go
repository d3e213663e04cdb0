package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// pipelineSite is a rollouts.Site in the simulator.
type pipelineSite struct {
	*fleetRig
	ci, tech *client
	history  [][]rollouts.Version // This is as far as it has been read.
	running  []string
	// followers has the agents of each object, and modes says what they do with a new version.
	followers [][]*machine.Process
	modes     map[int]agentMode
	refused   string // The agents now refuse these contents too, after a while.
}

type agentMode int

const (
	installing agentMode = iota
	holding
	mute
)

func reportOf(object, follower int) string {
	return fmt.Sprintf("fleet/a%d/status%d", object, follower)
}

func newPipelineSite(t *testing.T) *pipelineSite {
	s := &pipelineSite{fleetRig: newFleetRig(t), history: make([][]rollouts.Version, len(rollouts.Followers)), running: make([]string, len(rollouts.Followers))}
	s.ci, s.tech = s.writerNamed("ci", "fleet/"), s.writerNamed("tech", "fleet/")
	s.label(labelled("a0", "ring=canary"), labelled("a1", "ring=canary"))
	s.followers, s.modes = make([][]*machine.Process, len(rollouts.Followers)), map[int]agentMode{}
	for object := range rollouts.Followers {
		s.ci.putTo(configOf(object), "first")
		s.restartAgents(object)
	}
	s.RunFor(time.Second)
	return s
}

func killEach(processes []*machine.Process) {
	for _, p := range processes {
		p.Kill()
	}
}

func (s *pipelineSite) restartAgents(object int) {
	killEach(s.followers[object])
	s.followers[object], s.modes[object] = nil, installing
	for i := range rollouts.Followers[object] {
		s.followers[object] = append(s.followers[object], s.startPickyAgent(object, reportOf(object, i)))
	}
}

func (s *pipelineSite) Hold(object int, switchedOff bool) func() {
	s.modes[object] = holding
	if switchedOff {
		killEach(s.followers[object])
		s.RunFor(overdue)
	}
	return func() { s.restartAgents(object) }
}

func (s *pipelineSite) Impersonate(object int) func() {
	s.modes[object] = mute
	var impostors []*machine.Process
	for i := range rollouts.Followers[object] {
		impostors = append(impostors, s.startImpostor(configOf(object), reportOf(object, i)))
	}
	s.RunFor(time.Second)
	return func() {
		killEach(impostors)
		s.restartAgents(object)
	}
}

// startImpostor writes a report's marker under a name that may write the whole fleet, and then reports each version as applied.
func (f *fleetRig) startImpostor(config, report string) *machine.Process {
	k, w := f.writerNamed("impostor", "fleet/"), &waveRig{cluster: f.cluster, agents: f.admin}
	k.putTo(fleet.ReportMarker(report, config), w.marker(report, config))
	k.process.Go(func() {
		ctx := k.process.Context()
		for value, err := range k.Watch(ctx, config, ledgerlock.Head{}, ledgerlock.OnlyNewest()) {
			must.Do(err)
			o := fleet.Outcome{Status: fleet.Applied, Version: value.Head().Version, Hash: value.Head().Hash, ID: value.Verdict.ID}
			must.Get(k.Put(ctx, report, fleet.AddToReport(nil, config, o)))
		}
	})
	return k.process
}

func (s *pipelineSite) startPickyAgent(object int, report string) *machine.Process {
	id, config := pki.Identity{Role: pki.Client, Name: strings.ReplaceAll(report, "/", "-"), Read: []string{"fleet/"}, Write: []string{report}}, configOf(object)
	profile, disk := &ledgerlock.Profile{Credentials: s.issue(id), Addresses: []string{"a", "b", "c"}}, s.NewDisk("state")
	return s.NewMachine(id.Name).Start(id, func(p *machine.Process) {
		var markerContents setup.MarkerContents
		ctx, marker := p.Context(), fleet.ReportMarker(report, config)
		k := must.Get(ledgerlock.New(profile, func(c *setup.Client) {
			c.Runtime, c.Network, c.Dir, c.Agent, c.OnMarkers = p, p, p.Dir(disk), marker, func(m setup.MarkerContents) { markerContents = m }
		}))
		must.Get(k.Put(ctx, marker, must.Get(markerContents(ctx, report, config))))
		var reported []byte
		var good ledgerlock.Version
		for value, err := range k.Watch(ctx, config, ledgerlock.Head{}, ledgerlock.WithHeartbeat(time.Second)) {
			if err != nil {
				return
			}
			o := fleet.Outcome{Status: fleet.Applied, Version: value.Head().Version, Hash: value.Head().Hash, ID: value.Verdict.ID, NamesWatches: true}
			refuses := string(value.Contents) == s.refused && host.Sleep(ctx, p, time.Second)
			switch {
			case s.modes[object] == mute:
				continue
			case s.modes[object] == holding:
				o.Status = fleet.Held
			case refuses || rollouts.Rejects(string(value.Contents)):
				o.Status, o.RolledBack, o.BackTo = fleet.Failed, true, good
			default:
				good, s.running[object] = o.Version, string(value.Contents)
			}
			reported = fleet.AddToReport(reported, config, o)
			must.Get(k.Put(ctx, report, reported))
		}
	})
}

// filesOf gives each appliance's object its file, as a pipeline does.
func filesOf(spec ledgerlock.Rollout, files ...string) ledgerlock.Rollout {
	spec.Prefix, spec.Match, spec.Contents, spec.SkipUnchanged = "fleet/", "fleet/*/config", nil, true
	spec.ContentsOf = func(object string) ([]byte, error) { return []byte(files[object[len("fleet/a")]-'0']), nil }
	return spec
}

func (s *pipelineSite) NewID() ledgerlock.ID { return s.newID() }

func (s *pipelineSite) Ship(spec ledgerlock.Rollout, files []string, ended func(ledgerlock.RolloutCounts, error)) func() {
	spec.All, spec.Patience = true, 4*time.Second
	k := s.writerNamed("ci", "fleet/")
	k.process.Go(func() { ended(k.Rollout(k.process.Context(), filesOf(spec, files...))) })
	return k.process.Kill
}

func (s *pipelineSite) Hotfix(object int, contents string) { s.tech.putTo(configOf(object), contents) }
func (s *pipelineSite) Running(object int) string          { return s.running[object] }
func (s *pipelineSite) Survey() []ledgerlock.Appliance     { return s.admin.appliances() }

func (s *pipelineSite) Revert(rollout, id ledgerlock.ID) (ledgerlock.RolloutReport, error) {
	return begin(s.ci, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return s.ci.RevertRollout(ctx, ledgerlock.RolloutQuery{ID: rollout, Patience: 2 * time.Second}, id, 0)
	}).wait()
}

func (s *pipelineSite) History(object int) []rollouts.Version {
	w := simulatedWorld{cluster: s.cluster, watcher: s.admin}
	for head := w.Head(configOf(object)); len(s.history[object]) < int(head); {
		s.history[object] = append(s.history[object], w.Read(configOf(object), ledgerlock.Version(len(s.history[object])+1)))
	}
	return s.history[object]
}

func (s *pipelineSite) Show(id ledgerlock.ID) ledgerlock.RolloutReport {
	return get(s.admin, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return s.admin.ShowRollout(ctx, ledgerlock.RolloutQuery{ID: id})
	})
}

// The flag -seed gives other runs.
func TestAPipelinesResultsAreTrueOfItsAppliances(t *testing.T) {
	for i := range uint64(4) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Log(rollouts.PlayPipeline(t, newPipelineSite(t), rand.New(rand.NewPCG(*seed, i)), 32))
		})
	}
}

// ships runs the pipeline under a new ID, and requires how that ends.
func (f *fleetRig) ships(want string, files ...string) {
	f.t.Helper()
	f.plan = filesOf(f.plan, files...)
	f.plan.ID = f.newID()
	f.ends(f.startRun(f.operator()), want)
}

func (f *fleetRig) ends(running *pending[ledgerlock.RolloutCounts], want string) {
	f.t.Helper()
	n := f.finish(running)
	if n.Stopped == ledgerlock.StoppedFailed { // A failure stops the run while other reports may be on their way.
		n.Silent = 0
	}
	must.Equal(f.t, fmt.Sprintf("%d committed, %d failed, %d silent, stopped: %s", n.Committed, n.Failed, n.Silent, n.Stopped), want)
}

func (f *fleetRig) phaseOf(id ledgerlock.ID) fleet.Phase {
	recent := get(f.admin, func(ctx context.Context) ([]ledgerlock.BegunRollout, error) {
		return f.admin.RecentRollouts(ctx, "", 100)
	})
	return recent[slices.IndexFunc(recent, func(r ledgerlock.BegunRollout) bool { return r.ID == id })].State
}

func TestANewIDDoesNotPassTheCanariesOfAStoppedRollout(t *testing.T) {
	for fate, want := range map[rollouts.Fate]string{
		rollouts.Fails: " committed, 1 failed, 0 silent, stopped: failed", rollouts.IsCutOff: " committed, 0 failed, 1 silent, stopped: silent",
	} {
		for _, waves := range []string{"ring=0;100%", "2,100%"} {
			f := newFleetRig(t, rollouts.Applies, fate, rollouts.Applies)
			f.putInRings(0, 0, 1)
			f.setWaves(waves)
			f.ships("2"+want, "new", "new", "new")
			f.RunFor(overdue)
			f.ships("0"+want, "new", "new", "new")
		}
	}
}

func TestANewIDWaitsForTheWindowAndTheWatchOfACancelledRollout(t *testing.T) {
	for fate, want := range map[rollouts.Fate]string{
		rollouts.FailsInWindow: "0 committed, 1 failed, 0 silent, stopped: failed", rollouts.WaitsForWindow: "1 committed, 0 failed, 0 silent, stopped: ",
		rollouts.IsCutOffLate: "0 committed, 0 failed, 1 silent, stopped: silent", rollouts.IsOff: "0 committed, 0 failed, 0 silent, stopped: unproven",
	} {
		f := newFleetRig(t, fate, rollouts.Applies)
		f.putInRings(0, 1)
		f.setWaves("ring=0;100%")
		f.plan = filesOf(f.plan, "new", "new")
		f.plan.Watch = 5 * time.Second
		cancelled := f.operator()
		f.startRun(cancelled)
		f.RunFor(4 * time.Second)
		cancelled.process.Kill()
		f.ships(want, "new", "new")
	}
}

func TestAnApplianceThatIsOffHoldsUpNoLaterRollout(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.Fails, rollouts.Applies)
	f.putInRings(0, 0, 1, 1)
	f.setWaves("ring=0;100%")
	f.plan = filesOf(f.plan, "new", "new", "new", "new")
	must.Equal(t, f.finish(f.startRun(f.operator())).Stopped, ledgerlock.StoppedFailed)
	f.RunFor(time.Second)
	f.shows("applied off failed applied")
	each(f.nodes, (*server).restart)
	f.RunFor(overdue)
	f.ships("1 committed, 0 failed, 0 silent, stopped: ", "new", "new", "mended", "new")
}

func TestARolloutStopsOnceALaterOneHasTakenItBack(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Applies)
	f.plan = filesOf(f.plan, "new", "new", "new")
	f.plan.Watch = 10 * time.Second
	running := f.startUntilWatching(1)
	f.plan.Watch = 0
	f.ships("1 committed, 0 failed, 0 silent, stopped: ", "old", "new", "old")
	f.ends(running, "2 committed, 0 failed, 0 silent, stopped: withdrawn")
}

func TestACanaryThatHasMovedOnVouchesForNoWave(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies)
	f.setWaves("1,100%")
	f.plan.Watch = 10 * time.Second
	running := f.startUntilWatching(1)
	f.admin.putTo(configOf(0), "hotfix")
	f.ends(running, "1 committed, 0 failed, 0 silent, stopped: unproven")
}

func TestARunCountsAnUnchangedObjectThatMovesMeanwhile(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies)
	f.plan = filesOf(f.plan, "new", "old")
	f.plan.Watch = 5 * time.Second
	running := f.startUntilWatching(1)
	f.admin.putTo(configOf(1), "hotfix")
	n := f.finish(running)
	must.Equal(t, fmt.Sprint(n.Objects, n.Committed, n.Moved, n.Unchanged, n.Unknown, n.Outcome()), "2 1 1 0 0 closed")
}

func TestAHotfixInARingThatIsLeftOutStopsNoRepeat(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Applies)
	f.putInRings(0, 0, 1)
	f.setWaves("ring=0;100%")
	f.plan = filesOf(f.plan, "old", "old", "new")
	f.storePlan()
	f.admin.putTo(configOf(0), "hotfix")
	f.ends(f.startRun(f.operator()), "1 committed, 0 failed, 0 silent, stopped: ")
}

func TestANumberAfterARingCountsTheObjectsThatHaveCommitted(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Applies, rollouts.Fails, rollouts.Fails)
	f.putInRings(0, 0, 0, 1, 1)
	f.setWaves("ring=0;2;100%")
	f.storePlan()
	f.admin.putTo(configOf(1), "hotfix")
	f.admin.putTo(configOf(2), "hotfix")
	f.runs(ledgerlock.StoppedFailed, "applied moved moved failed pending")
}

func TestALaterRingsCommitDoesNotVouchForTheCanaries(t *testing.T) {
	f := newFleetRig(t, rollouts.IsHeld, rollouts.Applies, rollouts.Applies)
	f.putInRings(0, 1, 1)
	for _, i := range []int{0, 1} {
		get(f.admin, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return f.admin.Put(ctx, configOf(i), f.plan.Contents, withID(f.plan.ID))
		})
	}
	f.setWaves("ring=0;100%")
	f.runs(ledgerlock.StoppedUnproven, "held applied pending")
}

func TestTheFirstRunThatGivesTermsBindsTheLaterOnes(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Fails)
	f.only(0)
	f.setWaves("100%")
	f.runs("", "applied pending pending")
	f.plan.Waves = nil
	_, err := f.startRun(f.operator()).wait()
	must.Fail(t, err, "went in waves")
	f.only()
	f.setWaves("2,100%")
	f.runs(ledgerlock.StoppedFailed, "applied applied failed")
	f.plan.Waves = nil
	f.runs(ledgerlock.StoppedFailed, "applied applied failed")
	must.Equal(t, f.phaseOf(f.plan.ID), fleet.PhaseStopped)
}

func TestNoRunWaitsLessLongForTheSilentThanTheFirst(t *testing.T) {
	for _, own := range [][]int{nil, {0, 1}} {
		f := newFleetRig(t, rollouts.Applies, rollouts.IsCutOff, rollouts.Applies)
		f.only(own...)
		f.plan.MaxSilent, f.plan.Patience = new(1), time.Minute
		first := f.operator()
		f.startRun(first)
		f.RunFor(5 * time.Second)
		first.process.Kill()
		f.only()
		f.plan.Patience = 2 * time.Second
		f.startRun(f.operator())
		f.RunFor(50 * time.Second)
		f.shows("applied silent pending")
	}
}

func TestAnApplianceThatReturnsAfterTheWatchIsShownAsApplied(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Applies)
	f.plan.Watch = 2 * time.Second
	running := f.startUntilWatching(1)
	f.agents[1].Kill()
	f.finish(running)
	f.shows("applied silent:after_applying pending")
	f.startAgent(1, rollouts.Applies)
	f.RunFor(time.Second)
	f.shows("applied applied pending")
}

func TestARevertSaysWhereTheChangeIsBackOrStillRuns(t *testing.T) {
	s := newPipelineSite(t)
	s.ci.putTo(configOf(1), "bad")
	s.RunFor(time.Second)
	s.plan.Waves, s.plan.Match = nil, "fleet/a[01]/config"
	s.finish(s.startRun(s.ci))
	s.RunFor(time.Second)
	reverts := func(rollout, id ledgerlock.ID, want string) {
		t.Helper()
		var got []string
		for _, o := range must.Get(s.Revert(rollout, id)).Objects {
			got = append(got, fmt.Sprint(o.State, ":", o.MayHoldChange))
		}
		must.Equal(t, strings.Join(got, " "), want)
	}
	reverts(s.plan.ID, s.newID(), "reverted:false reverted:true")
	must.Equal(t, s.phaseOf(s.plan.ID), fleet.PhaseAborted)

	s.plan.ID, s.plan.Match = s.newID(), configOf(2)
	s.finish(s.startRun(s.ci))
	back := s.newID()
	reverts(s.plan.ID, back, "reverted:false")
	must.Equal(t, s.phaseOf(s.plan.ID), fleet.PhaseReverted)
	reverts(back, s.newID(), "reverted:false")
	reverts(s.plan.ID, back, "moved:true")
	must.Equal(t, s.phaseOf(s.plan.ID), fleet.PhaseAborted)
}

func TestARevertWaitsForAnApplianceThatNowRefusesItsEarlierContents(t *testing.T) {
	s := newPipelineSite(t)
	s.plan.Match = configOf(0)
	s.finish(s.startRun(s.ci))
	s.refused = "first"
	must.Equal(t, len(must.Get(s.Revert(s.plan.ID, s.newID())).Unrecovered), 1)
}

func TestACopiedHotfixTakesNoCanarysPlace(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Fails, rollouts.Fails)
	f.writerNamed("tech", "fleet/").putTo(configOf(0), "hotfix")
	f.setWaves("1,100%")
	f.ships("1 committed, 1 failed, 0 silent, stopped: failed", "hotfix", "new", "new")
	f.ships("2 committed, 0 failed, 0 silent, stopped: ", "hotfix, and more", "old", "old")
}

func TestNoLaterRolloutExcusesTheCanaryThatAnUnfinishedOneHasCutOff(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsCutOff, rollouts.IsOff, rollouts.Applies)
	f.setWaves("3,100%")
	for _, contents := range []string{"new", "newer", "newest"} {
		f.ships("3 committed, 0 failed, 1 silent, stopped: silent", contents, contents, contents, contents)
		f.RunFor(overdue)
	}
}

func TestAHoldExcusesNoCanaryThatHasFailedInAnUnfinishedRollout(t *testing.T) {
	for _, switchedOff := range []bool{false, true} {
		f := newFleetRig(t, rollouts.Applies, rollouts.Fails, rollouts.Fails)
		f.putInRings(0, 0, 1)
		f.setWaves("ring=0;100%")
		f.ships("2 committed, 1 failed, 0 silent, stopped: failed", "new", "new", "new")
		f.held = map[int]bool{1: true}
		if switchedOff {
			f.agents[1].Kill()
			f.RunFor(overdue)
		}
		for i := range 10 { // The report then no longer has the failure.
			more := fmt.Sprint("new, and ", i)
			f.ships("2 committed, 1 failed, 0 silent, stopped: failed", more, more, "new")
		}
		f.shows("applied failed pending")
		f.plan.MaxFailed = 1
		f.ships("3 committed, 1 failed, 0 silent, stopped: ", "mended", "mended", "mended")
		f.plan.MaxFailed = 0
		f.ships("3 committed, 0 failed, 0 silent, stopped: ", "later", "later", "later")
	}
}

func TestAFailedCanaryThatMayBeOffIsNotAmongTheSilent(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Fails, rollouts.Fails)
	f.ships("2 committed, 1 failed, 0 silent, stopped: failed", "new", "new", "new")
	f.agents[1].Kill()
	each(f.nodes, (*server).restart)
	f.RunFor(overdue)
	f.plan.MaxSilent = new(1)
	f.ships("2 committed, 1 failed, 0 silent, stopped: failed", "more", "more", "new")
}

func TestARevertEndsTheFailureOfACanaryThatIsHeld(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Fails, rollouts.Applies)
	f.ships("2 committed, 1 failed, 0 silent, stopped: failed", "new", "new", "new")
	f.held = map[int]bool{1: true}
	f.unrecoveredBy(f.plan.ID, f.newID())
	f.ships("3 committed, 0 failed, 0 silent, stopped: ", "later", "later", "later")
}

// unrecoveredBy reverts a rollout, and returns the objects that this names.
func (f *fleetRig) unrecoveredBy(rollout, id ledgerlock.ID) (objects string) {
	for _, o := range must.Get(f.admin.revert(rollout, id).wait()).Unrecovered {
		objects += o.Object
	}
	return objects
}

// cancel kills a run that watches its first wave, and returns its ID. The plan gets a new one.
func (f *fleetRig) cancel() ledgerlock.ID {
	id, k := f.plan.ID, f.operator()
	f.plan.Watch = 5 * time.Second
	f.startRun(k)
	f.RunFor(4 * time.Second)
	k.process.Kill()
	f.plan.ID, f.plan.Watch = f.newID(), 0
	return id
}

func TestARevertNamesTheCanariesThatACancelledRolloutHasChanged(t *testing.T) {
	for name, files := range map[string][]string{"one file": nil, "the same files": {"new", "new"}, "other files": {"newer", "newer"}} {
		for _, finishesLater := range []bool{false, true} {
			t.Run(fmt.Sprint(name, finishesLater), func(t *testing.T) {
				f := newFleetRig(t, rollouts.Applies, rollouts.Applies)
				f.putInRings(0, 1)
				f.setWaves("ring=0;100%")
				if files != nil {
					f.plan = filesOf(f.plan, "new", "new")
				}
				first := f.plan
				f.cancel()
				if files != nil {
					f.plan = filesOf(f.plan, files...)
				} else {
					f.cancel()
				}
				must.Equal(t, f.finish(f.startRun(f.operator())).Stopped, "")
				second, back := f.plan.ID, f.newID()
				if finishesLater {
					f.plan, f.plan.Waves, f.plan.MaxFailed = first, []ledgerlock.RolloutWave{{Percent: 100}}, 1
					f.finish(f.startRun(f.operator()))
				}
				must.Equal(t, f.unrecoveredBy(second, back), configOf(0))
				must.Equal(t, f.phaseOf(second), fleet.PhaseAborted)
				f.admin.putTo(configOf(0), "old")
				must.Equal(t, f.unrecoveredBy(second, back), "")
			})
		}
	}
}

func TestARevertNamesNothingOfAnotherChangeThatWasCancelled(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies)
	f.plan = filesOf(f.plan, "new", "old")
	f.cancel()
	f.ships("0 committed, 0 failed, 0 silent, stopped: ", "new", "old")
	must.Equal(t, f.unrecoveredBy(f.plan.ID, f.newID()), configOf(0)) // That rollout had nothing but the other's change.
	f.ships("1 committed, 0 failed, 0 silent, stopped: ", "new", "other")
	must.Equal(t, f.unrecoveredBy(f.plan.ID, f.newID()), "")
}

func TestANewIDTakesTheApplianceThatHasReplacedACanary(t *testing.T) {
	f := newFleetRig(t, rollouts.IsCutOff, rollouts.Applies)
	f.putInRings(0, 1)
	f.setWaves("ring=0;100%")
	f.ships("1 committed, 0 failed, 1 silent, stopped: silent", "new", "new")
	f.agents[0].Kill()
	get(f.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return f.admin.Delete(ctx, "fleet/a0/status") })
	f.startAgentAt(f.newPlace(), 0, "status2", rollouts.Applies)
	f.RunFor(time.Second)
	f.ships("1 committed, 0 failed, 0 silent, stopped: ", "new", "new")
}

func TestANewApprovalOfTheEarlierFilesTakesARolloutBack(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies)
	approved := func(approval, file string) string { return string(envelope.Approved([]byte(approval), []byte(file))) }
	f.setWaves("1,100%")
	f.plan = filesOf(f.plan, approved("first", "new"), approved("first", "new"))
	f.plan.Watch = 10 * time.Second
	running := f.startUntilWatching(1)
	f.plan.Watch = 0
	f.ships("1 committed, 0 failed, 0 silent, stopped: ", approved("second", "old"), "old")
	f.ends(running, "1 committed, 0 failed, 0 silent, stopped: withdrawn")
}

func TestARevertNamesAnApplianceThatIsHeldWithTheChange(t *testing.T) {
	w := newWaveRig(t, 1)
	name, contents := w.plan.Objects[0], []byte(nil)
	w.ends(w.newClient().rollout(w.plan), "1 committed, 0 applied, 0 failed, 1 silent, stopped: silent")
	for i, status := range []fleet.State{fleet.Applied, fleet.Applied, fleet.Held} {
		version := min(i+1, 2)
		contents = fleet.AddToReport(contents, name, fleet.Outcome{Status: status, Version: ledgerlock.Version(version), ID: w.plan.ID, Hash: ledgerlock.Hash{byte(version)}})
	}
	w.agents.putTo(fleet.ReportMarker(name+"/status", name), w.marker(name+"/status", name))
	w.agents.putTo(name+"/status", string(contents))
	must.Equal(t, must.Get(w.agents.revert(w.plan.ID, w.newID()).wait()).Unrecovered[0].Report, fleet.Held)
}

func TestARevertSendsNoEnvelopeToAnAgentThatMayNotOpenIt(t *testing.T) {
	w := newWaveRig(t, 2)
	for _, name := range w.plan.Objects {
		w.agents.putTo(name, string(envelope.Approved([]byte("approval"), []byte("old"))))
	}
	w.plan.Waves = nil
	must.Get(w.agents.rollout(w.plan).wait())
	w.reportAsOld(0, fleet.Outcome{Status: fleet.Applied})
	objects := must.Get(w.agents.revert(w.plan.ID, w.newID()).wait()).Objects
	must.Equal(t, fmt.Sprint(errors.Is(objects[0].Cause, ledgerlock.ErrOldAgent), " ", objects[1].State), "true reverted")
}

func TestAnAgentThatRunsAnEnvelopeGetsTheNext(t *testing.T) {
	w := newWaveRig(t, 1)
	w.agents.putTo(w.plan.Objects[0], string(envelope.Approved([]byte("approval"), []byte("old"))))
	w.reportAsOld(0, fleet.Outcome{Status: fleet.Applied})
	w.plan.Waves, w.plan.Contents = nil, envelope.Approved([]byte("approval"), []byte("new"))
	must.Equal(t, must.Get(w.agents.rollout(w.plan).wait()).Committed, 1)
}

func TestTheConnectionOfAnAgentShowsThatItsSuccessIsFinal(t *testing.T) {
	f := newFleetRig(t, rollouts.IsHeld)
	f.runs(ledgerlock.StoppedUnproven, "held")
	head := get(f.admin, func(ctx context.Context) (ledgerlock.Head, error) { return f.admin.Head(ctx, configOf(0)) })
	for _, status := range []fleet.State{fleet.Confirming, fleet.Applied} {
		report := fleet.AgentReport{Format: 1, Object: configOf(0), Outcome: fleet.Outcome{Status: status, Version: head.Version, Hash: head.Hash, ID: f.plan.ID}}
		f.writerNamed("a0", "fleet/a0/").putTo("fleet/a0/status", string(must.Get(json.Marshal(report))))
	}
	f.runs("", "applied")
}
