package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// regions is a fleet with an admin, and with a profile that may read and write only site/eu/.
type regions struct {
	*cluster
	admin, eu *client
	id        ledgerlock.ID
}

var regionObjects = []string{"depot/1", "depot/2", "site/ap/1", "site/eu/1", "site/eu/2", "site/us/1", "site/us/2"}

func newRegions(t *testing.T) *regions {
	c := newCluster(t)
	r := &regions{cluster: c, admin: c.newClientOn(adminID, c.NewDisk("state"))}
	r.eu = r.writerOf("site/eu/")
	for _, name := range regionObjects {
		r.admin.putTo(name, "old")
	}
	c.RunFor(time.Second)
	r.id = c.newID()
	return r
}

func (r *regions) writerOf(prefix string) *client {
	return r.newClientOn(pki.Identity{Role: pki.Client, Name: strings.ReplaceAll(prefix, "/", "-") + "team", Write: []string{prefix}}, r.NewDisk("state"))
}

// plan takes the objects that are named, or else all of regionObjects under the prefix.
func (r *regions) plan(contents, prefix string, objects ...string) ledgerlock.Rollout {
	if objects == nil {
		objects = slices.DeleteFunc(slices.Clone(regionObjects), func(name string) bool { return !strings.HasPrefix(name, prefix) })
	}
	return ledgerlock.Rollout{ID: r.id, Prefix: prefix, Objects: objects, Contents: []byte(contents), IncludeDeleted: true, Patience: time.Minute}
}

func (r *regions) commits(k *client, plan ledgerlock.Rollout, want int) {
	r.t.Helper()
	n, err := k.rollout(plan).wait()
	must.Equal(r.t, err, nil)
	must.Equal(r.t, n.Committed, want)
}

// refuses requires an error, and that the ID has no more verdicts than it had.
func (r *regions) refuses(k *client, plan ledgerlock.Rollout, phrase string) {
	r.t.Helper()
	verdicts := func() (all string) {
		for _, name := range plan.Objects {
			all += get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return r.admin.Lookup(ctx, name, r.id) }).Outcome.String()
		}
		return all
	}
	before := verdicts()
	_, err := k.rollout(plan).wait()
	must.Fail(r.t, err, phrase)
	must.Equal(r.t, verdicts(), before)
}

func (r *regions) contentsOf(name string) string {
	return string(get(r.admin, func(ctx context.Context) (ledgerlock.Value, error) { return r.admin.Get(ctx, name) }).Contents)
}

func (r *regions) abort(k *client, prefix string) (ledgerlock.RolloutReport, error) {
	return begin(k, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return k.AbortRollout(ctx, ledgerlock.RolloutQuery{ID: r.id, Prefix: prefix})
	}).wait()
}

func (r *regions) revert(k *client, prefix string) (ledgerlock.RolloutReport, error) {
	back := r.newID()
	return begin(k, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return k.RevertRollout(ctx, ledgerlock.RolloutQuery{ID: r.id, Prefix: prefix}, back, 0)
	}).wait()
}

const laterThanID = "may have changed after the ID was minted"

func TestARegionalRunKeepsAHotfixThatOnlyAWiderRecordKnows(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("new", "site/", "site/us/1"), 1)
	r.admin.putTo("site/eu/2", "hotfix")
	r.refuses(r.eu, r.plan("new", "site/eu/"), laterThanID)
	r.commits(r.eu, r.plan("new", "site/eu/", "site/eu/1"), 1) // Its record now has the hotfix for a starting head.
	r.refuses(r.eu, r.plan("new", "site/eu/"), laterThanID)
	must.Equal(t, must.Get(r.admin.rollout(r.plan("new", "site/")).wait()).Moved, 1)
	must.Equal(t, r.contentsOf("site/eu/2"), "hotfix")
}

func TestALaterWaveKeepsAHotfixThatNoRecordCovers(t *testing.T) {
	r := newRegions(t)
	r.commits(r.eu, r.plan("new", "site/eu/"), 2)
	r.admin.putTo("depot/1", "hotfix")
	r.admin.putTo("site/us/1", "hotfix")
	r.refuses(r.admin, r.plan("new", "depot/"), laterThanID)
	r.refuses(r.admin, r.plan("new", "site/"), laterThanID)
	r.commits(r.admin, r.plan("new", "site/ap/"), 1) // This records the neighbours, with the hotfix.
	r.refuses(r.admin, r.plan("new", "site/us/"), laterThanID)
	r.commits(r.admin, r.plan("new", "site/us/", "site/us/2"), 1)
	r.id = r.newID()
	r.commits(r.admin, r.plan("new", "depot/"), 2)
}

