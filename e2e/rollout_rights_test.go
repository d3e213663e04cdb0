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
		joined, newShell(t, filepath.Join(dir, "a2.toml")), admin.enroll("billing", "--write", "invoices/"),
	} {
		s.run(failed, "rollouts", "abort", id).says("may not plan or abort", "--rollouts")
		s.run(ok, "renew", "--self")
		s.run(failed, "rollouts", "abort", id).says("may not plan or abort")
	}
	for _, s := range []shell{admin.enroll("ci", "--write", "fleet/", "--rollouts"), admin.enroll("eu", "--write", "fleet/eu/", "--rollouts")} {
		s.with(id).run(ok, "rollout", "-", "--prefix", "fleet/eu/", "--id", id)
		s.run(ok, "renew", "--self")
		s.run(ok, "rollouts", "abort", id)
		id = admin.newID()
	}
}

func TestEnrollingAgainNeitherGivesNorHidesTheRightToPlan(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	s := admin.enroll("billing", "--write", "invoices/")
	again := func(code int, flags ...string) *command {
		return admin.run(code, append([]string{"enroll", "billing", "--write", "invoices/", "--out", s.profile}, flags...)...)
	}
	snapshot := newShell(t, file(t, read(s.profile)))
	again(ok, "--write", "receipts/")
	s.run(failed, "rollouts", "abort", admin.newID()).says("may not plan or abort")
	again(ok, "--write", "receipts/", "--rollouts")
	s.run(ok, "rollouts", "abort", admin.newID())
	admin.run(ok, "clients").says("plan rollouts")

	// The register has the right, so no path hides it, and a renewal brings it.
	admin.cannotEnroll("billing", "--write", "invoices/", "--write", "receipts/").says("plan rollouts", "would stay valid", "--readmit")
	admin.run(ok, "issuer", "allow", "billing")
	snapshot.run(ok, "renew", "--self")
	snapshot.run(ok, "rollouts", "abort", admin.newID())

	admin.run(ok, "revoke", "billing")
	again(ok, "--readmit")
	s.run(failed, "rollouts", "abort", admin.newID()).says("may not plan or abort")
}

func TestAnApplianceThatIsEnrolledSinglyCannotTakeARolloutsID(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	admin.put("stores/1/config", "v1")
	store, id := admin.enroll("store-1", "--write", "stores/1/"), admin.newID()
	store.run(failed, "rollouts", "abort", id).says("may not plan or abort")
	store.with("its own").run(failed, "rollout", "-", "--prefix", "stores/1/", "--id", id).says("may not plan or abort")
	admin.with("v2").run(ok, "rollout", "-", "--prefix", "stores/", "--id", id)
}
