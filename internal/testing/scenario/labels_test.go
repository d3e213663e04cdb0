package scenario

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
)

func (c *cluster) label(changes ...admin.LabelChange) {
	k := c.officer()
	get(k, func(ctx context.Context) (int, error) {
		return k.Admin().Label(ctx, changes, admin.LabelOptions{New: true})
	})
}

func labelled(name string, set label.Set) admin.LabelChange {
	return admin.LabelChange{Name: name, Set: set.Map()}
}

// putInRings gives each appliance its value of the label ring.
func (c *cluster) putInRings(rings ...int) {
	var changes []admin.LabelChange
	for i, ring := range rings {
		changes = append(changes, labelled(applianceNumber(i).Name, label.Set(fmt.Sprint("ring=", ring))))
	}
	c.label(changes...)
}

func (c *cluster) labelsOf(name string) label.Set {
	k := c.officer()
	set, _ := get(k, k.Labels).Of(name)
	return set
}

func (f *fleetRig) setWaves(text string) { f.plan.Waves = must.Get(fleet.ParseWaves(text)) }

func (f *fleetRig) storePlan() {
	f.plan.PlanOnly = true
	f.finish(f.startRun(f.admin))
	f.plan.PlanOnly = false
}

func TestOnlyAdminsChangeLabelsAndNoApplianceReadsThem(t *testing.T) {
	c := newCluster(t)
	appliance := applianceNumber(1)
	c.label(labelled(appliance.Name, "site=ber"))
	planner := pki.Identity{Role: pki.Client, Name: "ci", Write: []string{"fleet/"}, Rollouts: true}
	operator := pki.Identity{Role: pki.Operator, Name: "on-call"}
	for _, who := range []pki.Identity{appliance, planner, operator} {
		change := &pb.Relabel{Labels: []*pb.Labelling{{Names: []string{appliance.Name}, Set: "site=own"}}, Seen: c.currentMap().Access.Number}
		must.Equal(t, c.send(who, c.a, accessRequest(&pb.AccessCall{Call: &pb.AccessCall_Relabel{Relabel: change}})).wait().Status, pb.Reply_DENIED)
		reply := c.send(who, c.a, &pb.Request{Call: &pb.Request_Labels{Labels: new(pb.LabelsCall)}}).wait()
		must.Equal(t, reply.Status == pb.Reply_DENIED, who.Name == appliance.Name)
	}
	must.Equal(t, c.labelsOf(appliance.Name), "site=ber")
}

func TestLabelsAreFetchedAgainOnlyOnceTheyHaveChanged(t *testing.T) {
	c := newCluster(t)
	k := c.officer()
	var last *label.Directory
	fetches := func(want bool) {
		t.Helper()
		next := get(k, func(ctx context.Context) (*label.Directory, error) { return k.RefreshLabels(ctx, last) })
		must.Equal(t, next != last, want)
		last = next
	}
	c.joinedAs("x")
	fetches(true)
	fetches(false)
	before := c.currentMap().Access.Number
	c.newToken(1)
	must.Equal(t, c.currentMap().Access.Number > before, true)
	fetches(false)
	c.label(labelled("x", "site=ber"))
	fetches(true)
	c.joinedAs("y")
	fetches(true)
	must.Get(k.revoke("x").wait())
	fetches(true)
	must.Equal(t, fmt.Sprint(last.IsRevoked("x"), last.IsRevoked("y")), "true false")
	must.Get(c.newNewcomer().join(c.tokenWith(replacing("x")), "x").wait())
	fetches(true)
	must.Equal(t, last.IsRevoked("x"), false)
}

func TestALateCopyOfALabelUndoesNothing(t *testing.T) {
	c := newCluster(t)
	c.label(labelled("x", "ring=0"))
	first := &pb.Relabel{Labels: []*pb.Labelling{{Names: []string{"x"}, Set: "ring=1"}}, Seen: c.currentMap().Access.Number}
	overtaken := func(s *server) bool {
		return c.send(adminID, s, accessRequest(&pb.AccessCall{Call: &pb.AccessCall_Relabel{Relabel: first}})).wait().Access.Overtaken
	}
	c.label(labelled("another", "ring=0"))
	must.Equal(t, overtaken(c.a), false)
	c.label(labelled("x", "ring=2"))
	must.Equal(t, overtaken(c.b), true)
	must.Equal(t, c.labelsOf("x"), "ring=2")
}

