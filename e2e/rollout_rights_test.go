package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestOnlyThoseWithTheRightPlanAndAbortRollouts(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, dir := c.admin(), t.TempDir()
	admin.put("fleet/eu/config", "v1")
	admin.run(ok, "issuer", "allow", "*")

	joined := newShell(t, filepath.Join(dir, "joined.toml"))
	token := admin.run(ok, "token", "create", "--write", "reports/").stdout.String()
	check(t, os.WriteFile(filepath.Join(dir, "token"), []byte(token), 0o600))
	admin.run(ok, "join", "a1", "--token-file", filepath.Join(dir, "token"), "--out", joined.profile)
	check(t, os.WriteFile(filepath.Join(dir, "list"), []byte("a2\n"), 0o600))
	admin.run(ok, "enroll", "--list", filepath.Join(dir, "list"), "--write", "logs/", "--out", dir)

	id := admin.newID()
	for _, s := range []shell{
		joined, newShell(t, filepath.Join(dir, "a2.toml")), admin.enroll("a3", "--write", "fleet/a3/"),
		admin.enroll("4", "--write", "fleet/a{name}/"), admin.enroll("billing", "--write", "invoices/", "--rollouts=false"),
	} {
		s.run(failed, "rollouts", "abort", id).says("may not plan or abort", "--rollouts")
		s.run(ok, "renew", "--self")
		s.run(failed, "rollouts", "abort", id).says("may not plan or abort")
	}
	for _, s := range []shell{admin.enroll("ci", "--write", "fleet/"), admin.enroll("eu", "--write", "fleet/eu/", "--rollouts")} {
		s.with(id).run(ok, "rollout", "-", "--prefix", "fleet/eu/", "--id", id)
		s.run(ok, "renew", "--self")
		s.run(ok, "rollouts", "abort", id)
		id = admin.newID()
	}
}
