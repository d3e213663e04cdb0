package scenario

import (
	"errors"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// slightly is too little for a status to name a node's clock as wrong.
const slightly = 20 * time.Second

// The slow node leads, and dates the hotfix's ID and its receipt. The region can't read the first run's record.
func TestASlightlySlowClockLetsNoRolloutReplaceAHotfix(t *testing.T) {
	r := newRegions(t)
	r.commits(r.writerOf("site/us/"), r.plan("new", "site/us/", "site/us/1"), 1)
	r.a.Skew = -slightly
	r.newClientOf([]string{"a"}, adminID, r.NewDisk("state")).putTo("site/eu/2", "hotfix")
	r.RunFor(slightly)
	_, _ = r.eu.rollout(r.plan("new", "site/eu/")).wait() // It should refuse.
	var broken error
	if r.contentsOf("site/eu/2") != "hotfix" {
		broken = errors.New("the hotfix has been replaced")
	}
	known.Issue(t, "slow-clock-overwrites-hotfix", broken)
}

// The slow node dates the ID's first commit, which must not seem older than the heads that the region replaces.
func TestASlightlySlowClockStopsNoRegion(t *testing.T) {
	r := newRegions(t)
	r.a.Skew = -slightly
	must.Equal(t, must.Get(r.admin.put("new", withID(r.id)).wait()).Outcome, ledgerlock.Committed)
	r.RunFor(slightly)
	_, broken := r.eu.rollout(r.plan("new", "site/eu/")).wait()
	known.Issue(t, "slow-clock-refuses-next-region", broken)
}
