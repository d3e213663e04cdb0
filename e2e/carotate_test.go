package e2e

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

func copyFile(t *testing.T, from, to string) {
	t.Helper()
	check(t, os.WriteFile(to+".copy", read(from), 0o600))
	check(t, os.Rename(to+".copy", to))
}

// resigned returns a verdict's JSON with its statement signed by a new key, which an issuer has certified under a node's name.
func resigned(verdict string, by *pki.Issuer) string {
	var shown struct{ Proof []byte }
	p := new(pb.Proof)
	if err := errors.Join(json.Unmarshal([]byte(verdict), &shown), p.UnmarshalVT(shown.Proof)); err != nil {
		panic(err)
	}
	signer := must(by.Issue(pki.Identity{Role: pki.Signer, Name: "node-1"}, time.Now()))
	proof.Attest(signer, []*pb.Proof{p})
	p.Certificate = signer.Certificate.Raw
	encode := base64.StdEncoding.EncodeToString
	return strings.Replace(verdict, encode(shown.Proof), encode(must(p.MarshalVT())), 1)
}

// greets reports whether a machine answers the holder of some credentials at all.
func greets(t *testing.T, address string, role pki.Role, as *pki.Credentials) bool {
	stream := must(transport.TLS{Credentials: as}.Dial(patient(t), address, role, patience))
	defer stream.Close()
	_, err := stream.Read(make([]byte, 1))
	return err == nil
}

// TestReplacingALeakedCA follows docs/leaks.md, while an appliance commits without a pause.
// One client runs the previous release.
func TestReplacingALeakedCA(t *testing.T) {
	t.Parallel()
	released, _ := buildPreviousRelease(t)
	c := start(t, local.Options{})
	admin, ca := c.admin(), c.Path(profile.CAFile)
	leaked, oldCA := c.adminElsewhere(), file(t, read(ca))
	leakedIssuer := must(must(ledgerlock.LoadProfile(leaked.profile)).Issuer())
	status := must(c.client().Admin().Status(patient(t)))
	busy, away := admin.enroll("busy", "--write", "busy/"), admin.enroll("away", "--write", "away/")
	old, alice := admin.enroll("old", "--write", "old/").using(released), admin.enroll("alice", "--role", "admin")
	oldVerdict := away.with("one").run(ok, "commit", "away/config", "-", "--json").stdout.String()
	unlisted := resigned(oldVerdict, leakedIssuer)
	verify := func(code int, verdict, ca string) *command {
		t.Helper()
		return admin.with(verdict).run(code, "verify", "-", "--ca", ca)
	}
	verify(ok, unlisted, oldCA)
	leakedWatch := leaked.spawn("watch", "away/config", "--timeout", "10s").willSay("version 1")
	oldWatch := old.spawn("watch", "old/config")

	appliance, stop, stopped := newClient(t, must(ledgerlock.LoadProfile(busy.profile))), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-stop:
				return
			case <-time.After(2 * time.Millisecond):
			}
			if v, err := appliance.Put(patient(t), "busy/config", []byte("x")); errors.Join(err, v.Err()) != nil {
				t.Errorf("the appliance was not served: %v, %v", v, err)
			}
		}
	}()
	stopAppliance := sync.OnceFunc(func() { close(stop); <-stopped })
	defer stopAppliance()

	admin.run(failed, "keys", "ca", "retire").says("never been replaced")
	alice.failsWith("denied", "keys", "ca", "rotate")
	admin.run(ok, "keys", "ca", "rotate").says("node-1, node-2, node-3", "ledgerlock keys ca retire")
	newCA := read(ca)
	admin.run(ok, "keys", "ca", "rotate").says("replaced already")
	if string(read(ca)) != string(newCA) || string(newCA) == string(read(oldCA)) {
		t.Fatal("the first run must make a new CA, and the second must keep it")
	}

	// The old CA now counts only for the listed clients.
	leakedWatch.exits(failed)
	leaked.failsWith("denied", "status")
	alice.failsWith("denied", "status")
	impostor := must(leakedIssuer.Issue(pki.Identity{Role: pki.Node, Name: "node-1"}, time.Now()))
	if greets(t, status.Nodes[1].Address, pki.Node, impostor) || greets(t, status.Anchors[0].Address, pki.Anchor, impostor) {
		t.Error("a machine serves a node whose key was not listed")
	}
	verify(ok, oldVerdict, ca)
	verify(failed, unlisted, ca).says("not listed at the rotation")
	old.with("one").run(ok, "commit", "old/config", "-")
	oldWatch.willSay("version 1")
	admin.enroll("new", "--write", "new/").commits("new/config")
	admin.run(ok, "enroll", "alice", "--role", "admin", "--out", alice.profile)
	alice.run(ok, "status")
	admin.run(failed, "renew", c.Path("node-1")).says("keys ca retire")
	admin.run(failed, "node", "add", "--dir", c.Path("")).says("keys ca retire")
	widened := leaked.forges("busy", "").profile
	admin.run(failed, "renew", widened).says("register does not bear it out")

	admin.run(ok, "renew", busy.profile)
	admin.run(ok, "keys", "ca", "status").says("also serves the old CA's clients", "old")
	admin.failsWith("unconfirmed", "keys", "ca", "retire")
	admin.run(ok, "keys", "ca", "retire", "--force").says("retired on every machine")
	admin.run(ok, "log", "--admin").says("admin  rotated_ca", "admin  retired_ca")
	oldWatch.exits(failed)
	away.failsWith("denied", "get", "away/config")
	stopAppliance()
	check(t, appliance.Close()) // An idle client connects again by itself, and would hold up the next retirement.
	busy.commits("busy/config")

	// Those who come late get in with new profiles, also from the first release.
	admin.run(ok, "renew", away.profile, old.profile)
	away.run(ok, "reconcile", "away/config")
	old.with("two").run(ok, "commit", "old/config", "-")
	newVerdict := away.with("two").run(ok, "commit", "away/config", "-", "--json").stdout.String()
	verify(failed, newVerdict, oldCA).says("get the new ca.pem")

	c.each(c.Machines(), c.Stop)
	c.each(c.Machines(), c.restart)
	admin.run(ok, "status", "--wait", patience.String(), "--strict")
	admin.run(ok, "keys", "ca", "rotate")
	admin.run(ok, "keys", "ca", "retire", "--force").says("away")
	verify(ok, oldVerdict, ca)
	verify(ok, newVerdict, ca)
	verify(failed, unlisted, ca)
	admin.run(ok, "audit").says("sound")
	admin.run(ok, "node", "add", "--dir", c.Path(""))
}

