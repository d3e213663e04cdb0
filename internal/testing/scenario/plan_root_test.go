package scenario

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAWriterWithoutTheRightCannotTakeARolloutsID(t *testing.T) {
	for _, who := range []pki.Identity{
		{Role: pki.Client, Name: "a17", Write: []string{"depot/a17/"}},
		{Role: pki.Client, Name: "billing", Write: []string{"depot/", "reports/"}},
	} {
		r := newRegions(t)
		k, prefix := r.newClientOn(who, r.NewDisk("state")), who.Write[0]
		_, err := r.abort(k, "")
		must.Fail(t, err, "--rollouts")
		_, err = k.rollout(r.plan("new", prefix, prefix+"config")).wait()
		must.Fail(t, err, "--rollouts")
		must.Equal(t, errors.Is(err, ledgerlock.ErrDenied), true)
		root := &pb.Transaction{Id: r.id[:]}
		must.Equal(t, r.send(who, r.a, &pb.Request{Object: proof.PlanRoot(r.id), Call: &pb.Request_Commit{Commit: root}}).wait().Status, pb.Reply_DENIED)
		r.commits(r.admin, r.plan("new", "site/"), 5)
	}
}

func TestAClientElsewhereDoesNotLearnARolloutsPrefix(t *testing.T) {
	r := newRegions(t)
	r.commits(r.admin, r.plan("new", "site/eu/"), 2)
	_, err := r.writerOf("depot/").rollout(r.plan("new", "depot/")).wait()
	must.Fail(t, err, "may not read")
	must.Equal(t, strings.Contains(err.Error(), "site/eu/"), false)
	for _, prefix := range []string{"depot/", "site/eu/1", "site/eu/", "site/"} {
		k := r.writerOf(prefix)
		for range 2 { // The second read has the keys already.
			_, err := begin(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.Get(ctx, proof.PlanRoot(r.id)) }).wait()
			reads := strings.HasPrefix("site/eu/", prefix)
			must.Equal(t, fmt.Sprint(err == nil, errors.Is(err, ledgerlock.ErrDenied)), fmt.Sprint(reads, !reads))
		}
	}
}

func TestOnlyThePagesThatTheRootNamesAreKept(t *testing.T) {
	r := newRegions(t)
	r.borrowID(r.id, proof.NewPlanName("site/", r.id)+"0", "the header of a run that was killed")
	first, second := r.admin.rollout(r.plan("new", "site/")), r.writerOf("site/").rollout(r.plan("new", "site/"))
	must.Equal(t, must.Get(first.wait()).Committed+must.Get(second.wait()).Committed, 10)
	must.Equal(t, r.countPages(), 2)
	must.Equal(t, r.show(r.admin).NoPlan, false)
}

func TestThePlannersOwnStateCanAbortALostPlan(t *testing.T) {
	r := newRegions(t)
	d, state := r.newDesk(), r.NewDisk("planner")
	saved := d.backUp(false)
	plan, planner := r.plan("new", "site/eu/"), r.newClientOn(adminID, state)
	plan.PlanOnly = true
	r.commits(planner, plan, 0)
	get(planner, func(context.Context) (bool, error) { return true, planner.Close() })
	r.switchTo(r.writeFolders(d, saved))
	must.Equal(t, must.Get(r.abort(r.newClientOn(adminID, state), "site/eu/")).Aborted, true)
	must.Equal(t, must.Get(r.abort(r.newClientOn(adminID, r.NewDisk("state")), "site/eu/")).Aborted, true)
}

func TestAnAbortThatFindsNoRoomForItsBanDoesNotClaimToBeFinal(t *testing.T) {
	r := newRegions(t)
	writer := r.writerOf("site/")
	for range 64 {
		id := get(r.admin, r.admin.NewID)
		ban := &pb.List{Prefix: []byte("site/"), Last: math.MaxUint64, Ban: id[:]}
		must.Equal(t, r.send(adminID, r.a, &pb.Request{Call: &pb.Request_List{List: ban}}).wait().Status, pb.Reply_OK)
	}
	r.borrowID(r.id, proof.PlanRoot(r.id), "a root that can't be read")
	report, err := r.abort(writer, "site/")
	must.Equal(t, fmt.Sprint(report.Aborted, errors.Is(err, ledgerlock.ErrPartial)), "false true")
	must.Equal(t, must.Get(r.abort(r.admin, "site/")).Aborted, true)
}

func TestAnAbortDeletesThePagesOfARunThatWasKilled(t *testing.T) {
	for _, prefix := range []string{"", "site/"} {
		for _, kept := range []int{0, 2} {
			r := newRegions(t)
			if kept > 0 {
				r.commits(r.admin, r.plan("new", "site/"), 5)
			}
			r.borrowID(r.id, proof.NewPlanName("site/", r.id)+"0", "the header of a run that was killed")
			another := get(r.admin, r.admin.NewID)
			r.borrowID(another, proof.NewPlanName("site/", another)+"0", "the header of a run that is paused")
			must.Equal(t, must.Get(r.abort(r.admin, prefix)).Aborted, true)
			must.Equal(t, r.countPages(), kept+1)
		}
	}
}

func (r *regions) countPages() int {
	list := &pb.List{Prefix: []byte("site/" + proof.RolloutRecordMark + "plan/"), Last: math.MaxUint64, RolloutRecords: true}
	return len(r.send(adminID, r.a, &pb.Request{Call: &pb.Request_List{List: list}}).wait().GetListing().GetEntries())
}
