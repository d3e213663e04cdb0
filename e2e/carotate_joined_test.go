package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestTheOldCAIsNotRetiredWhileAJoinedApplianceThatIsOffNeedsIt(t *testing.T) {
	t.Parallel()
	first := start(t, local.Options{Nodes: 1}).admin()
	token := first.makesToken("--uses", "3")
	off := token.joins("off")
	token.joins("scrapped")
	token.joins("visited")
	first.run(ok, "keys", "ca", "rotate")

	first.run(failed, "keys", "ca", "retire", "--json").says(`"unconfirmed"`, "3 of the joined appliances", "--force")
	first.enroll("alice", "--role", "admin").run(ok, "keys", "ca", "status").says("3, such as off, scrapped, visited")
	first.run(ok, "revoke", "scrapped")
	visited := first.enroll("visited", "--joined", "--write", "fleet/visited/", "--read", "fleet/shared/")
	first.run(ok, "keys", "ca", "status", "--json").says(`"joined_with_old_ca":["off","visited"]`)
	visited.commits("fleet/visited/x")
	eventually(t, "the new profile is known to have arrived", func() bool {
		return first.run(ok, "keys", "ca", "status", "--json").said(`"joined_with_old_ca":["off"]`)
	})

	off.commits("fleet/off/x")
	first.run(ok, "keys", "ca", "retire")
	off.commits("fleet/off/x")
	visited.commits("fleet/visited/x")
}

func TestARestoreFromBeforeAReplacementOfTheCAKeepsTheJoinedAppliances(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	first, backup := c.admin(), t.TempDir()
	a1 := first.makesToken().joins("a1")
	first.run(ok, "backup", "create", backup)
	first.run(ok, "keys", "ca", "rotate")
	a1.run(ok, "renew", "--self")
	first.run(ok, "keys", "ca", "retire")
	c.each(c.Machines(), c.Kill)

	a1 = a1.at(first.restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--nodes", "1"))
	a1.run(ok, "acknowledge")
	a1.commits("fleet/a1/x")
}

func TestARestoreDuringAReplacementOfTheCAKeepsTheJoinedAppliances(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	first, backup := c.admin(), t.TempDir()
	token := first.makesToken("--uses", "3")
	moved, off, gone := token.joins("moved"), token.joins("off"), token.joins("gone")
	first.run(ok, "backup", "create", backup)
	first.run(ok, "keys", "ca", "rotate")
	moved.run(ok, "renew", "--self")
	c.each(c.Machines(), c.Kill)

	restored := first.restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--nodes", "1")
	for _, appliance := range []shell{moved, off} {
		appliance.at(restored).run(ok, "acknowledge")
	}
	restored.admin().run(failed, "keys", "ca", "retire").says("1 of the joined appliances, such as gone")
	restored.admin().run(ok, "keys", "ca", "retire", "--force")
	gone.at(restored).failsWith("denied", "renew", "--self")
}

func TestARestoreDoesNotBringBackAReplacedCA(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	offSite, backup := c.adminElsewhere(), t.TempDir()
	c.admin().run(ok, "keys", "ca", "rotate")
	c.admin().run(ok, "keys", "ca", "retire")
	c.admin().run(ok, "backup", "create", backup)
	c.each(c.Machines(), c.Kill)
	restore := []string{"restore", "--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--dir", t.TempDir(), oldClusterIsOff}
	offSite.run(failed, restore...).says("CA has been replaced")
	offSite.token(append(restore, "--use-replaced-ca")...)
}
