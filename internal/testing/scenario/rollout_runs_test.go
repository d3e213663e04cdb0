package scenario

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/rollouts"
)

func (k *client) runsOf(id ledgerlock.ID) string {
	report := get(k, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return k.ShowRollout(ctx, ledgerlock.RolloutQuery{ID: id})
	})
	var runs []string
	for _, run := range report.Runs {
		runs = append(runs, fmt.Sprintf("%s on %d: %s", run.Author, run.Objects, run.Terms))
	}
	return strings.Join(runs, "; ")
}

func TestEachRunsAuthorAndWavesAreShown(t *testing.T) {
	f := newFleetRig(t, rollouts.Applies, rollouts.Fails, rollouts.Applies)
	f.runs(ledgerlock.StoppedFailed, "applied failed pending")
	f.runs(ledgerlock.StoppedFailed, "applied failed pending")
	f.plan.Waves, f.plan.MaxFailed = []ledgerlock.RolloutWave{{Percent: 100}}, 99
	must.Equal(t, f.finish(f.startRun(f.writerNamed("ci", "fleet/"))).Committed, 3)
	must.Equal(t, f.admin.runsOf(f.plan.ID), adminID.Name+" on 3: --waves 2,100% --max-failed 0 --timeout 4s; ci on 3: --waves 100% --max-failed 99 --timeout 4s")
}

func TestARegionsRunIsShownAndABystandersRecordIsNot(t *testing.T) {
	r := newRegions(t)
	whole := r.plan("new", "site/")
	whole.PlanOnly = true
	must.Get(r.admin.rollout(whole).wait())
	region := applianceID
	region.Name, region.Read, region.Write = "eu", []string{"site/"}, []string{"site/eu/"}
	k := r.newClientOn(region, r.NewDisk("state"))
	r.commits(k, r.plan("new", "site/", "site/eu/1", "site/eu/2"), 2)

	list := &pb.List{Prefix: []byte("site/eu/" + proof.RolloutRecordMark), Last: math.MaxUint64, RolloutRecords: true}
	name := r.send(adminID, r.a, &pb.Request{Call: &pb.Request_List{List: list}}).wait().GetListing().GetEntries()[0].Object
	record := get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, name) })
	r.writerNamed("bystander", "site/eu/1/").putTo(proof.RunRecordName("site/eu/1/", r.id, [8]byte{}), string(record.Contents))
	must.Equal(t, r.admin.runsOf(r.id), "eu on 2: no waves")
}

func TestTheWavesOfARunOfCanariesAreNotThoseOfTheRest(t *testing.T) {
	f := newFleetRig(t, rollouts.Fails, rollouts.Applies, rollouts.Applies, rollouts.Applies)
	whole := f.plan
	f.plan.All, f.plan.Objects, f.plan.Waves = false, []string{configOf(3)}, []ledgerlock.RolloutWave{{Percent: 100}}
	f.runs("", "pending pending pending applied")

	withoutWaves := whole
	withoutWaves.Waves = nil
	_, err := f.operator().rollout(withoutWaves).wait()
	must.Fail(t, err, "went in waves")
	f.plan = whole
	f.runs(ledgerlock.StoppedFailed, "failed pending pending applied")
}
