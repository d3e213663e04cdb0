package e2e

import (
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAnAbortRefusesAPrefixThatReachesLongerNames(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	c.commitAll(map[string]string{"site/1/config": "old", "site/10/config": "old", "site/a1": "old"})
	sh, canary := c.admin(), names(t, "site/1/config")
	wide, open := sh.newID(), sh.newID()
	sh.with("new").run(ok, "rollout", "-", "--prefix", "site/", "--objects", canary, "--id", wide)
	sh.run(failed, "rollouts", "abort", wide, "--prefix", "site/1").says("also covers", "--open-prefix")
	sh.run(ok, "rollouts", "show", wide, "--prefix", "site/").says("0 closed")
	sh.run(ok, "rollouts", "abort", wide, "--prefix", "site/1", "--open-prefix").says("1 closed")
	sh.run(ok, "rollouts", "abort", wide, "--prefix", "site/a").says("1 closed")

	sh.with("new").run(ok, "rollout", "-", "--prefix", "site/1", "--objects", canary, "--id", open)
	sh.run(ok, "rollouts", "abort", open, "--prefix", "site/1").says("1 closed") // That is the rollout's own prefix.
}

func TestEnrollRefusesAPrefixThatEndsWithinAnotherClientsWord(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	admin.enroll("letters", "--write", "fleet/alphabet/")
	admin.run(failed, "enroll", "gateway", "--write", "fleet/alpha", "--out", filepath.Join(t.TempDir(), "out")).says("also covers", "fleet/alphabet/")
	admin.enroll("gateway", "--write", "fleet/alpha", "--open-prefix")
}

func TestEnrollRefusesAPrefixThatGoesOnWithAnotherClientsWord(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	admin.enroll("gateway", "--write", "fleet/a")
	admin.enroll("below", "--write", "fleet/a/below/")
	admin.run(failed, "enroll", "a17", "--write", "fleet/a17/", "--out", filepath.Join(t.TempDir(), "out")).says(`"gateway" has the prefix "fleet/a"`)
	admin.run(failed, "enroll", "--list", names(t, "b1", "a18"), "--write", "fleet/{name}/", "--out", t.TempDir()).says("fleet/a18/")
	admin.enroll("a17", "--write", "fleet/a17/", "--open-prefix")
	admin.enroll("a17", "--write", "fleet/a17/")
	admin.run(ok, "revoke", "gateway")
	admin.enroll("a18", "--write", "fleet/a18/")
}

func TestAPrefixCoversNoNeighbourThatJoinsUnasked(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	admin.enroll("gateway", "--write", "fleet/a")
	admin.run(failed, "token", "create", "--write", "fleet/{name}/").says(`"gateway" has the prefix "fleet/a"`)
	admin.makesToken("--open-prefix")
	admin.run(failed, "enroll", "other", "--read", "fleet/b", "--out", filepath.Join(t.TempDir(), "out")).says("fleet/{name}/")
	admin.enroll("other", "--read", "fleet/b/config")
}

func TestTheSecondOfAPairOfPrefixesIsRefusedWhateverGivesThem(t *testing.T) {
	t.Parallel()
	admin, out := start(t, local.Options{Nodes: 1}).admin(), filepath.Join(t.TempDir(), "out")
	admin.enroll("gateway", "--write", "one/a")
	admin.enroll("reader", "--read", "two/a17/")
	admin.run(ok, "token", "create", "--write", "three/a", "--read", "four/n{name}/")
	for _, rights := range [][]string{{"--read", "one/a17/"}, {"--write", "two/a"}, {"--read", "three/a17/"}, {"--write", "four/n"}} {
		admin.run(failed, append([]string{"enroll", "late", "--out", out}, rights...)...).says("--open-prefix")
		admin.run(failed, append([]string{"token", "create"}, rights...)...).says("--open-prefix")
	}
}
