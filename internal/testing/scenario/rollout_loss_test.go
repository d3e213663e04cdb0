package scenario

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// An agent keeps a lost version until its object has a new one. So after a loss, a head does not show what its appliance runs.

// restoreWithout restores the cluster from a backup that lacks what a function does.
func (r *regions) restoreWithout(lost func()) {
	d := r.newDesk()
	taken := d.backUp(false)
	lost()
	r.switchTo(r.writeFolders(d, taken))
	r.admin = r.newClientOn(adminID, r.NewDisk("state"))
	must.Equal(r.t, r.contentsOf("depot/1"), "old") // An ID from before the cluster serves would be too old.
}

func TestARevertNamesTheObjectsFromWhichALossMayHaveTakenTheRollout(t *testing.T) {
	r := newRegions(t)
	first := r.plan("new", "site/eu/", "site/eu/1")
	first.Include = []string{"site/eu/made"}
	r.commits(r.admin, first, 1)
	r.restoreWithout(func() { r.commits(r.admin, r.plan("new", "site/eu/", "site/eu/2", "site/eu/made"), 2) })
	back := get(r.admin, r.admin.NewID)
	must.Equal(t, states(must.Get(r.admin.revertUnder("", r.id, back).wait())), "reverted lost lost")
	r.admin.putTo("site/eu/2", "old")
	must.Equal(t, states(must.Get(r.admin.revertUnder("", r.id, back).wait())), "reverted lost")
}

func TestARolloutSkipsNoObjectWhoseHeadIsFromBeforeALoss(t *testing.T) {
	r := newRegions(t)
	rollOutOld := func() string {
		r.id = get(r.admin, r.admin.NewID)
		plan := r.plan("", "site/eu/")
		plan.Contents, plan.SkipUnchanged, plan.ContentsOf = nil, true, func(string) ([]byte, error) { return []byte("old"), nil }
		n := must.Get(r.admin.rollout(plan).wait())
		return fmt.Sprintf("%d committed, %d unchanged", n.Committed, n.Unchanged)
	}
	must.Equal(t, rollOutOld(), "0 committed, 2 unchanged")
	r.restoreWithout(func() { r.admin.putTo("site/eu/1", "lost") })
	must.Equal(t, rollOutOld(), "2 committed, 0 unchanged")
	must.Equal(t, rollOutOld(), "0 committed, 2 unchanged")
}
