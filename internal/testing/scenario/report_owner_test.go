package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/envelope"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
)

// statesAre requires each appliance's state, with the author of a report that is not its agent's.
func (f *fleetRig) statesAre(want string) {
	f.t.Helper()
	var words []string
	for _, a := range f.operator().appliances() {
		words = append(words, strings.TrimSuffix(fmt.Sprint(a.State, ":", a.ReportAuthor), ":"))
	}
	must.Equal(f.t, strings.Join(words, " "), want)
}

func (c *cluster) writerNamed(name, prefix string) *client {
	return c.newClientOn(pki.Identity{Role: pki.Client, Name: name, Write: []string{prefix}, Rollouts: true}, c.NewDisk("state"))
}

// reportApplied has a client write that an appliance has applied its head.
func (k *client) reportApplied(i int) {
	head := get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, configOf(i)) })
	report := fleet.AddToReport(nil, configOf(i), fleet.Outcome{Status: fleet.Applied, Version: head.Version, ID: k.cluster.newID(), Hash: head.Hash})
	k.putTo(fmt.Sprintf("fleet/a%d/status", i), string(report))
}

func TestAReportThatAnotherNameWroteCountsForNothing(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Fails, rollouts.Applies)
	f.runs(ledgerlock.StoppedFailed, "applied failed pending")
	f.writerNamed("ci", "fleet/").reportApplied(1)
	f.runs(ledgerlock.StoppedSilent, "applied silent:foreign_report pending")
	must.Equal(t, f.show()[1].ReportAuthor, "ci")
	f.statesAre("current unknown:ci current")
}

// A run keeps what it has read of a marker, and must still judge each later version of the report by its author.
func TestARunThatIsWaitingTakesNoReportOfAnotherName(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsCutOff, rollouts.Applies)
	running := f.startRun(f.operator())
	f.RunFor(2 * time.Second)
	f.writerNamed("ci", "fleet/").reportApplied(1)
	must.Equal(t, f.finish(running).Stopped, ledgerlock.StoppedSilent)
	f.shows("applied silent:foreign_report pending")
}

func TestAReportOutlastsTheReplacementOfItsAppliance(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies)
	f.agents[0].Kill()
	f.writerNamed("a0", "fleet/a0/").reportApplied(0) // This has the name, and a new key.
	f.statesAre("current")

	successor, marker := f.writerNamed("a0-new", "fleet/a0/"), fleet.ReportMarker("fleet/a0/status", configOf(0))
	successor.reportApplied(0)
	f.statesAre("unknown:a0-new")
	successor.putTo(marker, string(get(successor, func(ctx context.Context) (ledgerlock.Value, error) { return successor.Get(ctx, marker) }).Contents))
	f.statesAre("current")
}

func TestAnApplianceWithoutAVersionIsWaiting(t *testing.T) {
	f := newFleetRig(t)
	for i := range 5 {
		if i%2 == 1 {
			f.admin.putTo(configOf(i), "old")
		}
		f.startAgent(i, rollouts.Applies)
	}
	f.RunFor(time.Second)
	f.statesAre("waiting current waiting current waiting")
	f.contactsAre("online online online online online")
	one := get(f.admin, func(ctx context.Context) (objects []string, err error) {
		err = f.admin.FleetStatus(ctx, ledgerlock.FleetQuery{Prefix: "fleet/a2/"}, func(a ledgerlock.Appliance) { objects = append(objects, a.Object) })
		return objects, err
	})
	must.Equal(t, strings.Join(one, " "), configOf(2))

	// An appliance can't put itself in the place of one whose object it may not read.
	f.writerNamed("a9", "fleet/a9/").putTo(fleet.ReportMarker("fleet/a9/status", configOf(8)), configOf(8)+"\nguess")
	f.admin.putTo(configOf(0), "old")
	get(f.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return f.admin.Delete(ctx, configOf(4)) })
	f.RunFor(time.Second)
	f.statesAre("current current waiting current waiting")
}

func TestTheMarkerOfADeletedObjectCountsOnlyWhileItsAgentIsOnline(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies)
	for _, object := range []string{configOf(1), "fleet/a1/status"} {
		get(f.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return f.admin.Delete(ctx, object) })
		f.statesAre("current waiting")
	}
	f.agents[1].Kill()
	f.RunFor(overdue)
	f.statesAre("current")
}

