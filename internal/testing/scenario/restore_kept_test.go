package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The client's versions 2 to 4 are of a restore from Monday's backup. Tuesday's has other versions with those numbers.
func TestALossNamesNoKeptVersionOfAnotherHistory(t *testing.T) {
	c, restoreMonday := backedUp(t)
	c.fill(2, 5)
	d := c.newDesk()
	tuesday := d.backUp(false)
	c.switchTo(restoreMonday())
	c.fill(2, 3)
	k := c.newClient()
	c.ends(k.put("lost"), "v4")
	c.switchTo(c.writeFolders(d, tuesday))
	c.holds(5)
	loss := k.loss()
	must.Equal(t, loss.KeptUnknown && loss.Kept.Version == 0, true)
}
