package e2e

import (
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

func TestARehearsalsProfileBesideTheRealOneSharesNoRegister(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, backup := c.admin(), t.TempDir()
	a1 := admin.enroll("a1", "--write", "a1/")
	admin.run(ok, "retention", "--history", "30d")
	admin.run(ok, "backup", "create", backup)
	from := []string{"--from", backup, "--root-keys", c.Path("node-1/root-keys")}
	rehearsal, drill := admin.restored(append(from, "--rehearsal")...), newShell(t, c.Path("drill.toml"))
	check(t, os.WriteFile(drill.profile, read(rehearsal.Path("admin.toml")), 0o600))
	drill.run(ok, "revoke", "a1")

	admin.run(ok, "retention", "--history", "90d")
	a1.commits("a1/x")
	c.each(c.Machines(), c.Kill)
	admin.run(failed, append([]string{"restore", "--dir", t.TempDir()}, from...)...).says("kept for 90d")
}

func TestRootLeavesTheAdminsNotesToTheirOwner(t *testing.T) {
	t.Parallel()
	const user = 4711
	c, home := start(t, local.Options{Nodes: 1}), t.TempDir()
	root := newShell(t, filepath.Join(home, profile.AdminFile))
	check(t, os.WriteFile(root.profile, read(c.Path(profile.AdminFile)), 0o600))
	if os.Geteuid() != 0 || os.Chown(home, user, user) != nil || os.Chown(root.profile, user, user) != nil {
		t.Skip("only root can give a file away")
	}
	root.makesToken()
	files := 0
	check(t, filepath.Walk(home, func(path string, info fs.FileInfo, err error) error {
		if files++; err == nil && host.OwnerOf(info) != user {
			t.Errorf("%s belongs to %d", path, host.OwnerOf(info))
		}
		return err
	}))
	if want := 4; files != want { // These are two directories, the profile, and its notes.
		t.Errorf("found %d files, want %d", files, want)
	}
}

// slowDoor returns an address that leads to another, and holds up each connection but the first.
func slowDoor(t *testing.T, to string, delay time.Duration) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for wait := time.Duration(0); ; wait = delay {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			time.AfterFunc(wait, func() {
				defer near.Close()
				if far, err := net.Dial("tcp", to); err == nil {
					go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
					_, _ = io.Copy(near, far)
				}
			})
		}
	}()
	return listener.Addr().String()
}

func TestARetentionIsNotedThoughADialIsSlow(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, backup := c.admin(), t.TempDir()
	admin.run(ok, "retention", "--history", "30d")
	admin.run(ok, "backup", "create", backup)
	far, slow := newShell(t, c.Path("far.toml")), must(profile.Load(admin.profile))
	slow.Addresses = []string{slowDoor(t, slow.Addresses[0], 6*time.Second)}
	check(t, os.WriteFile(far.profile, slow.Marshal(), 0o600))
	far.run(ok, "retention", "--history", "90d", "--timeout", patience.String())
	c.each(c.Machines(), c.Kill)
	admin.run(failed, "restore", "--dir", t.TempDir(), "--from", backup, "--root-keys", c.Path("node-1/root-keys")).says("kept for 90d")
}
