package scenario

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func (k *client) putTo(name, contents string) ledgerlock.Verdict {
	k.cluster.t.Helper()
	v := get(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, name, []byte(contents)) })
	must.Equal(k.cluster.t, v.Outcome, ledgerlock.Committed)
	return v
}

func (k *client) revert(of, id ledgerlock.ID) *pending[ledgerlock.RolloutReport] {
	return begin(k, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return k.RevertRollout(ctx, ledgerlock.RolloutQuery{ID: of, Prefix: object}, id, 0)
	})
}

func states(report ledgerlock.RolloutReport) string {
	var all []string
	for _, o := range report.Objects {
		all = append(all, string(o.State))
	}
	return strings.Join(all, " ")
}

// rolloutModel watches random operations on a few objects. It knows nothing of the record: at each step it notes
// the heads that rollouts are no longer entitled to replace, and at the end it judges the objects' histories.
type rolloutModel struct {
	*cluster
	random  *rand.Rand
	objects []string
	watcher *client
	changes []*modelChange
	running []*client
}

// modelChange is a rollout, or a revert.
type modelChange struct {
	id      ledgerlock.ID
	reverts *modelChange
	// limit is the newest version of each object on which the change may commit. It is set once it has committed anywhere.
	limit map[string]ledgerlock.Version
	// final is each object's head when an abort returned. The change may commit no version after that.
	final map[string]ledgerlock.Version
}

func (m *rolloutModel) heads() map[string]ledgerlock.Version {
	heads := map[string]ledgerlock.Version{}
	for _, name := range m.objects {
		heads[name] = get(m.watcher, func(ctx context.Context) (ledgerlock.Head, error) { return m.watcher.Head(ctx, name) }).Version
	}
	return heads
}

func (m *rolloutModel) history(name string) (values []ledgerlock.Value) {
	for version := range m.heads()[name] {
		values = append(values, get(m.watcher, func(ctx context.Context) (ledgerlock.Value, error) {
			return m.watcher.GetVersion(ctx, name, version+1)
		}))
	}
	return values
}

// noteBegun sets the limit of each rollout that has committed somewhere. Any change from now on is later than that rollout.
func (m *rolloutModel) noteBegun() {
	for _, ch := range m.changes {
		if ch.limit == nil && ch.reverts == nil && slices.ContainsFunc(m.objects, func(name string) bool {
			return get(m.watcher, func(ctx context.Context) (ledgerlock.Verdict, error) { return m.watcher.Lookup(ctx, name, ch.id) }).Receipt != nil
		}) {
			ch.limit = m.heads()
		}
	}
}

// start runs a change from a new machine. A rollout's run is a wave of some objects, under one of two prefixes.
func (m *rolloutModel) start(ch *modelChange) (done func() bool) {
	k := m.newClient()
	m.running = append(m.running, k)
	if ch.reverts != nil {
		p := k.revert(ch.reverts.id, ch.id)
		return func() bool { return p.done }
	}
	plan := ledgerlock.Rollout{ID: ch.id, Contents: []byte(ch.id.String()), Prefix: object + "/", Rate: 200}
	if m.random.IntN(2) == 0 {
		plan.Prefix = object
	}
	for _, name := range m.objects {
		if m.random.IntN(4) > 0 {
			plan.Objects = append(plan.Objects, name)
		}
	}
	p := k.rollout(plan)
	return func() bool { return p.done }
}

func (m *rolloutModel) step() {
	var ch *modelChange
	if n := len(m.changes); n > 0 {
		ch = m.changes[n-1-m.random.IntN(min(n, 3))]
	}
	switch dice := m.random.IntN(12); {
	case dice < 3 && ch != nil:
		m.watcher.putTo(m.objects[m.random.IntN(len(m.objects))], "hotfix")
		return
	case dice == 3 && ch != nil:
		get(m.watcher, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
			return m.watcher.AbortRollout(ctx, ledgerlock.RolloutQuery{ID: ch.id, Prefix: object + "/"})
		})
		if ch.final == nil {
			ch.final = m.heads()
		}
		return
	case dice == 4 && ch != nil:
		ch = &modelChange{id: m.newID(), reverts: ch}
		m.changes = append(m.changes, ch)
	case dice < 7 || ch == nil:
		ch = &modelChange{id: m.newID()}
		m.changes = append(m.changes, ch)
	}
	// The run ends, or is killed, or goes on beside the next steps.
	done := m.start(ch)
	if m.random.IntN(4) == 0 {
		m.start(ch) // a second machine, at the same moment
	}
	m.RunUntil(time.Duration(m.random.IntN(120))*time.Millisecond, done)
	if m.random.IntN(2) == 0 {
		m.running[len(m.running)-1].process.Kill()
	}
}