func TestAnIDThatWasMintedEarlyClosesNothing(t *testing.T) {
	r := newRegions(t)
	r.RunFor(time.Second)
	r.admin.putTo("site/eu/2", "changed before any run")
	r.commits(r.admin, r.plan("new", "site/", "site/us/1"), 1)
	r.refuses(r.eu, r.plan("new", "site/eu/"), laterThanID) // The region can't see that the change came first.
	r.commits(r.admin, r.plan("new", "site/eu/", "site/eu/1"), 1)
	r.commits(r.eu, r.plan("new", "site/eu/"), 2)
}

func TestAnyProfileKnowsWhetherItsRunIsTheFirst(t *testing.T) {
	for prefix, objects := range map[string]int{"site/": 5, "site/eu/": 2} {
		r := newRegions(t)
		r.RunFor(time.Second)
		r.admin.putTo("site/eu/2", "changed before any run")
		r.commits(r.writerOf(prefix), r.plan("new", prefix, "site/eu/1"), 1)
		r.commits(r.writerOf(prefix), r.plan("new", prefix), objects)
		r.admin.putTo("depot/1", "hotfix")
		r.refuses(r.writerOf("depot/"), r.plan("new", "depot/"), laterThanID)
	}
}

func TestNoRunIsOlderThanItsID(t *testing.T) {
	r := newRegions(t)
	r.id = proof.NewID(r.id.Time().Add(5 * time.Minute))
	r.refuses(r.admin, r.plan("new", "site/", "site/us/1"), "ahead of the authority's clock")
	r.id = proof.NewID(r.newID().Time().Add(5 * time.Second))
	r.commits(r.admin, r.plan("new", "site/", "site/us/1"), 1)
	r.admin.putTo("site/eu/2", "hotfix")
	r.refuses(r.eu, r.plan("new", "site/eu/"), laterThanID)
}

func TestARegionalAbortOrRevertSaysThatItIsPartial(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("bad", "site/", "site/eu/1", "site/us/1"), 2)
	report, err := r.abort(r.eu, "site/")
	must.Equal(t, fmt.Sprint(errors.Is(err, ledgerlock.ErrPartial), report.Aborted, " ", states(report)), "true false committed closed")
	report, err = r.revert(r.eu, "site/")
	must.Equal(t, fmt.Sprint(errors.Is(err, ledgerlock.ErrPartial), report.Aborted, " ", states(report)), "true false reverted")
	must.Equal(t, must.Get(r.abort(r.eu, "site/eu/")).Aborted, true)
}

func TestARegionalRunCommitsNothingAfterAWiderAbort(t *testing.T) {
	for _, regionBegan := range []bool{false, true} {
		r := newRegions(t)
		r.commits(r.admin, r.plan("bad", "site/", "site/us/1"), 1)
		if regionBegan {
			r.commits(r.eu, r.plan("bad", "site/eu/", "site/eu/1"), 1)
		}
		must.Get(r.abort(r.admin, "site/"))
		r.admin.putTo("site/eu/3", "a new appliance")
		r.admin.putTo("site/new/1", "a new region")
		for _, name := range []string{"site/eu/3", "site/eu/absent", "site/ap/absent", "site/new/1", "site/empty/absent"} {
			prefix := name[:strings.LastIndex(name, "/")+1]
			n, _ := r.writerOf(prefix).rollout(r.plan("bad", prefix, name)).wait()
			must.Equal(t, fmt.Sprint(name, " ", n.Committed), name+" 0")
		}
	}
}

func TestARegionalRunKeepsToAWiderRunsWaves(t *testing.T) {
	for _, regionBegan := range []bool{false, true} {
		r := newRegions(t)
		if regionBegan {
			r.commits(r.eu, r.plan("bad", "site/eu/", "site/eu/1"), 1)
		}
		plan := r.plan("bad", "site/", "site/us/1")
		plan.Waves, plan.Patience = []ledgerlock.RolloutWave{{Percent: 100}}, time.Second
		must.Equal(t, must.Get(r.admin.rollout(plan).wait()).Stopped, ledgerlock.StoppedSilent)
		r.refuses(r.eu, r.plan("bad", "site/eu/"), "went in waves")
	}
}

func TestARegionalAbortStopsAWiderRunThatCreatesObjects(t *testing.T) {
	r := newRegions(t)
	get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return r.admin.Delete(ctx, "site/eu/2") })
	plan, begun := r.plan("bad", "site/", "site/us/1", "site/eu/absent", "site/eu/2", "site/ap/absent"), false
	plan.Rate, plan.Each = 0.5, func(ledgerlock.Verdict) { begun = true }
	running := r.admin.rollout(plan)
	r.RunUntil(patience, func() bool { return begun })
	report := must.Get(r.abort(r.eu, "site/eu/"))
	must.Equal(t, fmt.Sprint(report.Aborted, " ", states(report)), "true closed closed closed")
	n := must.Get(running.wait())
	must.Equal(t, fmt.Sprint(n.Committed, n.Closed), "2 2")
	must.Equal(t, r.contentsOf("site/ap/absent"), "bad")
}

