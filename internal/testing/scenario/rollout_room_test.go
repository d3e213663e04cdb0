package scenario

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARolloutThatIsOverItsQuotaCanBeAbortedAndReverted(t *testing.T) {
	r := newRegions(t)
	r.setQuota("", admin.Quota{Live: roomForFive})
	deployer, large := r.writerOf("site/"), strings.Repeat("x", 2*block)
	r.commits(deployer, r.plan(large, "site/", "site/us/1"), 1)
	r.setQuota("", admin.Quota{Live: 2 * block})
	r.overQuota(begin(deployer, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return deployer.Put(ctx, "site/small", []byte("x"))
	}), "live bytes")

	must.Equal(t, states(must.Get(r.abort(deployer, ""))), "closed closed closed committed closed")
	must.Equal(t, states(must.Get(r.revert(deployer, "")))+" "+r.contentsOf("site/us/1"), "reverted old")
	must.Equal(t, len(r.recent(r.admin)), 2) // The revert has made room for its plan.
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
}

func TestNoAbortMissesARevertThatHadNoRoomForItsPlan(t *testing.T) {
	r := newRegions(t)
	r.setQuota("", admin.Quota{Live: roomForFive})
	deployer := r.writerOf("site/")
	r.commits(deployer, r.plan(strings.Repeat("x", block), "site/us/"), 2)
	r.setQuota("", admin.Quota{Live: block})
	undone := r.id
	r.id = r.newID()
	reverting := begin(deployer, func(ctx context.Context) (ledgerlock.RolloutReport, error) {
		return deployer.RevertRollout(ctx, ledgerlock.RolloutQuery{ID: undone}, r.id, 0.5)
	})
	r.RunFor(time.Second)
	_, err := r.abort(r.admin, "")
	must.Fail(t, err, "needs its prefix")
	must.Equal(t, states(must.Get(r.abort(r.admin, "site/us/"))), "committed closed")
	must.Equal(t, states(must.Get(reverting.wait())), "reverted closed")
}
