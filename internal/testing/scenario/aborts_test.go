package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARepeatedPlanRefusesWavesThatItWouldDrop(t *testing.T) {
	r := newRegions(t)
	waves := []ledgerlock.RolloutWave{{Objects: 1}, {Percent: 100}}
	plan := r.plan("new", "site/")
	plan.PlanOnly = true
	r.commits(r.admin, plan, 0)
	plan.Waves = waves
	r.differs(r.admin, plan, "it has no waves")

	plan.ID = r.newID()
	for range 2 {
		must.Equal(t, must.Get(r.admin.rollout(plan).wait()).ContentsChanged, false)
	}
	for _, change := range []func(*ledgerlock.Rollout){
		func(p *ledgerlock.Rollout) { p.Waves = waves[1:] },
		func(p *ledgerlock.Rollout) { p.MaxFailed = 1 },
		func(p *ledgerlock.Rollout) { p.Watch = time.Minute },
		func(p *ledgerlock.Rollout) { p.Message = "reviewed" },
	} {
		other := plan
		change(&other)
		r.differs(r.admin, other, "a plan never changes")
	}
}

func TestARolloutAndItsRevertAgreeOnWhatIsTheirs(t *testing.T) {
	r := newRegions(t)
	r.borrowID(r.id, "site/eu/1", "new")
	r.borrowID(r.id, "site/us/1", "new")
	r.admin.putTo("site/us/1", "hotfix")
	n := must.Get(r.admin.rollout(r.plan("new", "site/")).wait())
	must.Equal(t, states(must.Get(r.revert(r.admin, ""))), "reverted reverted reverted reverted")
	must.Equal(t, fmt.Sprint(n.Committed, n.Reused, " ", r.contentsOf("site/eu/1")), "4 1 old")
}

// planFromFiles gives every object the same contents, as its own.
func (r *regions) planFromFiles(contents, prefix string) ledgerlock.Rollout {
	return ledgerlock.Rollout{ID: r.id, Prefix: prefix, All: true, SkipUnchanged: true, ContentsOf: func(string) ([]byte, error) { return []byte(contents), nil }}
}

func TestACanaryFromBeforeThePlanIsNotSkippedAsUnchanged(t *testing.T) {
	r := newRegions(t)
	r.borrowID(r.id, "site/eu/1", "new")
	must.Get(r.admin.rollout(r.planFromFiles("new", "site/eu/")).wait())
	must.Equal(t, states(must.Get(r.revert(r.admin, ""))), "reverted reverted")
}

func TestAnObjectThatHasChangedSinceThePlanIsNotUnchanged(t *testing.T) {
	for _, named := range [][]string{nil, {"site/eu/1", "site/eu/2"}} {
		r := newRegions(t)
		plan := r.planFromFiles("old", "site/eu/")
		plan.PlanOnly = true
		must.Equal(t, must.Get(r.admin.rollout(plan).wait()).Unchanged, 2)
		r.admin.putTo("site/eu/1", "hotfix")
		plan.PlanOnly, plan.All, plan.Objects = false, named == nil, named
		n := must.Get(r.admin.rollout(plan).wait())
		must.Equal(t, fmt.Sprint(n.Outcome(), n.Moved, n.Unchanged, " ", r.contentsOf("site/eu/1")), "closed 1 1 hotfix")
	}
}

func TestARepeatOfARevertedRolloutSaysSo(t *testing.T) {
	for prefix, want := range map[string]string{"": "closed 5 true", "site/eu/": "closed 2 false"} {
		r := newRegions(t)
		r.commits(r.admin, r.plan("new", "site/"), 5)
		must.Get(r.revert(r.admin, prefix))
		r.admin.putTo("site/us/1", "hotfix")
		n := must.Get(r.admin.rollout(r.plan("new", "site/")).wait())
		must.Equal(t, fmt.Sprint(n.Outcome(), n.Reverted, n.Aborted), want)
	}
}

func TestARevertKeepsAnObjectThatTheRolloutMadeAgain(t *testing.T) {
	r := newRegions(t)
	r.remove("site/eu/1", r.newID())
	r.commits(r.admin, r.plan("new", "site/eu/"), 2)
	must.Equal(t, states(must.Get(r.revert(r.admin, ""))), "created reverted")
	must.Equal(t, r.contentsOf("site/eu/1"), "new")
}

func TestARunThatWaitsForReportsEndsOnAnAbort(t *testing.T) {
	w := newWaveRig(t, 4)
	w.plan.Patience = 0
	running := w.newClient().rollout(w.plan)
	w.RunFor(time.Second)
	r := &regions{cluster: w.cluster, id: w.plan.ID}
	must.Equal(t, strings.Count(states(must.Get(r.abort(w.agents, ""))), "closed"), 3)
	n := must.Get(running.wait())
	must.Equal(t, fmt.Sprint(n.Closed, n.Aborted, n.Stopped), "3 true")
}

func (r *regions) revertAt(k *client, back ledgerlock.ID, rate float64) *pending[ledgerlock.RolloutReport] {
	q := ledgerlock.RolloutQuery{ID: r.id}
	return begin(k, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return k.RevertRollout(ctx, q, back, rate)
	})
}

func TestARepeatedRevertSpendsItsRateOnlyOnCommits(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("new", "site/"), 5)
	first, back := r.newClientOn(adminID, r.NewDisk("state")), r.newID()
	r.revertAt(first, back, 1)
	r.RunFor(2800 * time.Millisecond)
	first.process.Kill()
	began := r.Now()
	must.Equal(t, strings.Count(states(must.Get(r.revertAt(r.admin, back, 1).wait())), "reverted"), 5)
	must.Equal(t, (r.Now() - began).Truncate(time.Second), time.Second)
}

// The mark is that of a revert of the whole rollout, which has had no room for its plan.
func TestTheAbortOfARevertCoversARunThatHasNoPlan(t *testing.T) {
	for _, prefix := range []string{"", "site/"} {
		r := newRegions(t)
		r.commits(r.admin, r.plan("new", "site/"), 5)
		back := r.newID()
		get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return r.admin.Resolve(ctx, proof.PlanRoot(back)+proof.UnplannedMark, back)
		})
		must.Get(r.admin.revertUnder("site/eu/", r.id, back).wait())
		r.id = back
		must.Equal(t, states(must.Get(r.abort(r.admin, prefix))), "closed committed committed closed closed")
	}
}