// The admin's machine has no folders, one node is down, and the old CA's key is gone.
func TestReplacingTheCAOfMachinesElsewhere(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{})
	admin := c.adminElsewhere()
	home := filepath.Dir(admin.profile)
	appliance := admin.enroll("a1", "--write", "a1/")
	check(t, os.Remove(filepath.Join(home, profile.CAKeyFile)))
	check(t, c.Stop("node-3"))

	before := read(admin.profile)
	withAll := []string{"keys", "ca", "rotate"}
	for _, name := range append(c.Anchors(), "node-1", "node-2") {
		withAll = append(withAll, "--keep", c.Path(name))
	}
	admin.run(failed, withAll...).says("cannot learn the keys of node-3")
	withAll = append(withAll, "--keep", c.Path("node-3"))
	admin.run(failed, "keys", "ca", "rotate", "--keep", appliance.profile).says("only machines and signers")
	check(t, os.WriteFile(filepath.Join(home, profile.CAKeyFile), profile.KeyPEM(must(pki.NewIssuer(time.Now())).Key), 0o600))
	admin.run(failed, withAll...).says("is not this CA's key")
	check(t, os.Remove(filepath.Join(home, profile.CAKeyFile)))
	if string(read(admin.profile)) != string(before) {
		t.Fatal("a rotation that was refused has changed the profile")
	}

	rotate := admin.spawn(withAll...).willSay("into the folder of every machine")
	check(t, rotate.Kill())
	rotate.code()
	newShell(t, admin.profile+".former").commits("a1/config")
	deliver := func(from, machine string, files ...string) {
		for _, name := range files {
			copyFile(t, filepath.Join(from, name), filepath.Join(c.Path(machine), name))
		}
	}
	for _, name := range c.Nodes() {
		deliver(home, name, profile.CAFile)
	}
	check(t, c.Restart("node-3"))
	rotate = admin.spawn("keys", "ca", "rotate").willSay("anchor-1, anchor-2, anchor-3")
	check(t, rotate.Kill())
	rotate.code()
	admin.run(failed, "keys", "ca", "retire", "--force").says("give each the new ca.pem first")
	appliance.commits("a1/config")
	for _, name := range c.Anchors() {
		deliver(home, name, profile.CAFile)
	}
	admin.run(ok, "keys", "ca", "rotate")

	admin.run(ok, "enroll", "a1", "--write", "a1/", "--out", appliance.profile)
	appliance.commits("a1/config")
	admin.awaitArrivals()
	retire := admin.spawn("keys", "ca", "retire").willSay("node-1, node-2, node-3")
	for _, name := range c.Nodes() {
		deliver(filepath.Join(home, name), name, "certificate.pem", "signer-certificate.pem", profile.CAFile)
		appliance.commits("a1/config")
	}
	retire.exits(ok)
	admin.run(ok, "status", "--wait", patience.String(), "--strict")
}

// awaitArrivals waits until the cluster has recorded that every enrolled client has connected under the new CA.
func (s shell) awaitArrivals() {
	s.t.Helper()
	eventually(s.t, "the clients are seen with the new CA", func() bool {
		return s.run(ok, "keys", "ca", "status", "--json").said(`"enrolled_with_old_ca":[]`)
	})
}

func TestARestoreWhileTheCAIsReplacedKeepsEnrolledAppliancesUntilThatIsRetired(t *testing.T) {
	t.Parallel()
	c, backup := start(t, local.Options{Nodes: 1, Shards: 1}), t.TempDir()
	stolen, renewed := c.admin().enroll("stolen", "--write", "a/"), c.admin().enroll("renewed", "--write", "a/")
	c.admin().run(ok, "keys", "ca", "rotate")
	c.admin().run(ok, "backup", "create", backup)
	c.each(c.Machines(), c.Kill)
	restored := c.admin().restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--nodes", "1")
	admin := restored.admin()
	admin.run(ok, "acknowledge", "--all")
	stolen, renewed = stolen.at(restored), renewed.at(restored)
	stolen.commits("a/x")
	renewed.commits("a/x")

	admin.run(ok, "renew", file(t, read(renewed.profile)))
	admin.failsWith("unconfirmed", "keys", "ca", "retire")
	admin.run(ok, "keys", "ca", "retire", "--force").says("stolen")
	stolen.failsWith("denied", "get", "a/x")
	renewed.commits("a/x")
}
