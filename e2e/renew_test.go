package e2e

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// renew returns when the new certificates expire.
func (s shell) renew(lifetime string, paths ...string) time.Time {
	s.t.Helper()
	var report struct{ Expires time.Time }
	check(s.t, json.Unmarshal([]byte(s.run(ok, append([]string{"renew", "--json", "--valid-for", lifetime}, paths...)...).stdout.String()), &report))
	return report.Expires
}

func TestMachinesRenewUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, load := c.admin(), c.startLoad()
	status := must(c.client().Admin().Status(patient(t)))
	renewAll := func(lifetime string) (expires time.Time) {
		var folders []string
		for _, name := range c.Machines() {
			folders = append(folders, c.Path(name))
		}
		expires = admin.renew(lifetime, folders...)
		await := func(address string, role pki.Role) {
			eventually(t, address+" shows its new certificate", func() bool {
				stream := must(transport.TLS{Credentials: c.AdminProfile().Credentials}.Dial(patient(t), address, role, patience))
				defer stream.Close()
				return stream.Peer().Expires.Equal(expires)
			})
		}
		for _, n := range status.Nodes {
			await(n.Address, pki.Node)
		}
		for _, a := range status.Anchors {
			await(a.Address, pki.Anchor)
		}
		return expires
	}
	commit := func() (verdict string) {
		eventually(t, "a proof carries a renewed signer's certificate", func() bool {
			cmd := admin.with("x").run(ok, "commit", "config", "-", "--json")
			proof := must(base64.StdEncoding.DecodeString(cmd.verdict("committed").Proof.(string)))
			verdict = file(t, []byte(cmd.stdout.String()))
			return slices.ContainsFunc(c.Nodes(), func(name string) bool {
				return bytes.Contains(proof, must(profile.ParseCertificate(read(filepath.Join(c.Path(name), "signer-certificate.pem")))))
			})
		})
		return verdict
	}
	expired := renewAll("15s")
	old := commit()
	load.progress()
	renewAll("30d")
	time.Sleep(time.Until(expired))

	// The machines that have never stopped must dial again, with certificates that have not expired.
	for _, name := range []string{"anchor-1", "node-1"} {
		check(t, c.Restart(name))
		check(t, c.WaitHealthy(patient(t)))
		load.progress()
	}
	for _, verdict := range []string{old, commit()} {
		admin.run(ok, "verify", verdict, "--ca", c.Path("ca.pem"))
	}
	load.finish(0)
}

func TestOneRenewalBringsBackExpiredMachinesAndAClient(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, a1 := c.admin(), c.requested("a1")
	var folders []string
	for _, name := range c.Machines() {
		folders = append(folders, c.Path(name))
	}
	time.Sleep(time.Until(admin.renew("1s", folders...)))
	for _, name := range c.Machines() { // That ends the connections from before.
		check(t, c.Restart(name))
	}
	admin.renew("30d", append(folders, a1.profile)...)
	check(t, c.WaitHealthy(patient(t)))
	a1.with("1").run(ok, "commit", "a1/config", "-")
}

func TestExpiredClientsAndAdminsGetBackIn(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, sh := c.adminElsewhere(), c.requested("a1")
	sh.with("1").run(ok, "commit", "a1/config", "-")
	time.Sleep(time.Until(admin.renew("1s", sh.profile, admin.profile)))
	snapshot := read(sh.profile)
	running := newClient(t, must(ledgerlock.LoadProfile(sh.profile)))
	if _, err := running.Get(patient(t), "a1/config"); err == nil {
		t.Fatal("an expired certificate was served")
	}
	admin.run(failed, "status").says("expired")
	admin.renew("90d", admin.profile)
	admin.run(ok, "status")

	sent := file(t, append(snapshot, "# rack 7\n"...)) // the admin has no key beside it
	check(t, os.Chmod(sent, 0o640))
	admin.renew("90d", sent)
	if mode := must(os.Stat(sent)).Mode(); mode != 0o640 || !bytes.HasSuffix(read(sent), []byte("# rack 7\n")) {
		t.Errorf("the renewal lost the file's comment, or its mode: %v", mode)
	}
	check(t, os.WriteFile(sh.profile, read(sent), 0o600))
	if v := must(running.Put(patient(t), "a1/config", nil)); v.Outcome != ledgerlock.Committed || v.Receipt.Version != 2 {
		t.Fatalf("a running client did not take its renewed profile: %v", v)
	}

	before, junk := read(sent), file(t, []byte("notes"))
	admin.run(failed, "renew", sent, junk).says(junk, "0 of 2 written")
	if !bytes.Equal(read(sent), before) {
		t.Error("a failed renewal changed a file")
	}
}

func TestApplianceRestoredToBeforeItsRenewal(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, sh := c.admin(), c.requested("a1")
	first := file(t, []byte(sh.with("1").run(ok, "commit", "a1/config", "-", "--json").stdout.String()))
	expired := admin.renew("1s", sh.profile)
	restored := shell{t: t, profile: filepath.Join(filepath.Dir(sh.profile), "restored.toml"), state: filepath.Join(t.TempDir(), "state")}
	check(t, os.WriteFile(restored.profile, read(sh.profile), 0o600))
	check(t, local.CopyDir(sh.state, restored.state))
	admin.renew("90d", sh.profile)
	second := sh.with("2").run(ok, "commit", "a1/config", "-", "--json").verdict("committed")
	time.Sleep(time.Until(expired))

	restored.run(failed, "reconcile", "a1/config").says("expired")
	check(t, os.WriteFile(restored.profile, read(sh.profile), 0o600))
	if missed := restored.run(ok, "reconcile", "a1/config", "--json").verdict("committed"); missed.ID != second.ID {
		t.Errorf("it missed %s, and was told of %s", second.ID, missed.ID)
	}
	restored.run(ok, "verify", first, "--ca", c.Path("ca.pem"))
}
