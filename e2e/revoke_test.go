package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestRevokeUnderLoad(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, load, sh := c.admin(), c.startLoad(), newShell(t, filepath.Join(t.TempDir(), "a1.toml"))
	enroll := []string{"enroll", "a1", "--write", "a1/", "--out", sh.profile}
	admin.run(ok, enroll...)
	stolen := must(ledgerlock.ParseProfile(read(sh.profile)))
	var open []*ledgerlock.Client
	for _, address := range stolen.Addresses {
		open = append(open, newClient(t, &ledgerlock.Profile{Credentials: stolen.Credentials, Addresses: []string{address}}))
		must(open[len(open)-1].Put(patient(t), "a1/config", nil))
	}
	shutOut := func() {
		t.Helper()
		for _, client := range open {
			if head, err := client.Head(patient(t), "a1/config"); !errors.Is(err, ledgerlock.ErrDenied) {
				t.Fatalf("a revoked client got %v, %v", head, err)
			}
		}
		load.progress()
	}
	saved := must(c.SaveData("node-2"))
	var list strings.Builder
	for i := range 5000 {
		fmt.Fprintf(&list, "a%d\r\n", i)
	}
	admin.run(usage, "revoke", "a1", "--unregistered").says("--certificate")
	admin.with(list.String()).run(failed, "revoke", "--list", "-").says("never heard of 4999 of the names")
	shutOut()
	sh.with("x").run(failed, "commit", "a1/config", "-").says(`client "a1" has been revoked`)
	sh.run(failed, "revoke", "a2").says("may not administer")
	admin.run(ok, "revocations").says("  a4999\n")

	check(t, c.Kill("node-2"))
	check(t, c.RestoreData("node-2", saved))
	c.each([]string{"node-2", "node-3"}, c.restart)
	shutOut()

	admin.renew("90d", sh.profile)
	sh.run(failed, "get", "a1/config").says("has been revoked")
	admin.run(ok, append(enroll, "--readmit")...)
	sh.with("x").run(ok, "commit", "a1/config", "-", "--expect", "3")
	shutOut()
	admin.run(ok, "revoke", "a1")
	sh.run(failed, "get", "a1/config").says("has been revoked")
	load.finish(0)
}

func TestOldRequestDoesNotUndoARevocation(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, dir := c.admin(), t.TempDir()
	request := file(t, []byte(admin.run(ok, "request", "a1", "--key-file", filepath.Join(dir, "key.pem")).stdout.String()))
	enroll := []string{"enroll", "a1", "--request", request, "--write", "a1/", "--out", filepath.Join(dir, "a1.toml")}
	admin.run(ok, enroll...)
	admin.run(ok, "revoke", "a1")
	admin.run(failed, enroll...).says("has been revoked", "--readmit")
	newShell(t, filepath.Join(dir, "a1.toml")).run(failed, "get", "a1/config").says("has been revoked")
	c.requested("a1", "--readmit").with("x").run(ok, "commit", "a1/config", "-")
	admin.cannotEnroll("a1", "--request", request, "--write", "a1/").says("for a new key") // even now that the name is back
}

func TestRevokingAMisspeltNameFails(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, old, idle, active := c.admin(), c.unrecorded("old", "old/"), c.unrecorded("idle", "idle/"), c.unrecorded("active", "active/")
	admin.failsWith("not_found", "revoke", "stoeln") // The register is empty.
	listed := admin.enroll("listed", "--write", "listed/")
	admin.run(failed, "revoke", "stoeln").says("never heard of stoeln")
	admin.run(failed, "revoke", "stoeln", "--namesake").says("never heard of stoeln")

	// A name that may be misspelt keeps no other in, and is itself shut out in case it is real.
	admin.with("listed\nold\n").run(failed, "revoke", "--list", "-").says("never heard of old", "--certificate")
	listed.isRevoked("listed/x")
	old.isRevoked("old/x")

	active.commits("active/x")
	eventually(t, "the name is registered", func() bool { return admin.run(ok, "clients", "active").said("it has connected") })
	active.commits("active/x") // That record ends no certificate.
	admin.run(ok, "revoke", "active")
	active.isRevoked("active/x")

	admin.run(failed, "revoke", "--certificate", idle.profile, "--certificate", c.Path("node-1")).says("can't be revoked", "Nothing has changed")
	admin.run(failed, "revoke", "--certificate", start(t, local.Options{Nodes: 1}).unrecorded("idle", "idle/").profile).says("was not issued by")
	admin.run(ok, "revoke", "--certificate", idle.profile).says("Revoked the client idle")
	idle.isRevoked("idle/x")
}

func TestAnExpiredCertificateIsNotServedOnAnOpenConnection(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin := c.admin()
	expiring, renewed := admin.enroll("a1", "--write", "a1/", "--valid-for", "30s"), admin.enroll("a2", "--write", "a2/", "--valid-for", "30s")
	a1, a2 := newClient(t, must(ledgerlock.LoadProfile(expiring.profile))), newClient(t, must(ledgerlock.LoadProfile(renewed.profile)))
	must(a1.Put(patient(t), "a1/x", nil))
	must(a2.Put(patient(t), "a2/x", nil))
	end := must(ledgerlock.LoadProfile(renewed.profile)).Credentials.Identity.Expires
	admin.renew("1d", renewed.profile)
	time.Sleep(time.Until(end) + 100*time.Millisecond)

	must(a2.Put(patient(t), "a2/x", []byte("with its new certificate")))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if v, err := a1.Put(ctx, "a1/x", []byte("too late")); err == nil && v.Outcome == ledgerlock.Committed {
		t.Errorf("an expired certificate has committed: %v", v)
	}
	if head := must(c.client().Head(patient(t), "a1/x")); head.Version != 1 {
		t.Errorf("the object has version %d", head.Version)
	}
}
