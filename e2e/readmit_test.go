package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// enroll writes a new profile, and returns its holder's shell.
func (s shell) enroll(name string, flags ...string) shell {
	s.t.Helper()
	holder := newShell(s.t, filepath.Join(s.t.TempDir(), "profile.toml"))
	s.run(ok, slices.Concat([]string{"enroll", name, "--out", holder.profile}, flags)...)
	return holder
}

func (s shell) cannotEnroll(name string, flags ...string) *command {
	s.t.Helper()
	out := filepath.Join(s.t.TempDir(), "profile.toml")
	refused := s.run(failed, slices.Concat([]string{"enroll", name, "--out", out}, flags)...)
	if _, err := os.Stat(out); err == nil {
		s.t.Errorf("a refused enrolment wrote a profile: %s", refused)
	}
	return refused
}

func (s shell) commits(object string) {
	s.t.Helper()
	s.with("x").run(ok, "commit", object, "-")
}

func (s shell) isRevoked(object string) {
	s.t.Helper()
	s.run(failed, "get", object).says("has been revoked")
}

// adminElsewhere is the first admin on another machine, which has the CA's key and none of its notes.
func (c cluster) adminElsewhere() shell {
	dir := c.t.TempDir()
	for _, name := range []string{profile.AdminFile, profile.CAKeyFile} {
		check(c.t, os.WriteFile(filepath.Join(dir, name), read(c.Path(name)), 0o600))
	}
	return newShell(c.t, filepath.Join(dir, profile.AdminFile))
}

// unrecorded returns a client as the first release enrolled it, of which no register knows.
func (c cluster) unrecorded(name string, write ...string) shell {
	return newShell(c.t, file(c.t, must(enrolment.Enroll(c.AdminProfile(), name, nil, write)).Marshal()))
}

func TestRevokeRefusesWhatItCannotShutOut(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, namesake := c.admin(), c.unrecorded("admin", "a/")
	a1 := admin.enroll("a1", "--write", "a1/")
	admin.run(failed, "revoke", "admin").says("holds the CA's key")
	admin.run(failed, "revoke", "node-2").says("node remove")
	admin.run(failed, "revoke", "anchor-1").says("it is an anchor")
	admin.with("a1\nadmin\n").run(failed, "revoke", "--list", "-").says("holds the CA's key")
	a1.commits("a1/config")
	admin.cannotEnroll("admin", "--role", "operator").says("first admin")
	admin.cannotEnroll("admin", "--read", "a/").says("first admin")

	admin.run(ok, "revoke", "admin", "--namesake").says("Revoked the client admin")
	namesake.isRevoked("a/config")
	admin.commits("a/config")

	admin.run(failed, "revoke", "a11").says("never heard of")
	if revoked := admin.run(ok, "revoke", "a1"); revoked.said("never heard of") {
		t.Errorf("an enrolled name is unknown: %s", revoked)
	}
}

func TestReadmittingTakesTheFlag(t *testing.T) {
	t.Parallel()
	c, out := start(t, local.Options{}), t.TempDir()
	admin := c.admin()
	list := func(code int, dir string, flags ...string) *command {
		return admin.with("a1\na2\n").run(code, append([]string{"enroll", "--list", "-", "--write", "{name}/", "--out", dir}, flags...)...)
	}
	list(ok, out)
	a1 := newShell(t, filepath.Join(out, "a1.toml"))
	stolen := newShell(t, file(t, read(a1.profile)))
	admin.run(ok, "revoke", "a1")

	list(failed, out).says(`"a1" has been revoked`, "--readmit")
	list(failed, t.TempDir()).says(`"a1" has been revoked`)
	admin.run(ok, "renew", out)
	a1.isRevoked("a1/config")
	admin.cannotEnroll("a1", "--write", "a1/").says("--readmit")
	admin.cannotEnroll("a1", "--role", "admin").says("--readmit")
	c.adminElsewhere().cannotEnroll("a1", "--write", "a1/").says("--readmit")

	list(ok, out, "--readmit").says("Wrote 1 profiles")
	a1.commits("a1/config")
	admin.run(ok, "renew", stolen.profile)
	stolen.isRevoked("a1/config")
	list(ok, out).says("kept 2")
	admin.enroll("a1", "--write", "a1/").commits("a1/config")
}

func TestNarrowingIsRefusedOrTakesEffect(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin := c.admin()
	wide := admin.enroll("a1", "--write", "a1/", "--read", "shared/")
	for _, narrower := range [][]string{
		{"--write", "a1/"}, {"--write", "a1/x", "--read", "shared/"}, {"--read", "a1/", "--read", "shared/"}, {"--write", "b/"}, {"--role", "operator"},
	} {
		admin.cannotEnroll("a1", narrower...).says("would stay valid")
		admin.cannotEnroll("a1", append(narrower, "--readmit")...).says("would stay valid")
		c.adminElsewhere().cannotEnroll("a1", narrower...).says("would stay valid")
	}
	admin.with("a1\n").run(failed, "enroll", "--list", "-", "--write", "{name}/", "--out", t.TempDir()).says("would stay valid")
	admin.enroll("a1", "--write", "a1/", "--write", "shared/").commits("shared/config") // Widening alone needs no flag.
	admin.enroll("a1", "--write", "a", "--write", "shared/", "--open-prefix").commits("shared/config")
	wide.commits("a1/config")

	admin.run(ok, "revoke", "a1")
	admin.enroll("a1", "--write", "a1/x", "--readmit").commits("a1/x")
	wide.isRevoked("a1/x")

	admin.enroll("bob", "--role", "admin")
	admin.cannotEnroll("bob", "--role", "operator").says("would stay valid")

	// No register knows these, so only the file that would be replaced can show the command what it narrows.
	old, alike := c.unrecorded("old", "old/"), c.unrecorded("old", "old/x")
	admin.run(failed, "enroll", "old", "--write", "old/x", "--out", old.profile).says("would stay valid")
	old.commits("old/y")
	admin.enroll("old", "--write", "old/x").commits("old/x")
	eventually(t, "the wider certificate has ended", func() bool {
		get := old.spawn("get", "old/y")
		return get.code() == failed && get.said("enrolled again with other rights")
	})
	alike.commits("old/x")
}
