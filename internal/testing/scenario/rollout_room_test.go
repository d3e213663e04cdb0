package scenario

import (
	"context"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARolloutThatIsOverItsQuotaCanBeAbortedAndReverted(t *testing.T) {
	for _, prefix := range []string{"site/", "site/us/"} { // The second has no record of its own.
		r := newRegions(t)
		r.setQuota("", admin.Quota{Live: roomForFive})
		deployer, large := r.writerOf("site/"), strings.Repeat("x", 2*block)
		r.commits(deployer, r.plan(large, "site/", "site/us/1"), 1)
		r.setQuota("", admin.Quota{Live: block})
		r.overQuota(begin(deployer, func(ctx context.Context) (ledgerlock.Verdict, error) {
			return deployer.Put(ctx, "site/small", []byte("x"))
		}), "live bytes")

		report, err := r.abort(deployer, prefix)
		must.Equal(t, strings.HasSuffix(states(report), "committed closed"), true)
		if must.Equal(t, report.Aborted, prefix == "site/"); !report.Aborted {
			must.Fail(t, err, "until the abort is recorded")
		} else {
			must.Equal(t, err, nil)
			r.commits(r.admin, r.plan(large, "site/", "site/us/absent"), 0)
		}
		report, err = r.revert(deployer, prefix)
		must.Equal(t, err, nil)
		must.Equal(t, states(report)+" "+r.contentsOf("site/us/1"), "reverted old")
		r.commits(r.admin, r.plan(large, "site/", "site/us/absent2"), 0)
		must.Equal(t, len(get(r.admin, func(ctx context.Context) ([]ledgerlock.BegunRollout, error) {
			return r.admin.RecentRollouts(ctx, "", 9)
		})), 2)
	}
}

func TestARolloutThatHasFilledTheDisksCanBeAborted(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("bad", "site/us/", "site/us/1"), 1)
	r.leave(short, r.nodes...)
	waiting := r.newClientOn(adminID, r.NewDisk("state")).rollout(r.plan("bad", "site/us/"))
	r.RunFor(moment)
	report, err := r.abort(r.admin, "site/us/")
	must.Equal(t, err, nil)
	must.Equal(t, states(report), "committed closed")
	r.leave(diskSize/2, r.nodes...)
	must.Equal(t, must.Get(waiting.wait()).Closed, 1)
	r.commits(r.admin, r.plan("bad", "site/", "site/us/absent"), 0)
}
