package scenario

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// These promises can't be kept by a machine whose every input is the same as in a run where nothing was lost.

// secondVerdict resolves a committed ID for a client with no proof, and describes a closure.
func (c *cluster) secondVerdict(id ledgerlock.ID) error {
	if v, _ := c.newClient().resolve(id).wait(); v.Outcome == ledgerlock.Closed {
		return fmt.Errorf("the committed ID %s is signed as closed", id)
	}
	return nil
}

func TestAnOldClusterThatIsStartedAgainGivesNoSecondVerdict(t *testing.T) {
	c, restore := backedUp(t)
	original := folders{c.layout, c.nodes, c.anchors}
	c.switchTo(restore())
	committed, _ := c.decide()
	c.switchTo(original)
	c.RunFor(2 * time.Minute) // so that the ID is not too far ahead of the clock
	known.Issue(t, "old-cluster-started-again", c.secondVerdict(committed[0]))
}

func TestARestoredCopyDoesNotHaltItsOriginal(t *testing.T) {
	c, restore := backedUp(t)
	original := folders{c.layout, c.nodes, c.anchors}
	c.switchTo(restore())
	_, k := c.decide()
	c.switchTo(original)
	_, _ = k.head()
	_, broken := c.newClient().head()
	must.Equal(t, broken == nil || errors.Is(broken, ledgerlock.ErrRolledBack), true)
	known.Issue(t, "restored-copy-halts-original", broken)
}
