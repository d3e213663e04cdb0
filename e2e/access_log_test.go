package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// at returns a holder's shell with the addresses of a restored cluster.
func (s shell) at(restored cluster) shell {
	p := must(profile.Load(s.profile))
	p.Addresses = restored.AdminProfile().Addresses
	return newShell(s.t, file(s.t, p.Marshal()))
}

func TestTheRegisterOutgrowsTheMap(t *testing.T) {
	t.Parallel()
	c, backup := start(t, local.Options{}), t.TempDir()
	admin := c.admin()
	stolen := admin.enroll("stolen", "--write", "stolen/")
	const count = 25_000 // These names take 5 MB.
	var list strings.Builder
	for i := range count {
		fmt.Fprintf(&list, "%0200d\n", i)
	}
	admin.with(list.String()).run(failed, "revoke", "--list", "-", "--timeout", patience.String()).says("never heard of 25000 of the names")
	admin.run(ok, "revoke", "stolen")
	stolen.isRevoked("stolen/x")
	if lines := strings.Count(admin.run(ok, "clients").stdout.String(), "\n"); lines != 1+count+1 {
		t.Errorf("clients prints %d lines", lines)
	}

	admin.run(ok, "backup", "create", backup)
	saved := read(filepath.Join(backup, "access"))
	check(t, os.WriteFile(filepath.Join(backup, "access"), saved[:len(saved)-1], 0o600))
	admin.run(failed, "backup", "verify", backup).says("its access log is incomplete")

	check(t, c.PowerOff("anchor-2"))
	eventually(t, "the anchor is missed", func() bool { return admin.spawn("status", "--strict", "--quick").code() == failed })
	admin.run(ok, "anchor", "replace", "anchor-2", "--timeout", patience.String())
}

func TestARestoreServesNoClientUnderAccessThatMayBeOld(t *testing.T) {
	t.Parallel()
	c, backup := start(t, local.Options{}), t.TempDir()
	admin := c.admin()
	stolen, honest, alice := admin.enroll("a1", "--write", "a1/"), admin.enroll("a2", "--write", "a2/"), admin.enroll("alice", "--role", "admin")
	admin.run(ok, "backup", "create", backup)
	alice.run(ok, "revoke", "a1")
	c.each(c.Machines(), c.Kill)
	c.loseRecord()

	restored := admin.restoredAsItIs("--from", backup, recordIsLost, "--root-keys", c.Path("node-1/root-keys"))
	admin, stolen, honest = restored.admin(), stolen.at(restored), honest.at(restored)
	for name, waiting := range map[string]shell{"a1/x": stolen, "a2/x": honest, "x": alice.at(restored)} {
		waiting.run(failed, "get", name, "--timeout", "6s").says("clients --confirm")
	}
	admin.run(failed, "status", "--strict").says("serves only admin.toml")
	number := func() string {
		return regexp.MustCompile(`clients --confirm (\d+)`).FindStringSubmatch(admin.run(ok, "clients").stderr.String())[1]
	}
	before := number()
	admin.run(ok, "revoke", "a1")
	admin.run(failed, "clients", "--confirm", before).says("nothing is confirmed")
	admin.run(ok, "clients", "--confirm", number()).says("Confirmed")
	stolen.isRevoked("a1/x")
	honest.run(ok, "acknowledge")
	honest.commits("a2/x")
	admin.run(ok, "status", "--strict")
}

func TestTheOldAnchorsProveWhetherARestoreLacksAChange(t *testing.T) {
	t.Parallel()
	for _, noted := range []bool{true, false} {
		t.Run(fmt.Sprint("the record has the revocation: ", noted), func(t *testing.T) {
			t.Parallel()
			c, backup, dir := start(t, local.Options{}), t.TempDir(), t.TempDir()
			admin := c.admin()
			stolen, honest, alice := admin.enroll("a1", "--write", "a1/"), admin.enroll("a2", "--write", "a2/"), admin.enroll("alice", "--role", "admin")
			admin.run(ok, "backup", "create", backup)
			record, before := c.Path("record"), t.TempDir()
			check(t, local.CopyDir(record, before))
			alice.run(ok, "revoke", "a1")
			admin.run(ok, "shard", "split", "1") // A later map need not have later access.
			if !noted {                          // The record is rolled back, which the backup can't show.
				check(t, errors.Join(os.RemoveAll(record), os.RemoveAll(c.Path("ca.register")), local.CopyDir(before, record)))
			}
			c.each(c.Nodes(), c.Kill)

			args := []string{"restore", "--dir", dir, "--from", backup, "--root-keys", c.Path("node-1/root-keys")}
			written := admin.run(ok, append(args, "--confirm", admin.token(args...))...)
			restored := launch(t, dir)
			if noted {
				stolen.at(restored).isRevoked("a1/x")
				honest.at(restored).run(ok, "acknowledge")
				honest.at(restored).commits("a2/x")
			} else {
				written.says("MISSING: 1 change of access, after change 3")
				stolen.at(restored).run(failed, "get", "a1/x", "--timeout", "6s").says("clients --confirm")
			}
		})
	}
}
