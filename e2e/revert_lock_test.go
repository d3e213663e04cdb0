package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A rollout that is suspended keeps that lock.
func TestARevertDoesNotWaitForTheStateDirectorysLock(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	old := map[string]string{"s/1": "old", "s/2": "old"}
	c.commitAll(old)
	sh := c.admin()
	id, back := sh.newID(), sh.newID()
	sh.with("bad").run(ok, "rollout", "-", "--prefix", "s/", "--id", id)
	lock := must(host.DirAt(sh.state).Lock())
	sh.run(ok, "rollouts", "revert", id, "--id", back).says("2 reverted")
	check(t, lock.Close())
	c.holds(old)
}
