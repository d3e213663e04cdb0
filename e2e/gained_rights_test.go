package e2e

import (
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAnAdminsRenewalGivesTheRightsThatTheIssuerWould(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	admin.run(ok, "issuer", "allow", "a1")
	for name, gains := range map[string]bool{"a1": true, "b1": false} {
		old := admin.enroll(name, "--write", name+"/")
		admin.enroll(name, "--write", name+"/", "--write", "more/")
		admin.run(ok, "renew", old.profile)
		if got := old.ownCredentials().Identity; got.CanWrite("more/") != gains {
			t.Errorf("%s may %s", got, got.Rights())
		}
	}
}

func TestEveryCommandGetsBackTheRightsThatAnOldCopyOfItsProfileLacks(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	admin.run(ok, "issuer", "allow", "*")
	a1 := admin.enroll("a1", "--write", "a1/")
	narrow := read(a1.profile)
	admin.enroll("a1", "--write", "a1/", "--write", "more/", "--rollouts")
	a1.run(ok, "renew", "--self")
	admin.put("a1/x", "v1")
	admin.put("more/x", "v1")
	old := func() shell { return newShell(t, file(t, narrow)) }

	old().run(ok, "list", "").says("a1/x", "more/x")
	old().run(ok, "audit", "").says("2 objects")
	old().run(ok, "fleet", "status", "more/")
	id := admin.newID()
	old().with("v2").run(ok, "rollout", "-", "--prefix", "more/", "--id", id)
	old().run(ok, "rollouts", "show", id)
	path := filepath.Join(t.TempDir(), "file")
	old().spawn("agent", "more/x", "--file", path, "--report", "more/status")
	eventually(t, "the agent has written its file", func() bool { return textOf(path) == "v2" })
}
