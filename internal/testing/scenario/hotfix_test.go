package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// modelVersion is what the model knows of one version of an object.
type modelVersion struct {
	contents, author string // The contents are empty in a deletion.
	rollout          ledgerlock.ID
	reverts, copied  bool
}

// hotfixModel mixes two names' rollouts of files, commits, deletions and reverts at random, and predicts every answer.
type hotfixModel struct {
	*cluster
	random   *rand.Rand
	names    map[string]*client
	history  map[string][]modelVersion
	rollouts []ledgerlock.ID
	seen     map[string]int // This counts the cases that have come up.
}

var hotfixObjects = []string{"site/1", "site/2", "site/3", "site/4"}

func TestHotfixesAreLeftAloneAndRevertsSayWhatMayRemain(t *testing.T) {
	c := newCluster(t)
	m := &hotfixModel{
		cluster: c, random: rand.New(rand.NewPCG(1, 0)), history: map[string][]modelVersion{}, seen: map[string]int{},
		names: map[string]*client{"ci": c.writerNamed("ci", "site/"), "ann": c.writerNamed("ann", "site/")},
	}
	for _, object := range hotfixObjects {
		m.commit("ci", object)
	}
	for range 150 {
		name := []string{"ci", "ann"}[m.random.IntN(2)]
		switch dice := m.random.IntN(10); {
		case dice < 4:
			m.commit(name, hotfixObjects[m.random.IntN(len(hotfixObjects))])
		case dice < 8 || len(m.rollouts) == 0:
			m.rollOut(name)
		default:
			m.revert(name, m.rollouts[max(len(m.rollouts)-1-m.random.IntN(3), 0)])
		}
		for object, history := range m.history {
			k := m.names["ci"]
			must.Equal(t, int(get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) }).Version), len(history))
		}
	}
	must.Equal(t, len(m.seen), 6)
}

// The first run plans every object, even if it is meant to replace the hotfix of only one.
func TestOnlyARunThatAsksToOverwriteReplacesAHotfix(t *testing.T) {
	c := newCluster(t)
	ci, ann := c.writerNamed("ci", "site/"), c.writerNamed("ann", "site/")
	ann.putTo("site/1", "hotfix")
	ann.putTo("site/2", "hotfix")
	plan := ledgerlock.Rollout{
		ID: c.newID(), Prefix: "site/", Objects: []string{"site/1"}, Overwrite: true,
		ContentsOf: func(string) ([]byte, error) { return []byte("new"), nil },
	}
	must.Equal(t, must.Get(ci.rollout(plan).wait()).Committed, 1)
	plan.Objects, plan.All, plan.Overwrite = nil, true, false
	must.Equal(t, must.Get(ci.rollout(plan).wait()).ContentsChanged, true)
	must.Equal(t, get(ci, func(ctx context.Context) (ledgerlock.Head, error) { return ci.Head(ctx, "site/2") }).Version, 1)
	plan.Overwrite = true
	must.Equal(t, must.Get(ci.rollout(plan).wait()).Committed, 2)
}

func (m *hotfixModel) contents() string { return fmt.Sprint("mtu ", m.random.IntN(3)) }

func (m *hotfixModel) commit(name, object string) {
	k, v := m.names[name], modelVersion{contents: m.contents(), author: name}
	if len(m.history[object]) > 0 && m.random.IntN(8) == 0 {
		v.contents = ""
		get(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Delete(ctx, object) })
	} else {
		k.putTo(object, v.contents)
	}
	m.history[object] = append(m.history[object], v)
}

func (m *hotfixModel) rollOut(name string) {
	files, overwrite, id := map[string]string{}, m.random.IntN(4) == 0, m.newID()
	var want []string
	for _, object := range hotfixObjects {
		files[object] = m.contents()
		head := m.history[object][len(m.history[object])-1]
		made := m.history[object]
		for made[len(made)-1].reverts && !made[len(made)-1].copied {
			made = made[:len(made)-2]
		}
		origin := made[len(made)-1]
		isHotfix := origin.contents != "" && !origin.copied && origin.author != name && origin.rollout == ledgerlock.ID{}
		switch {
		case head.contents == files[object]:
			m.history[object][len(m.history[object])-1].copied = head.copied || isHotfix
		case isHotfix && !overwrite:
			want = append(want, object+" by "+origin.author)
			m.seen["left alone"]++
		default:
			m.seen[fmt.Sprint("replaced, as a hotfix: ", isHotfix)]++
			m.history[object] = append(m.history[object], modelVersion{files[object], name, id, false, false})
		}
	}
	var left []string
	plan := ledgerlock.Rollout{
		ID: id, Prefix: "site/", All: true, Include: hotfixObjects, IncludeDeleted: true, SkipUnchanged: true, Overwrite: overwrite,
		ContentsOf: func(object string) ([]byte, error) { return []byte(files[object]), nil },
		Hotfix:     func(object, author string) { left = append(left, object+" by "+author) },
	}
	for _, dry := range []bool{true, false, false} { // A dry run, the run and its repeat all say the same.
		plan.DryRun, left = dry, nil
		n := must.Get(m.names[name].rollout(plan).wait())
		slices.Sort(left)
		must.Equal(m.t, fmt.Sprint(left, n.Hotfixes, n.Moved), fmt.Sprint(want, len(want), 0))
		must.Equal(m.t, dry || n.Outcome() == ledgerlock.Closed, dry || len(want) > 0)
	}
	k, shown := m.names[name], []string{}
	report := get(k, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return k.ShowRollout(ctx, ledgerlock.RolloutQuery{ID: id})
	})
	for _, h := range report.Hotfixes {
		shown = append(shown, h.Object+" by "+h.Author)
	}
	must.Equal(m.t, fmt.Sprint(shown), fmt.Sprint(want))
	plan.Overwrite = !overwrite
	must.Equal(m.t, must.Get(k.rollout(plan).wait()).ContentsChanged, overwrite || len(want) > 0)
	m.rollouts = append(m.rollouts, id)
}

func (m *hotfixModel) revert(name string, rollout ledgerlock.ID) {
	id := m.newID()
	var want, got []string
	for _, object := range hotfixObjects {
		history := m.history[object]
		at, head := slices.IndexFunc(history, func(v modelVersion) bool { return v.rollout == rollout }), history[len(history)-1]
		switch {
		case at < 0:
		case at < len(history)-1:
			mayHold := head.contents != "" && head.contents != history[at-1].contents
			want = append(want, fmt.Sprint(object, " moved ", mayHold))
			m.seen[fmt.Sprint("may hold: ", mayHold)]++
		case history[at-1].contents == "":
			want = append(want, object+" created false")
		default:
			want = append(want, object+" reverted false")
			m.history[object] = append(history, modelVersion{history[at-1].contents, name, id, true, false})
			m.seen["reverted"]++
		}
	}
	for _, o := range must.Get(m.names[name].revert(rollout, id).wait()).Objects {
		got = append(got, fmt.Sprint(o.Object, " ", o.State, " ", o.MayHoldChange))
	}
	must.Equal(m.t, fmt.Sprint(got), fmt.Sprint(want))
}
