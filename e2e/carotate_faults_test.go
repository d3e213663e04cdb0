package e2e

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// The appliances renew every second or two, and commit without a pause. One node misses the rotation, and returns on a disk from before it.
func TestJoinedAppliancesCommitThroughAChangeOfTheCAAmidFaults(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{})
	admin, leaked := c.admin(), c.adminElsewhere()
	admin.run(ok, "issuer", "grace", "1h")
	token := admin.makesToken("--write", "load/", "--uses", "9", "--valid-for", "3s")
	var appliances []shell
	load := c.startLoadAs(func() *ledgerlock.Client {
		joined := token.joins(fmt.Sprint("a", len(appliances)))
		appliances = append(appliances, joined)
		return newClient(t, must(ledgerlock.LoadProfile(joined.profile)))
	})
	switchedOff, before := token.joins("off"), must(c.SaveData("node-1"))
	restore := func() {
		check(t, c.RestoreData("node-1", before))
		check(t, c.Restart("node-1"))
	}

	check(t, c.Kill("node-1"))
	rotate := admin.spawn("keys", "ca", "rotate")
	for _, a := range appliances {
		eventually(t, "an appliance gets the new CA by itself", func() bool {
			return !a.ownCredentials().CA.Certificate.Equal(leaked.ownCredentials().CA.Certificate)
		})
	}
	load.progress()
	restore()
	rotate.exits(ok)
	admin.run(ok, "status", "--wait", patience.String())

	check(t, c.Restart("node-2"))
	admin.run(ok, "keys", "ca", "retire", "--force")
	load.progress()
	check(t, c.Kill("node-1"))
	restore()
	load.progress()
	leaked.failsWith("denied", "get", "load/0")
	switchedOff.failsWith("denied", "get", "load/0")
	load.finishAs(newClient(t, must(ledgerlock.LoadProfile(admin.profile))), 0)
}
