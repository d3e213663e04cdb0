package scenario

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The second agent's newest outcome has a hash that the history lacks, as after a loss. Its marker shows that it is real.
func TestAWaveWaitsForAnAgentThatLastReportedALostVersion(t *testing.T) {
	for _, hasEarlier := range []bool{false, true} {
		for _, lost := range []ledgerlock.Version{2, 5} {
			t.Run(fmt.Sprint(hasEarlier, lost), func(t *testing.T) {
				w := newWaveRig(t, 2)
				name, report := w.plan.Objects[0], w.plan.Objects[0]+"/second"
				outcome := func(version ledgerlock.Version, hash ledgerlock.Hash) fleet.Outcome {
					return fleet.Outcome{Status: fleet.Applied, Version: version, ID: w.newID(), Hash: hash}
				}
				var contents []byte
				if hasEarlier {
					kept := get(w.agents, func(ctx context.Context) (ledgerlock.Head, error) { return w.agents.Head(ctx, name) })
					contents = fleet.AddToReport(nil, name, outcome(kept.Version, kept.Hash))
				}
				w.agents.putTo(fleet.ReportMarker(report, name), w.marker(report, name))
				w.agents.putTo(report, string(fleet.AddToReport(contents, name, outcome(lost, ledgerlock.Hash{1}))))
				running := w.newClient().rollout(w.plan)
				w.report(0, fleet.Applied)
				w.ends(running, "1 committed, 1 applied, 0 failed, 1 silent, stopped: silent")

				w.reportAs(report, 0, fleet.Applied, w.receipt(0).Hash)
				running = w.newClient().rollout(w.plan)
				w.report(1, fleet.Applied)
				w.ends(running, "2 committed, 3 applied, 0 failed, 0 silent, stopped: ")
			})
		}
	}
}

// secondShardOnA gives the hashes from a border on to a shard that has only the first node.
func secondShardOnA(border uint64) func(*pb.ClusterMap) {
	return func(m *pb.ClusterMap) {
		m.Shards = append(m.Shards, &pb.ShardInfo{Id: 2, First: border, Last: m.Shards[1].Last, Members: m.Shards[1].Members[:1]})
		m.Shards[1].Last = border - 1
	}
}

// loneCanaryBorder ends a first shard that holds the canary, and so little else that the plan is on the second.
const loneCanaryBorder = math.MaxUint64 >> 12

// newRigWithLoneCanary also returns a function that loses what the first object's shard has committed since.
func newRigWithLoneCanary(t *testing.T) (_ *waveRig, loseCanary func()) {
	c := newCluster(t, controlOnA, secondShardOnA(loneCanaryBorder))
	w := &waveRig{cluster: c, plan: c.rolloutPlan(3), agents: c.newClient()}
	for i := 0; proof.Locate(w.plan.Objects[0]) >= loneCanaryBorder; i++ {
		w.plan.Objects[0] = fmt.Sprint(object, "-canary-", i)
	}
	for _, name := range w.plan.Objects {
		w.agents.putTo(name, "old")
	}
	d := c.newDesk()
	d.backUp(false)
	w.plan.ID, w.plan.Prefix, w.plan.Patience = c.newID(), object, 2*time.Second
	w.plan.Waves = []ledgerlock.RolloutWave{{Objects: 1}, {Percent: 100}}
	return w, func() {
		each([]*server{c.a, c.b, c.c}, (*server).kill)
		c.a.start()
		must.Equal(t, c.a.joins(), true)
		must.Do(d.acceptLoss())
	}
}

func TestAStoppedRolloutDoesNotGoOnBecauseALossHasTakenItsFailedCanary(t *testing.T) {
	for _, repeat := range []string{"names the canary", "names only the others"} {
		t.Run(repeat, func(t *testing.T) {
			w, loseCanary := newRigWithLoneCanary(t)
			running := w.newClient().rollout(w.plan)
			w.report(0, fleet.Failed)
			w.ends(running, "1 committed, 0 applied, 1 failed, 0 silent, stopped: failed")

			loseCanary()
			again := w.plan
			w.plan.Objects, w.agents = w.plan.Objects[1:], w.newClient()
			if repeat == "names only the others" {
				again = w.plan
			}
			_, err := w.newClient().rollout(again).wait()
			must.Equal(t, w.committed(), 0)
			must.Fail(t, err, "may have failed")

			again.MaxFailed = 1
			running = w.newClient().rollout(again)
			w.report(0, fleet.Applied)
			w.report(1, fleet.Applied)
			w.ends(running, "2 committed, 2 applied, 0 failed, 0 silent, stopped: ")
		})
	}
}

// The run has no proof of a lost version, and its name has acknowledged the loss, so no call of it fails.
func TestARunningRolloutStopsAtALossAsARerunDoes(t *testing.T) {
	w, loseCanary := newRigWithLoneCanary(t)
	slices.Reverse(w.plan.Objects)
	w.plan.Patience = 0
	k := w.newClientOn(adminID, w.NewDisk("state"))
	running := begin(k, func(context.Context) (ledgerlock.RolloutCounts, error) { return k.Rollout(k.process.Context(), w.plan) })
	w.RunFor(time.Second)
	resume := k.process.Pause()
	loseCanary()
	admin := w.newClientOn(adminID, w.NewDisk("state"))
	get(admin, admin.AcknowledgeLosses)
	w.agents = admin
	w.report(0, fleet.Applied)
	resume()
	w.RunFor(10 * time.Second)
	must.Equal(t, w.receipt(1) == nil, true)
	must.Equal(t, must.Get(running.wait()).Stopped, ledgerlock.StoppedUnfinished)
}

func TestAPlanSkipsAReportWhoseMarkerIsLost(t *testing.T) {
	w, loseFirstShard := newRigWithLoneCanary(t)
	name, report := w.plan.Objects[1], ""
	for i := 0; proof.Locate(fleet.ReportMarker(report, name)) >= loneCanaryBorder; i++ {
		report = fmt.Sprint(name, "/status", i)
	}
	w.reportAs(report, 1, fleet.Applied, ledgerlock.Hash{1})
	loseFirstShard()
	k := w.newClient()
	n := must.Get(k.rollout(ledgerlock.Rollout{ID: get(k, k.NewID), Prefix: object, All: true, Contents: []byte("new")}).wait())
	must.Equal(t, fmt.Sprint(n.Committed, n.Reports), "3 1")
}