func TestAdminsWhoLabelAtOnceLoseNoLabel(t *testing.T) {
	c := newCluster(t)
	var all []*pending[int]
	for _, set := range []label.Set{"a=1", "b=2", "c=3"} {
		k := c.officer()
		all = append(all, begin(k, func(ctx context.Context) (int, error) {
			return k.Admin().Label(ctx, []admin.LabelChange{labelled("x", set)}, admin.LabelOptions{New: true})
		}))
	}
	for _, labelling := range all {
		must.Equal(t, must.Get(labelling.wait()), 1)
	}
	must.Equal(t, c.labelsOf("x"), "a=1,b=2,c=3")
}

func TestALongListIsLabelledWholeOrRefusedWhole(t *testing.T) {
	c := newCluster(t)
	const names = 9000
	var changes []admin.LabelChange
	for i := range names {
		changes = append(changes, labelled(fmt.Sprint("unit-", i), label.Set(fmt.Sprintf("serial=%040d", i))))
	}
	c.label(changes...)
	k := c.officer()
	all := get(k, k.Labels)
	must.Equal(t, all.Len(), names)
	for _, change := range changes {
		set, _ := all.Of(change.Name)
		must.Equal(t, set, label.Join(change.Set))
		change.Set["ring"] = "1"
	}
	before := c.currentMap().Access.Number
	_, err := begin(k, func(ctx context.Context) (int, error) {
		return k.Admin().Label(ctx, append(changes, labelled("misspelt", "ring=1")), admin.LabelOptions{})
	}).wait()
	refused, _ := errors.AsType[*admin.LabelError](err)
	must.Equal(t, errors.Is(err, admin.ErrUnknownName) && refused.Index == names, true)
	must.Equal(t, c.currentMap().Access.Number, before)
}

func TestATokenGivesOnlyTheLabelsThatANameLacks(t *testing.T) {
	c := newCluster(t)
	c.label(labelled("x", "ring=canary"))
	token := c.tokenWith(admin.TokenTerms{Write: []string{"units/{name}/"}, Names: []string{"x", "y"}, Labels: map[string]string{"ring": "stable", "model": "m1"}})
	_, err := c.newNewcomer().join(token, "z").wait()
	must.Fail(t, err, `is not for the name "z"`)
	x := c.newNewcomer()
	must.Get(x.join(token, "x").wait())
	must.Get(c.newNewcomer().join(token, "y").wait())
	must.Equal(t, c.labelsOf("x")+" "+c.labelsOf("y"), "model=m1,ring=canary model=m1,ring=stable")

	c.label(admin.LabelChange{Name: "x", Remove: []string{"model"}})
	must.Get(x.join(token, "x").wait())
	must.Equal(t, c.labelsOf("x"), "ring=canary")
}

func TestLabelsOutlastARestore(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.label(labelled("x", "ring=0,site=ber"))
	d := c.newDesk()
	b := d.backUp(false)
	c.label(admin.LabelChange{Name: "x", Set: map[string]string{"ring": "1"}}, labelled("y", "site=muc"))
	c.switchTo(c.writeFoldersWith(d, b, c.accessLog(), func(access *rescue.Access) { access.Proven = true }))
	c.RunFor(patience)
	must.Equal(t, c.labelsOf("x")+" "+c.labelsOf("y"), "ring=1,site=ber site=muc")
}

func TestAPlanKeepsItsSelectionAndItsRings(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Fails, rollouts.Applies, rollouts.Applies)
	f.putInRings(2, 3, 1, 0) // The last has no label.
	f.plan.Select = "ring, ring != 3"
	f.setWaves("ring=0;ring=1;100%")
	f.storePlan()
	f.putInRings(0, 0, 2, 3, 0)
	f.runs(ledgerlock.StoppedFailed, "pending failed applied")

	for difference, change := range map[string]func(*ledgerlock.Rollout){
		"it has only the objects that": func(r *ledgerlock.Rollout) { r.Select = "" },
		"its waves have the selectors": func(r *ledgerlock.Rollout) { r.Waves = r.Waves[1:] },
		"by the template":              func(r *ledgerlock.Rollout) { r.Template = "fleet/{name}/config" },
		"neither changes nor creates":  func(r *ledgerlock.Rollout) { r.All, r.Objects = false, []string{configOf(1)} },
	} {
		planned := f.plan
		change(&f.plan)
		must.Equal(t, strings.Contains(f.finish(f.startRun(f.admin)).Difference, difference), true)
		f.plan = planned
	}
	f.plan.MaxFailed = 1
	f.runs(ledgerlock.StoppedUnproven, "pending failed applied")
	f.setWaves("100%")
	f.runs("", "applied failed applied")
}

