package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// giveUpABackedUpVersion has some admin accept a loss, and stops the nodes. It returns the arguments of a restore that has the lost version.
func (c cluster) giveUpABackedUpVersion(acceptor shell) []string {
	t := c.t
	admin, saved := c.admin(), map[string]string{}
	admin.put("config", "kept")
	monday := t.TempDir()
	admin.run(ok, "backup", "create", monday)
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines(), func(name string) (err error) { saved[name], err = c.SaveData(name); return err })
	c.each(c.Machines(), c.restart)
	admin.put("config", "given up")
	restore := c.restoreArgs()
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines(), func(name string) error { return c.RestoreData(name, saved[name]) })
	check(t, c.HideRestore(patient(t)))
	c.each(c.Machines(), c.restart)
	admin.run(failed, "get", "config").says("rolled back")
	accept := []string{"accept-loss", "1", "--from", monday}
	acceptor.run(ok, append(accept, "--confirm", acceptor.token(accept...))...)
	c.each(c.Nodes(), c.Kill)
	return restore
}

func TestARestoreRefusesWhatAnotherAdminsLossHasGivenUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin := c.admin()
	restore := c.giveUpABackedUpVersion(admin.enroll("alice", "--role", "admin"))
	admin.run(failed, restore...).says("was made by accepting a loss")
}

func TestARestoreRefusesWhatALossHasGivenUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin := c.admin()
	restore := c.giveUpABackedUpVersion(admin)
	admin.run(failed, restore...).says("was given up")
	admin.run(usage, append(restore, "--undo-losses")...).says("has been removed")
}

func TestARestoreRefusesWhatAnEarlierOneHasGivenUp(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Shards: 1})
	admin, monday := c.admin(), c.restoreArgs()
	admin.put("config", "given up")
	tuesday := append(c.restoreArgs(), oldClusterIsOff)
	c.each(c.Nodes(), c.Kill)
	admin.run(ok, append(monday, "--confirm", admin.token(monday...))...)
	admin.run(failed, tuesday...).says("can never commit")
}