func TestAnAgentThatHasMovedToAnotherObjectIsCountedOnce(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies)
	f.startAgentAt(f.newPlace(), 0, "status2", rollouts.Applies)
	f.agents[0].Kill()
	elsewhere := fleet.AddToReport(nil, "elsewhere", fleet.Outcome{Status: fleet.Applied, Version: 1, ID: f.newID(), Hash: ledgerlock.Hash{1}})
	f.writerNamed("a0", "fleet/a0/").putTo("fleet/a0/status", string(elsewhere))
	f.RunFor(overdue)
	f.contactsAre("online")
}

func TestAWriterThatTakesAReportOverPassesNoWave(t *testing.T) {
	for report, shown := range map[string]string{"fleet/a0/status": "silent:foreign_report pending", "fleet/a0/other": "silent pending"} {
		f := newFleetRig(t, rollouts.IsCutOff, rollouts.Applies)
		f.setWaves("1,100%")
		f.plan.MaxSilent = new(5)
		f.runs(ledgerlock.StoppedSilent, "silent pending")
		ci, w := f.writerNamed("ci", "fleet/"), &waveRig{cluster: f.cluster, agents: f.admin}
		head := get(ci, func(ctx context.Context) (ledgerlock.Head, error) { return ci.Head(ctx, configOf(0)) })
		ci.putTo(fleet.ReportMarker(report, configOf(0)), w.marker(report, configOf(0)))
		ci.putTo(report, string(fleet.AddToReport(nil, configOf(0), fleet.Outcome{Status: fleet.Applied, Version: head.Version, ID: f.plan.ID, Hash: head.Hash})))
		must.Equal(t, f.finish(f.startRun(f.operator())).Stopped, ledgerlock.StoppedSilent)
		f.shows(shown)
	}
}

func TestAWriterThatTakesAReportOverBeforeTheFirstRunPassesNoWave(t *testing.T) {
	for _, fate := range []rollouts.Fate{rollouts.IsCutOff, rollouts.IsOff} {
		f := newFleetRig(t, fate, rollouts.Applies)
		f.setWaves("1,100%")
		f.startImpostor(configOf(0), "fleet/a0/status")
		f.RunFor(overdue)
		f.runs(ledgerlock.StoppedSilent, "silent:foreign_report pending")
	}
}

func TestAWriterThatRunsAnAgentBesideAnAppliancesPassesNoWave(t *testing.T) {
	f := newFleetRig(t, rollouts.IsCutOff, rollouts.Applies)
	f.setWaves("1,100%")
	f.startImpostor(configOf(0), "fleet/a0/status")
	for range 12 { // Each node describes only a few connections, and these are heard later than the appliance's.
		k := f.writerNamed("impostor", "fleet/")
		k.process.Go(func() {
			keepWatching(k.process.Context(), k.Client, fleet.ReportMarker("fleet/a0/status", configOf(0)), ledgerlock.WithHeartbeat(100*time.Millisecond))
		})
	}
	f.RunFor(time.Second)
	f.runs(ledgerlock.StoppedSilent, "silent:foreign_report pending")
}

func TestAnApplianceThatHasReplacedACanaryUnderAnotherNameVouches(t *testing.T) {
	f := newFleetRig(t, rollouts.IsOff, rollouts.Applies)
	f.setWaves("1,100%")
	f.startImpostor(configOf(0), "fleet/a0/status")
	k := f.writerNamed("impostor", "fleet/")
	k.process.Go(func() {
		keepWatching(k.process.Context(), k.Client, fleet.ReportMarker("fleet/a0/status", configOf(0)))
	})
	f.RunFor(overdue)
	f.runs("", "applied applied")
}

// reportAsOld writes a report on an object's head as releases up to 0.6 do, which state no level.
func (w *waveRig) reportAsOld(i int, o fleet.Outcome) {
	name := w.plan.Objects[i]
	head := get(w.agents, func(ctx context.Context) (ledgerlock.Head, error) { return w.agents.Head(ctx, name) })
	o.Version, o.Hash, o.ID = head.Version, head.Hash, w.plan.ID
	w.agents.putTo(fleet.ReportMarker(name+"/status", name), w.marker(name+"/status", name))
	w.agents.putTo(name+"/status", string(must.Get(json.Marshal(fleet.AgentReport{Format: 1, Object: name, Outcome: o}))))
}

