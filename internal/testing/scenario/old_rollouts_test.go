package scenario

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// oldSegment is the one that an earlier release's run stores under a prefix with the objects 1 and 2.
func oldSegment(change string, start int) string {
	var segment bytes.Buffer
	w := gzip.NewWriter(&segment)
	must.Get(fmt.Fprintf(w, `{"format":1,"change":{%s},"entries":[{"object":"1","start":%d},{"object":"2","start":%[2]d}],"complete":true}`, change, start))
	must.Do(w.Close())
	return segment.String()
}

// beginOld does what an earlier release's run would, which reaches only the first object.
func (r *regions) beginOld(prefix, contents string) {
	r.admin.putTo(proof.OldRecordName(prefix, r.id)+"0", oldSegment(fmt.Sprintf(`"digest":"%x"`, sha256.Sum256([]byte(contents))), 1))
	r.borrowID(r.id, prefix+"1", contents)
}

func (r *regions) finishUpgrade() {
	must.Do(r.useLevel())
	r.RunFor(time.Second)
}

// A fast clock may have minted the ID, and the run may have been under any prefix, or have left no record.
func TestAnIDFromBeforeTheUpgradeGetsNoPlan(t *testing.T) {
	for _, lead := range []time.Duration{0, 10 * time.Minute} {
		r := newRegions(t, beingUpgraded)
		r.id = proof.NewID(r.id.Time().Add(lead))
		r.beginOld("depot/", "new")
		r.admin.putTo("site/eu/2", "hotfix")
		r.finishUpgrade()
		for range 2 {
			for _, k := range []*client{r.admin, r.eu} {
				_, err := k.rollout(r.plan("new", "site/eu/")).wait()
				must.Equal(t, errors.Is(err, ledgerlock.ErrTooOld), true)
			}
			r.RunFor(11 * time.Minute)
		}
		must.Equal(t, r.contentsOf("site/eu/2"), "hotfix")
	}
}

func TestANewIDGetsAPlanStraightAfterTheUpgrade(t *testing.T) {
	r := newRegions(t, beingUpgraded)
	r.finishUpgrade()
	for _, k := range []*client{r.writerOf("site/eu/"), r.admin} { // The second has been connected since before.
		r.id = get(k, k.NewID)
		r.commits(k, r.plan("new", "site/eu/"), 2)
	}
}

func TestAnUpgradedClusterTakesNoOldRecord(t *testing.T) {
	r := newRegions(t)
	v := get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return r.admin.Put(ctx, proof.OldRecordName("site/", r.id)+"0", []byte("segment"))
	})
	must.Fail(t, v.Cause, "needs a newer release")
}

// isFinal requires that an abort or a revert says that no run can commit.
func isFinal(t *testing.T, report ledgerlock.RolloutReport, err error) {
	t.Helper()
	must.Equal(t, fmt.Sprint(report.Aborted, err), "true <nil>")
}

func TestAnOldRolloutIsShownAbortedAndRevertedByItsID(t *testing.T) {
	r := newRegions(t, beingUpgraded)
	r.beginOld("site/eu/", "new")
	r.beginOld("site/us/", "new")
	r.borrowID(r.id, "site/us/2", "an appliance's own")
	r.finishUpgrade()
	r.admin = r.newClientOn(adminID, r.NewDisk("state"))
	must.Equal(t, states(r.show(r.admin)), "committed pending committed reused")
	must.Equal(t, states(r.show(r.eu)), "committed pending")
	report, err := r.abort(r.eu, "")
	must.Equal(t, states(report), "committed closed")
	isFinal(t, report, err)
	must.Equal(t, fmt.Sprint(r.show(r.eu).Aborted, r.show(r.admin).Aborted), "true false")

	back := get(r.admin, r.admin.NewID)
	report, err = r.admin.revertUnder("", r.id, back).wait()
	isFinal(t, report, err)
	must.Equal(t, fmt.Sprint(states(report), report.Others), "reverted reverted[site/us/2]")
	must.Equal(t, r.contentsOf("site/eu/1")+r.contentsOf("site/us/1"), "oldold")
	r.id = back
	must.Equal(t, states(r.show(r.admin)), "committed committed")
}

// Without a record, a deletion with the ID may be a revert's, or anybody's.
func TestARevertWithoutARecordUndoesNoDeletion(t *testing.T) {
	r := newRegions(t, beingUpgraded)
	r.remove("site/eu/1", r.newID())
	r.admin.putTo("site/eu/1", "made again")
	r.remove("site/eu/1", r.id)
	r.borrowID(r.id, "site/eu/2", "of the first release")
	r.finishUpgrade()
	_, err := r.revert(r.eu, "site/eu/")
	must.Fail(t, err, "may read every object")
	report, err := r.revert(r.admin, "site/eu/")
	must.Equal(t, report.Aborted && errors.Is(err, ledgerlock.ErrPartial), true) // No record names its objects.
	must.Equal(t, fmt.Sprint(states(report), report.Others), "reverted[site/eu/1]")
}

func TestAnOldRevertIsReverted(t *testing.T) {
	r := newRegions(t, beingUpgraded)
	r.beginOld("site/eu/", "new")
	undone := r.id
	r.id = r.newID()
	r.admin.putTo(proof.OldRecordName("site/eu/", r.id)+"0", oldSegment(fmt.Sprintf(`"reverts":%q`, undone), 2))
	r.borrowID(r.id, "site/eu/1", "old")
	r.finishUpgrade()
	must.Equal(t, states(must.Get(r.revert(r.eu, ""))), "reverted")
	must.Equal(t, r.contentsOf("site/eu/1"), "new")
}