// judge checks every version that a change made, and counts those of rollouts and of reverts.
func (m *rolloutModel) judge() (rolledOut, reverted int) {
	for _, name := range m.objects {
		history := m.history(name)
		for i, value := range history {
			at := slices.IndexFunc(m.changes, func(ch *modelChange) bool { return ch.id == value.Verdict.ID })
			if at < 0 {
				continue
			}
			ch, replaced := m.changes[at], ledgerlock.Version(i)
			switch {
			case ch.final != nil && replaced >= ch.final[name]:
				m.t.Fatalf("version %d of %s was committed after its rollout's abort", i+1, name)
			case ch.reverts == nil && ch.limit != nil && replaced > ch.limit[name]:
				m.t.Fatalf("a rollout overwrote version %d of %s, which is later than its first commit", i, name)
			case ch.reverts == nil:
				must.Equal(m.t, string(value.Contents), ch.id.String())
				rolledOut++
			case i < 2 || history[i-1].Verdict.ID != ch.reverts.id:
				m.t.Fatalf("a revert overwrote version %d of %s, which is not its rollout's", i, name)
			default:
				must.Equal(m.t, string(value.Contents), string(history[i-2].Contents))
				reverted++
			}
		}
	}
	return rolledOut, reverted
}

func TestNoRunOfARolloutOverwritesALaterChange(t *testing.T) {
	rolledOut, reverted := 0, 0
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &rolloutModel{cluster: newCluster(t), random: rand.New(rand.NewPCG(seed, 0))}
			m.watcher = m.newClient()
			for i := range 6 {
				m.objects = append(m.objects, fmt.Sprint(object, "/", i))
				if i > 0 { // the first is left for a rollout or a hotfix to create
					m.watcher.putTo(m.objects[i], fmt.Sprint("own ", i))
				}
			}
			for range 30 {
				m.step()
				m.noteBegun()
			}
			m.RunFor(time.Second)
			commits, reverts := m.judge()
			rolledOut, reverted = rolledOut+commits, reverted+reverts
		})
	}
	if t.Logf("%d commits of rollouts, and %d of reverts", rolledOut, reverted); rolledOut == 0 || reverted == 0 {
		t.Fatal("the runs checked too little")
	}
}

func TestTwoMachinesThatStartOneIDWithDifferentContentsDoNotMixThem(t *testing.T) {
	c := newCluster(t)
	first := c.rolloutPlan(8)
	second := first
	second.Contents = []byte("other")
	a, b := c.newClient().rollout(first), c.newClient().rollout(second)
	winner, loser := must.Get(a.wait()), must.Get(b.wait())
	if winner.ContentsChanged {
		winner, loser = loser, winner
	}
	must.Equal(t, winner.Committed, 8)
	must.Equal(t, loser.ContentsChanged && loser.Committed == 0, true)
}

func TestRolloutIsNotClosedByASessionThatOpensMeanwhile(t *testing.T) {
	c := newCluster(t)
	plan, k := ledgerlock.Rollout{ID: c.newID(), Objects: []string{object + "0", object}, Contents: []byte("v1"), Rate: 1}, c.newClient()
	begun := false
	plan.Each = func(ledgerlock.Verdict) { begun = true }
	running := k.rollout(plan)
	c.RunUntil(patience, func() bool { return begun })
	c.newClient().open()
	must.Equal(t, must.Get(running.wait()).Committed, 2)
	c.holds(1)
}

func TestRevertLeavesAnObjectWhoseEarlierContentsWereDropped(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		retaining(m)
		m.Settings.HistoryRetentionMs, m.Settings.ContentsRetentionMs = 0, time.Second.Milliseconds()
	})
	plan, k := c.rolloutPlan(2), c.newClient()
	k.putTo(plan.Objects[0], "own")
	k.putTo(plan.Objects[1], "own")
	plan.ID = c.newID()
	wave := plan
	wave.Objects = plan.Objects[:1]
	must.Equal(t, must.Get(k.rollout(wave).wait()).Committed, 1)
	must.Equal(t, c.eventually(func() bool {
		k.putTo(object+"-busy", strings.Repeat("x", 4<<10)) // contents are dropped after a checkpoint
		_, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, plan.Objects[0], 1) }).wait()
		return err != nil
	}), true)
	must.Equal(t, must.Get(k.rollout(plan).wait()).Committed, 2) // the record outlasts the retention
	must.Equal(t, states(must.Get(k.revert(plan.ID, c.newID()).wait())), "dropped reverted")
	must.Equal(t, string(get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, plan.Objects[0]) }).Contents), "config")
}

func TestRevertOfARolloutThatIsOlderThanTheHistoryRetention(t *testing.T) {
	c := newCluster(t, retaining)
	plan, k := c.rolloutPlan(2), c.newClient()
	k.putTo(plan.Objects[0], "own")
	k.putTo(plan.Objects[1], "own")
	plan.ID = c.newID()
	must.Equal(t, must.Get(k.rollout(plan).wait()).Committed, 2)
	k.putTo(plan.Objects[1], "hotfix")
	c.RunFor(4 * keepHistory)
	must.Equal(t, states(must.Get(k.revert(plan.ID, c.newID()).wait())), "dropped")
}

// A client of the first release filters nothing, and would roll its file out over the record.
func TestNodesListARolloutsRecordOnlyOnRequest(t *testing.T) {
	c := newCluster(t)
	must.Equal(t, must.Get(c.newClient().rollout(c.rolloutPlan(2)).wait()).Committed, 2)
	listed := func(records bool) int {
		list := &pb.List{Prefix: []byte(object), Last: math.MaxUint64, RolloutRecords: records}
		return len(c.send(applianceID, c.a, &pb.Request{Call: &pb.Request_List{List: list}}).wait().GetListing().GetEntries())
	}
	must.Equal(t, listed(false), 2)
	must.Equal(t, listed(true), 5) // These are the record, and a notice for each object that the run created.
}
