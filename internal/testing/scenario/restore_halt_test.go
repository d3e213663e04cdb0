package scenario

import (
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// A client has committed on a restored copy, and then calls the original. The new epoch must lie past its proof, or that halts the successor too.
func TestAcceptingALossEndsAHaltByARestoredCopysProof(t *testing.T) {
	c, restore := backedUp(t)
	original := folders{c.layout, c.nodes, c.anchors}
	c.switchTo(restore())
	_, k := c.decide()
	c.switchTo(original)
	_, err := k.head()
	must.Equal(t, errors.Is(err, ledgerlock.ErrRolledBack), true)

	d := c.newDesk()
	d.backUp(true)
	must.Do(d.acceptLoss())
	k.acknowledge(k.loss())
	c.ends(k.put("v2"), "v2")
	c.holds(2)
}
