package scenario

import (
	"context"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// planFrom gives each object its own contents, as a directory of these files would.
func (r *regions) planFrom(files map[string]string, prefix string, objects ...string) ledgerlock.Rollout {
	plan := r.plan("", prefix, objects...)
	plan.Contents, plan.ContentsOf = nil, func(object string) ([]byte, error) {
		if contents, ok := files[object]; ok {
			return []byte(contents), nil
		}
		return nil, fs.ErrNotExist
	}
	return plan
}

func inOneWave(plan ledgerlock.Rollout) ledgerlock.Rollout {
	plan.Waves, plan.Patience = []ledgerlock.RolloutWave{{Percent: 100}}, time.Second
	return plan
}

const hasNoRecord = "the rollout has no record that this profile can read"

func TestARegionalRunFromFilesDoesNotPassAWiderRunsCanary(t *testing.T) {
	for name, files := range map[string]map[string]string{
		"same":    {"site/eu/1": "bad 1", "site/eu/2": "bad 2"},
		"missing": {"site/eu/2": "bad 2"},
		"edited":  {"site/eu/1": "mended", "site/eu/2": "bad 2"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRegions(t)
			first := r.planFrom(map[string]string{"site/eu/1": "bad 1", "site/eu/2": "bad 2"}, "site/", "site/eu/1")
			must.Equal(t, must.Get(r.admin.rollout(inOneWave(first)).wait()).Stopped, ledgerlock.StoppedSilent)
			r.refuses(r.eu, inOneWave(r.planFrom(files, "site/eu/", "site/eu/2")), hasNoRecord)
		})
	}
}

func TestARegionalRunFromFilesSaysReusedOnlyOfOtherContents(t *testing.T) {
	r := newRegions(t)
	files := map[string]string{"site/eu/1": "new 1", "site/eu/2": "new 2", "site/eu/3": "new 3"}
	r.commits(r.admin, r.planFrom(files, "site/", "site/eu/1", "site/eu/2"), 2)
	r.refuses(r.eu, r.planFrom(files, "site/eu/", "site/eu/3"), hasNoRecord)
	r.refuses(r.eu, r.planFrom(map[string]string{"site/eu/3": "new 3"}, "site/eu/", "site/eu/3"), hasNoRecord)
	files["site/eu/1"], files["site/eu/2"] = "other 1", "other 2"
	n := must.Get(r.eu.rollout(r.planFrom(files, "site/eu/", "site/eu/3")).wait())
	must.Equal(t, fmt.Sprint(n.ContentsChanged, n.Committed), "true 0")
}

func TestOneAppliancesUseOfTheIDDoesNotStopARegionalRunFromFiles(t *testing.T) {
	r := newRegions(t)
	get(r.eu, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return r.eu.Put(ctx, "site/eu/1", []byte("its own"), ledgerlock.WithID(r.id))
	})
	r.commits(r.eu, r.planFrom(map[string]string{"site/eu/1": "new 1", "site/eu/2": "new 2"}, "site/eu/", "site/eu/2"), 1)
}

func TestARegionalRevertUndoesAWiderRevertsDeletions(t *testing.T) {
	for _, deleted := range [][]string{{"site/eu/2"}, {"site/eu/1", "site/eu/2"}} {
		r := newRegions(t)
		r.admin.putTo("site/eu/retired", "old")
		for _, name := range append(deleted, "site/eu/retired") {
			get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return r.admin.Delete(ctx, name) })
		}
		r.commits(r.admin, r.plan("new", "site/"), 5)
		back := r.newID()
		get(r.admin, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
			return r.admin.RevertRollout(ctx, ledgerlock.RolloutQuery{ID: r.id, Prefix: "site/"}, back, 0)
		})
		r.id = back
		must.Equal(t, states(get(r.eu, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
			return r.eu.ShowRollout(ctx, ledgerlock.RolloutQuery{ID: r.id, Prefix: "site/eu/"})
		})), "committed committed")
		must.Equal(t, states(must.Get(r.revert(r.eu, "site/eu/"))), "reverted reverted")
		must.Equal(t, r.contentsOf("site/eu/1")+" "+r.contentsOf("site/eu/2"), "new new")
	}
}

func TestARegionalRunFromFilesAwaitsACanaryThatItsRecordLacks(t *testing.T) {
	for name, canary := range map[string]string{"existing": "site/eu/3", "created": "site/eu/absent"} {
		t.Run(name, func(t *testing.T) {
			r := newRegions(t)
			r.admin.putTo("site/eu/3", "old")
			files := map[string]string{"site/eu/1": "bad 1", "site/eu/2": "bad 2"}
			r.commits(r.eu, r.planFrom(files, "site/eu/", "site/eu/1"), 1)
			// No wave waits for a deleted object.
			get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return r.admin.Delete(ctx, "site/eu/1") })
			r.commits(r.admin, inOneWave(r.planFrom(map[string]string{canary: "bad 3"}, "site/", canary)), 1)
			n := must.Get(r.eu.rollout(inOneWave(r.planFrom(files, "site/eu/", "site/eu/2"))).wait())
			must.Equal(t, fmt.Sprint(n.Silent, n.Committed), "1 0")
		})
	}
}

// revertsBesideADeletion gives a plain deletion the rollout's ID, and returns what the region's revert then does.
func (r *regions) revertsBesideADeletion(name string) string {
	get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return r.admin.Delete(ctx, name, ledgerlock.WithID(r.id))
	})
	r.commits(r.admin, r.plan("new", "site/"), 5)
	return states(must.Get(r.revert(r.eu, "site/eu/")))
}

func TestARegionalRevertLeavesADeletionThatNoRevertCanHaveMade(t *testing.T) {
	for _, versions := range []int{1, 2} {
		for _, age := range []time.Duration{0, 10 * time.Minute} { // By then, the earlier version's contents are gone.
			r := newRegions(t)
			for range versions {
				r.admin.putTo("site/eu/retired", "old")
			}
			r.retainContents(time.Minute)
			r.RunFor(age)
			must.Equal(t, r.revertsBesideADeletion("site/eu/retired"), "reverted reverted")
		}
	}
}

func TestARegionalRevertLeavesASecondDeletionWithTheRolloutsID(t *testing.T) {
	r := newRegions(t)
	r.admin.putTo("site/eu/retired", "old")
	get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) { return r.admin.Delete(ctx, "site/eu/retired") })
	r.admin.putTo("site/eu/retired", "back")
	var broken error
	if got := r.revertsBesideADeletion("site/eu/retired"); got != "reverted reverted" {
		broken = fmt.Errorf("the rollout changed two objects there, and the revert reports: %s", got)
	}
	known.Issue(t, "deletion-passes-for-a-reverts", broken)
}