func (w *waveRig) vouchForAgents() {
	w.label(labelled(applianceID.Name, fleet.VouchKey+"="+fleet.VouchValue))
}

func TestNoEnvelopeGoesToAnAgentThatMayNotOpenIt(t *testing.T) {
	for _, mend := range []func(*waveRig){(*waveRig).vouchForAgents, func(w *waveRig) {
		name := w.plan.Objects[1]
		old := get(w.agents, func(ctx context.Context) (ledgerlock.Value, error) { return w.agents.Get(ctx, name+"/status") })
		w.agents.putTo(name+"/status", string(fleet.SetStanding(old.Contents, name, fleet.Standing{Applied: 1})))
	}} {
		w := newWaveRig(t, 2)
		w.reportAsOld(1, fleet.Outcome{Status: fleet.Applied})
		w.plan.Waves, w.plan.Contents = nil, envelope.Approved([]byte("approval"), []byte("new"))
		admin := w.newClientOn(adminID, w.NewDisk("state"))
		_, err := admin.rollout(w.plan).wait()
		must.Equal(t, errors.Is(err, ledgerlock.ErrOldAgent), true)
		must.Equal(t, w.committed(), 0)
		mend(w)
		must.Equal(t, must.Get(admin.rollout(w.plan).wait()).Committed, 2)
	}
}

func TestNoSingleWriteSendsAnEnvelopeToAnAgentThatMayNotOpenIt(t *testing.T) {
	contents, first := envelope.Approved([]byte("approval"), []byte("new")), ledgerlock.Head{Version: 1}
	for name, write := range map[string]func(ctx context.Context, k *client, object string) error{
		"Put": func(ctx context.Context, k *client, object string) error {
			return errorOf(k.Put(ctx, object, contents))
		},
		"Commit": func(ctx context.Context, k *client, object string) error {
			return errorOf(k.Commit(ctx, object, first, contents, withID(must.Get(k.NewID(ctx)))))
		},
		"Update": func(ctx context.Context, k *client, object string) error {
			return errorOf(k.Update(ctx, object, []byte("change"), func(ledgerlock.Value) ([]byte, error) { return contents, nil }))
		},
		"Session": func(ctx context.Context, k *client, object string) error {
			return errorOf(must.Get(k.Open(ctx, object)).Commit(ctx, first, contents))
		},
		"Prepare": func(ctx context.Context, k *client, object string) error {
			request, err := must.Get(k.Open(ctx, object)).Prepare(ctx, first, contents)
			if err != nil {
				return err
			}
			return errorOf(k.Submit(ctx, request))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWaveRig(t, 2)
			w.reportAsOld(0, fleet.Outcome{Status: fleet.Applied})
			admin := w.newClientOn(adminID, w.NewDisk("state"))
			writeTo := func(i int) error {
				_, err := begin(admin, func(ctx context.Context) (any, error) { return nil, write(ctx, admin, w.plan.Objects[i]) }).wait()
				return err
			}
			must.Equal(t, errors.Is(writeTo(0), ledgerlock.ErrOldAgent), true)
			must.Do(writeTo(1))
			w.vouchForAgents()
			must.Do(writeTo(0))
		})
	}
}

func errorOf(v ledgerlock.Verdict, err error) error { return errors.Join(err, v.Err()) }

func TestAPipelineSendsEnvelopesOnlyToAgentsThatOpenThem(t *testing.T) {
	w := newWaveRig(t, 20)
	w.reportAsOld(7, fleet.Outcome{Status: fleet.Applied})
	admin := w.newClientOn(adminID, w.NewDisk("state"))
	refused := get(admin, func(ctx context.Context) (refused string, _ error) {
		p := admin.Pipeline(ledgerlock.PipelineLimits{})
		for _, object := range w.plan.Objects {
			must.Do(p.Put(ctx, object, envelope.Approved([]byte("approval"), []byte("new")), func(v ledgerlock.Verdict, err error) {
				if errors.Is(err, ledgerlock.ErrOldAgent) {
					refused += object
				} else {
					must.Do(errorOf(v, err))
				}
			}))
		}
		p.Wait()
		return refused, nil
	})
	must.Equal(t, refused, w.plan.Objects[7])
}

