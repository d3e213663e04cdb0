package scenario

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// retire ends the cluster as a restore does, through the anchors that answer.
func (c *cluster) retire() {
	must.Do(c.newDesk().run(func(ctx context.Context, _ *machine.Process, admin *rescue.Admin) error {
		old := admin.FindOld(ctx, c.layout)
		must.Equal(c.t, len(old.Unreached(c.layout)), 0)
		return admin.Retire(ctx, old, "it was restored")
	}))
}

// evidence returns what resume shows through node a.
func (c *cluster) evidence() *pb.ResumePlan {
	return c.send(adminID, c.a, &pb.Request{Call: &pb.Request_Resume{Resume: new(pb.Resume)}}).wait().GetResumePlan()
}

// The third anchor never hears of the retirement, and the other two are put back to before it, one by one.
func TestAnOldClusterThatIsStartedAgainGivesNoSecondVerdict(t *testing.T) {
	for putBack := range 3 {
		c, restore := backedUp(t)
		original, restoreAnchors := folders{c.layout, c.nodes, c.anchors}, saveAll(c.anchors[:putBack])
		c.anchors[2].kill()
		c.anchors[2].part(c.anchors[:2]...)
		c.retire()
		c.switchTo(restore())
		committed, _ := c.decide()
		c.switchTo(original)
		restoreAnchors()
		c.RunFor(2 * time.Minute) // so that the ID is not too far ahead of the clock
		c.ends(c.newClient().resolve(committed[0]), "unknown")
	}
}

// The nodes never stop, and are out of the admin's reach.
func TestARetiredClusterThatStillRunsAnswersNothing(t *testing.T) {
	c := newCluster(t)
	k := c.connected()
	c.retire()
	_, err := k.head()
	must.Equal(t, err != nil, true)
	c.ends(k.put("v2"), "unknown")
}

// The original was off, and no register knows of the restore. Its client's proof halts nothing, and refuses the word.
func TestARestoredCopyDoesNotHaltItsOriginal(t *testing.T) {
	c, restore := backedUp(t)
	original := folders{c.layout, c.nodes, c.anchors}
	c.switchTo(restore())
	_, k := c.decide()
	each(original.anchors, func(s *server) { s.Reboot() })
	c.switchTo(original)
	c.RunFor(time.Second)
	must.Equal(t, c.evidence().Token != "", true)
	_, err := k.head()
	must.Fail(t, err, "ledgerlock resume")
	refused := c.evidence()
	must.Equal(t, refused.Token, "")
	must.Equal(t, strings.Contains(refused.Vetoes[0], "proof of the later epoch"), true)

	// The copy was only practice, and that client is gone.
	k.process.Kill()
	c.giveWord()
	c.holds(1)
}
