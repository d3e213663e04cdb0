package scenario

import (
	"context"
	"math"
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
	return k.revertUnder("", of, id)
}

func (k *client) revertUnder(prefix string, of, id ledgerlock.ID) *pending[ledgerlock.RolloutReport] {
	return begin(k, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return k.RevertRollout(ctx, ledgerlock.RolloutQuery{ID: of, Prefix: prefix}, id, 0)
	})
}

func states(report ledgerlock.RolloutReport) string {
	var all []string
	for _, o := range report.Objects {
		all = append(all, string(o.State))
	}
	return strings.Join(all, " ")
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
	planned := plan
	planned.PlanOnly = true
	must.Get(k.rollout(planned).wait()) // The run then asks every object first, and so holds a fence that goes out of date.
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
	must.Equal(t, must.Get(k.rollout(plan).wait()).Committed, 2) // the plan outlasts the retention
	must.Equal(t, states(must.Get(k.revert(plan.ID, c.newID()).wait())), "dropped reverted")
	must.Equal(t, string(get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, plan.Objects[0]) }).Contents), "config")
}

func TestDroppedContentsAreNotTakenForTheRollouts(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		retaining(m)
		m.Settings.HistoryRetentionMs, m.Settings.ContentsRetentionMs = 0, time.Second.Milliseconds()
	})
	plan, k := c.rolloutPlan(1), c.newClient()
	plan.PlanOnly = true
	must.Get(k.rollout(plan).wait())
	must.Do(committed(begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return k.Put(ctx, plan.Objects[0], []byte("other"), ledgerlock.WithID(plan.ID))
	}).wait()))
	show := func() string {
		return states(get(k, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
			return k.ShowRollout(ctx, ledgerlock.RolloutQuery{ID: plan.ID})
		}))
	}
	must.Equal(t, show(), "reused")
	k.putTo(plan.Objects[0], "later")
	must.Equal(t, c.eventually(func() bool {
		k.putTo(object+"-busy", strings.Repeat("x", 4<<10)) // contents are dropped after a checkpoint
		_, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, plan.Objects[0], 1) }).wait()
		return err != nil
	}), true)
	must.Equal(t, show(), "uncompared")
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
	report := must.Get(k.revert(plan.ID, c.newID()).wait())
	must.Equal(t, states(report), "dropped moved")
	must.Equal(t, report.Objects[1].MayHoldChange, true)
}

// A client of the first release filters nothing, and would roll its file out over the plan.
func TestNodesListARolloutsPlanOnlyOnRequest(t *testing.T) {
	c := newCluster(t)
	must.Equal(t, must.Get(c.newClient().rollout(c.rolloutPlan(2)).wait()).Committed, 2)
	listed := func(records bool) int {
		list := &pb.List{Prefix: []byte(object), Last: math.MaxUint64, RolloutRecords: records}
		return len(c.send(applianceID, c.a, &pb.Request{Call: &pb.Request_List{List: list}}).wait().GetListing().GetEntries())
	}
	must.Equal(t, listed(false), 2)
	must.Equal(t, listed(true), 5) // The plan has a header and one page, and the run a record.
}