func TestTheRepeatOfAnEnvelopesWriteGetsItsVerdictWhateverTheAgentsAre(t *testing.T) {
	w := newWaveRig(t, 1)
	put := func(id ledgerlock.ID) (ledgerlock.Verdict, error) {
		k := w.newClientOn(adminID, w.NewDisk("state"))
		return begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return k.Put(ctx, w.plan.Objects[0], envelope.Approved([]byte("approval"), []byte("new")), withID(id))
		}).wait()
	}
	id := w.newID()
	must.Do(errorOf(put(id)))
	w.reportAsOld(0, fleet.Outcome{Status: fleet.Failed})
	must.Equal(t, errors.Is(errorOf(put(w.newID())), ledgerlock.ErrOldAgent), true)
	must.Do(errorOf(put(id)))
}

func TestAnOldAgentsSuccessDuringATrialPassesNoWave(t *testing.T) {
	const silent, applied = "1 committed, 0 applied, 0 failed, 1 silent, stopped: silent", "1 committed, 1 applied, 0 failed, 0 silent, stopped: "
	for before, want := range map[fleet.Outcome]string{
		{Status: fleet.Confirming}: silent, {Status: fleet.Confirming, ConfirmWithin: 1}: applied, {Status: fleet.Applied}: applied,
	} {
		w := newWaveRig(t, 1)
		admin := w.newClientOn(adminID, w.NewDisk("state"))
		w.ends(admin.rollout(w.plan), silent)
		w.reportAsOld(0, before)
		w.reportAsOld(0, fleet.Outcome{Status: fleet.Applied})
		w.ends(admin.rollout(w.plan), want)
		w.vouchForAgents()
		w.ends(admin.rollout(w.plan), applied)
	}
}

func TestAWriterWithoutTheRightToPlanRunsAPlanInWaves(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsOff, rollouts.Applies)
	f.storePlan()
	deploy := f.newClientOn(pki.Identity{Role: pki.Client, Name: "deploy", Write: []string{"fleet/"}}, f.NewDisk("state"))
	f.ends(f.startRun(deploy), "3 committed, 0 failed, 0 silent, stopped: ")
}

func TestASurveyKeepsStoppedRolloutsAndTheTimeThatAnApplianceFellBehind(t *testing.T) {
	f := newFleetRig(t, rollouts.IsCutOff)
	var memory ledgerlock.FleetMemory
	survey := func() (states string, since time.Time) {
		q := ledgerlock.FleetQuery{Prefix: "fleet/a0/", Memory: &memory, MaxRollouts: 1, Rollouts: func(all []ledgerlock.BegunRollout) {
			for _, r := range all {
				states += " " + string(r.State)
			}
		}}
		get(f.admin, func(ctx context.Context) (any, error) {
			return nil, f.admin.FleetStatus(ctx, q, func(a ledgerlock.Appliance) { since = a.Since })
		})
		return states, since
	}
	f.runs(ledgerlock.StoppedSilent, "silent")
	_, first := survey()
	stopped := f.plan.ID
	f.plan.ID, f.plan.Waves = f.newID(), nil
	f.finish(f.startRun(f.admin))
	states, since := survey()
	must.Equal(t, states, " finished stopped")
	must.Equal(t, since.Equal(first), true)
	get(f.admin, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return f.admin.AbortRollout(ctx, ledgerlock.RolloutQuery{ID: stopped})
	})
	states, _ = survey()
	must.Equal(t, states, " finished")
}

func TestAWriterThatTakesOverTheReportOfAnUnchangedCanaryPassesNoWave(t *testing.T) {
	f := newFleetRig(t, rollouts.IsCutOff, rollouts.Applies)
	f.putInRings(0, 1)
	f.setWaves("ring=0;100%")
	f.ships("1 committed, 0 failed, 1 silent, stopped: silent", "new", "new")
	f.startImpostor(configOf(0), "fleet/a0/status")
	f.RunFor(overdue)
	f.ships("0 committed, 0 failed, 1 silent, stopped: silent", "new", "new")
}
