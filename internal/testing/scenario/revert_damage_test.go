package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestRevertLeavesAnObjectWhoseEarlierContentsAreDamaged(t *testing.T) {
	c := newClusterThatCopies(t)
	pieces := c.sealedVersions(1, 5000)
	plan, k := c.rolloutPlan(2), c.newClient()
	plan.Prefix, plan.Objects[0] = object, object
	k.putTo(plan.Objects[1], "own")
	plan.ID = c.newID()
	must.Equal(t, must.Get(k.rollout(plan).wait()).Committed, 2)
	each(c.nodes, (*server).restart) // The logs then drop what the stores have.
	c.RunFor(time.Minute)
	each(c.nodes, (*server).kill)
	each(c.nodes, func(s *server) { s.rotInStore(pieces[0]) })
	each(c.nodes, (*server).start)
	c.RunFor(time.Minute)
	for id, runs := c.newID(), 0; runs < 2; runs++ {
		must.Equal(t, states(must.Get(k.revert(plan.ID, id).wait())), "damaged reverted")
	}
}