// The abort begins at each step of the run in turn. Whatever it has not reported as committed must never be.
func TestARegionalAbortThatRacesWithACreationIsFinal(t *testing.T) {
	r := newRegions(t)
	for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 5 * time.Millisecond {
		r.id = r.newID()
		name := fmt.Sprint("site/eu/new-", delay)
		running := r.admin.rollout(r.plan("bad", "site/", name))
		r.RunFor(delay)
		reported := slices.ContainsFunc(must.Get(r.abort(r.eu, "site/eu/")).Objects, func(s ledgerlock.RolloutStatus) bool {
			return s.Object == name && s.State == ledgerlock.RolloutCommitted
		})
		must.Equal(t, fmt.Sprint(name, must.Get(running.wait()).Committed == 1), fmt.Sprint(name, reported))
	}
}

func TestOneRegionsAbortDoesNotStopAnother(t *testing.T) {
	r := newRegions(t)
	must.Get(r.abort(r.writerOf("site/us/"), "site/us/"))
	r.commits(r.eu, r.plan("new", "site/eu/", "site/eu/absent"), 1)
}

func TestOneClosedIDDoesNotStopARegion(t *testing.T) {
	r := newRegions(t)
	get(r.eu, func(ctx context.Context) (ledgerlock.Verdict, error) { return r.eu.Resolve(ctx, "site/eu/1", r.id) })
	r.commits(r.eu, r.plan("new", "site/eu/"), 1)
}

func TestARevertUndoesEveryRunOfItsID(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("common", "site/us/"), 2)
	r.commits(r.eu, r.plan("for eu", "site/eu/", "site/eu/1"), 1)
	wide := r.plan("common", "site/", "site/us/1", "site/us/3")
	wide.Match = "site/us/*"
	r.commits(r.admin, wide, 2)
	shown := get(r.admin, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return r.admin.ShowRollout(ctx, ledgerlock.RolloutQuery{ID: r.id, Prefix: "site/"})
	})
	must.Equal(t, states(shown), "committed pending committed committed committed")
	must.Equal(t, states(must.Get(r.revert(r.admin, "site/"))), "reverted reverted reverted created")
	for _, name := range regionObjects {
		must.Equal(t, r.contentsOf(name), "old")
	}
}

func TestAnIDTakesNoOtherContentsToItsNextPrefix(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("new", "site/us/"), 2)
	r.commits(r.eu, r.plan("edited", "site/eu/"), 2) // This profile can't know.
	for _, prefix := range []string{"site/ap/", "site/", "depot/"} {
		n := must.Get(r.admin.rollout(r.plan("edited", prefix)).wait())
		must.Equal(t, fmt.Sprint(prefix, " ", n.ContentsChanged, n.Committed-n.Earlier), prefix+" true 0")
	}
	r.commits(r.admin, r.plan("new", "depot/"), 2)
}

func TestARepeatedRevertSeesThatAnObjectHasBeenMended(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("bad", "site/", "site/made"), 1)
	back := r.newID()
	for _, want := range []string{"created", "moved"} {
		must.Equal(t, states(get(r.admin, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
			return r.admin.RevertRollout(ctx, ledgerlock.RolloutQuery{ID: r.id, Prefix: "site/"}, back, 0)
		})), want)
		r.admin.putTo("site/made", "mended")
	}
}

func TestALaterRunMakesAnObjectThatWasDeletedBeforeTheFirst(t *testing.T) {
	r := newRegions(t)
	remove := func(name string) {
		get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return r.admin.Delete(ctx, name) })
	}
	remove("site/eu/2")
	remove("site/us/1")
	r.commits(r.admin, r.plan("new", "site/eu/", "site/eu/1"), 1)
	remove("site/us/2")
	r.commits(r.admin, r.plan("new", "site/eu/"), 2)
	n := must.Get(r.admin.rollout(r.plan("new", "site/us/")).wait())
	must.Equal(t, fmt.Sprint(n.Committed, n.Moved, " ", r.contentsOf("site/us/1")), "1 1 new")
}

func TestAFirstRunUnderANarrowPrefixMakesADeletedObject(t *testing.T) {
	r := newRegions(t)
	get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return r.admin.Delete(ctx, "site/eu/2") })
	r.commits(r.admin, r.plan("new", "site/eu/"), 2)
}