func TestASelectorThatMatchesNothingMakesNoPlan(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies)
	f.putInRings(0, 1)
	for _, test := range []struct{ selector, waves, template string }{
		{"ring=2", "100%", ""}, {"", "ring=2;100%", ""}, {"ring=1", "ring=0;100%", ""}, {"", "ring;ring=0;100%", ""}, {"ring!=2", "100%", "fleet/*/{name}"},
	} {
		f.plan.Select, f.plan.Template = test.selector, test.template
		f.setWaves(test.waves)
		_, err := f.startRun(f.admin).wait()
		must.Equal(t, errors.Is(err, ledgerlock.ErrNoMatch), true)
	}
	f.plan.Select, f.plan.Template = "ring=1", ""
	f.runs("", "applied")
}

func TestAMovedCanaryIsNotReplacedFromALaterRing(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Fails)
	f.putInRings(1, 0, 0)
	f.setWaves("ring=0;100%")
	f.storePlan()
	f.admin.putTo(configOf(1), "hotfix")
	f.runs(ledgerlock.StoppedFailed, "pending moved failed")
}

func TestNoRolloutPassesARingThatHasNotTriedIt(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Applies, rollouts.Applies)
	f.putInRings(2, 1, 0)
	f.setWaves("ring=0;ring=1;100%")
	f.storePlan()
	f.only(0)
	f.runs(ledgerlock.StoppedEmptyWave, "pending pending pending")
	f.only()
	f.admin.putTo(configOf(1), "hotfix")
	f.runs(ledgerlock.StoppedEmptyWave, "pending moved applied")
}

// Such a profile has no record of which wave an object was in.
func TestAnEarlierRingVouchesForNoLaterOneWithoutARecord(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.IsHeld, rollouts.Applies)
	f.putInRings(2, 1, 0)
	f.setWaves("ring=0;ring=1;100%")
	f.storePlan()
	f.only(0, 1, 2)
	for range 2 {
		region := f.newClientOn(pki.Identity{Role: pki.Client, Name: "region", Read: []string{"fleet/"}, Write: []string{"fleet/a"}}, f.NewDisk("state"))
		must.Equal(t, f.finish(f.startRun(region)).Stopped, ledgerlock.StoppedUnproven)
		f.shows("pending held applied")
	}
}

// Runs overlap and are killed, while the labels change. The flag -seed gives other runs.
func TestEveryRunKeepsToThePlannedRings(t *testing.T) {
	for i := range uint64(8) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			random := rand.New(rand.NewPCG(*seed, i))
			trial := rollouts.NewTrial(random).InRings(random)
			f := newFleetRig(t, trial.Fates...)
			if trial.SetTerms(&f.plan); trial.Watched {
				f.plan.Watch = 4 * time.Second
			}
			f.putInRings(trial.Rings...)
			f.storePlan()
			var alive []*pending[ledgerlock.RolloutCounts]
			for range 5 {
				f.putInRings(random.Perm(len(trial.Fates))...)
				k := f.operator()
				f.plan.Rate = float64(random.IntN(3) * 10)
				running := f.startRun(k)
				f.RunFor(time.Duration(random.Int64N(int64(4*time.Second))) >> random.IntN(8))
				if random.IntN(3) > 0 {
					k.process.Kill()
				} else {
					alive = append(alive, running)
				}
			}
			for _, running := range alive {
				f.RunUntil(3*time.Minute, func() bool { return running.done })
			}
			n := f.finish(f.startRun(f.operator()))
			f.RunFor(overdue) // A failure stops the run while other appliances may still be on trial.
			trial.Judge(t, f.show(), n.Stopped != "", false)
		})
	}
}

// The flag -seed gives other runs.
func TestNoRingPassesHarmWhateverTheAppliancesAndNodesDo(t *testing.T) {
	for i := range uint64(3) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			random := rand.New(rand.NewPCG(*seed, i))
			t.Logf("%+v", rollouts.PlayLives(t, func(appliances int) rollouts.Fleet {
				f := newLivingFleet(t, random, appliances, false)
				f.rings = map[string]int{}
				var rings []int
				for i := range appliances {
					f.rings[configOf(i)], rings = rollouts.Ring(i), append(rings, rollouts.Ring(i))
				}
				f.putInRings(rings...)
				return f
			}, random, 60, false))
		})
	}
}
