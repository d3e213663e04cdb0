package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestEnrollingAListAgainRevivesNoNarrowedProfile(t *testing.T) {
	t.Parallel()
	c, dir := start(t, local.Options{Nodes: 1}), t.TempDir()
	admin, wide := c.admin(), c.unrecorded("a1", "a1/")
	kept := filepath.Join(dir, "a1.toml")
	copyFile(t, wide.profile, kept)
	admin.enroll("a1", "--read", "a1/")
	eventually(t, "the wide profile is denied", func() bool { return wide.with("x").spawn("commit", "a1/x", "-").code() == failed })

	admin.run(failed, "enroll", "--list", names(t, "a1", "a2"), "--write", "{name}/", "--out", dir).says("fewer rights")
	admin.run(failed, "enroll", "a1", "--write", "a1/", "--out", kept, "--readmit").says("fewer rights")
	wide.run(failed, "get", "a1/x").says("which ends this profile")
}

func TestStatusNamesANodeWhoseCertificateHasExpired(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	connected := c.client()
	must(connected.Admin().Status(patient(t)))
	c.admin().run(ok, "renew", c.Path("node-1"), "--valid-for", "3s")
	problem := func() string { return must(connected.Admin().Status(patient(t))).Nodes[0].Problem }
	eventually(t, "the status names the expiry", func() bool { return strings.Contains(problem(), "certificate expired") })
	c.admin().run(ok, "renew", c.Path("node-1"), "--valid-for", "1d")
	eventually(t, "the status is clear again", func() bool { return problem() == "" })
}

func TestASecondCADropsTheSignerOfARemovedNode(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 5})
	admin := c.admin()
	replace := func(flags ...string) *command {
		rotated := admin.run(ok, append([]string{"keys", "ca", "rotate", "--json"}, flags...)...)
		admin.run(ok, "keys", "ca", "retire", "--force")
		return rotated
	}
	replace()
	admin.run(ok, "node", "remove", "node-4", "--timeout", patience.String())
	admin.run(ok, "node", "remove", "node-5", "--timeout", patience.String())
	replace("--keep", c.Path("node-5/signer-certificate.pem")).says(`"signers":["node-1","node-2","node-3","node-5"]`)
	admin.run(failed, "keys", "ca", "rotate", "--drop", "node-1").says("cannot drop")
	replace().says(`"signers":["node-1","node-2","node-3","node-5"]`)
	replace("--drop", "node-5").says(`"signers":["node-1","node-2","node-3"]`)
}
