package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func outlive(expiry time.Time) { time.Sleep(time.Until(expiry) + 100*time.Millisecond) }

func TestAnAgentRenewsAndItsSnapshotComesBackWithinTheGrace(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	first, config := c.admin(), filepath.Join(t.TempDir(), "config")
	first.run(ok, "issuer", "grace", "1h")
	a1 := first.makesToken("--valid-for", "3s").joins("a1")
	snapshot, expiry := textOf(a1.profile), a1.ownCredentials().Identity.Expires
	agent := a1.spawn("agent", "fleet/a1/config", "--file", config)
	outlive(expiry)
	first.put("fleet/a1/config", "after the first certificate")
	eventually(t, "the agent installs a version", func() bool { return textOf(config) == "after the first certificate" })
	agent.willSay("renewed the certificate").terminate()

	restored := newShell(t, file(t, []byte("# a comment\n"+snapshot)))
	first.run(ok, "issuer", "grace", "0")
	restored.run(failed, "get", "fleet/a1/config", "--json").says(`"denied"`, "beyond the grace")
	first.run(ok, "issuer", "grace", "1h")
	restored.run(ok, "get", "fleet/a1/config")
	if !restored.ownCredentials().Identity.Expires.After(expiry) || !strings.HasPrefix(textOf(restored.profile), "# a comment\n") {
		t.Fatal("the profile lacks its new certificate, or its comment")
	}

	first.run(ok, "revoke", "a1")
	for _, s := range []shell{a1, restored} {
		s.failsWith("denied", "get", "fleet/a1/config")
		s.run(failed, "renew", "--self").says("revoked")
	}
}

func TestEnrolledClientsRenewWithTheRegistersRights(t *testing.T) {
	t.Parallel()
	first := start(t, local.Options{Nodes: 1}).admin()
	a1 := first.enroll("a1", "--read", "a1/")
	token := first.makesToken("--uses", "2")
	first.run(ok, "issuer", "allow", "*")
	enrolled := a1.ownCredentials().Certificate
	first.enroll("a1", "--write", "a1/")
	a1.run(ok, "renew", "--self")
	a1.run(ok, "renew", "--self")
	a1.commits("a1/x")
	if !a1.ownCredentials().Enrolled.Equal(enrolled) {
		t.Fatal("the profile has lost the certificate that an earlier release needs")
	}
	first.enroll("guest", "--read", "a1/", "--no-renewal").run(failed, "renew", "--self").says("--no-renewal")
	first.enroll("alice", "--role", "admin").failsWith("denied", "renew", "--self")

	// Whoever has taken a name by a token gets no rights that were meant for another.
	squatter, joined := token.joins("ci"), token.joins("a2")
	first.run(failed, "enroll", "ci", "--write", "", "--out", filepath.Join(t.TempDir(), "ci.toml")).says("has joined with token")
	first.enroll("a2", "--write", "fleet/", "--joined")
	squatter.run(ok, "renew", "--self")
	squatter.failsWith("denied", "get", "a1/x")
	joined.run(ok, "renew", "--self")
	joined.commits("fleet/other")
	first.run(failed, "renew", joined.profile).says("online issuer")
}

func TestAnEnrolledClientRenewsOnlyWhileAnAdminAllowsIt(t *testing.T) {
	t.Parallel()
	first := start(t, local.Options{Nodes: 1}).admin()
	contractor, store := first.enroll("contractor", "--write", "c/", "--valid-for", "2s"), first.enroll("store-1", "--write", "s/")
	first.makesToken()
	first.run(ok, "issuer", "grace", "1h")
	store.run(failed, "renew", "--self").says("issuer allow")

	first.run(usage, "issuer", "allow")
	first.run(failed, "issuer", "allow", "store-[").says("no pattern")
	first.run(ok, "issuer", "allow", "store-*").says(`["store-*"]`)
	first.run(ok, "log", "--admin").says("allowed_renewal", "store-*")
	store.run(ok, "renew", "--self")
	store.failsWith("denied", "issuer", "allow", "*")
	outlive(contractor.ownCredentials().Identity.Expires)
	if _, err := newClient(t, must(ledgerlock.LoadProfile(contractor.profile))).Head(patient(t), "c/x"); !errors.Is(err, ledgerlock.ErrDenied) {
		t.Errorf("a client whose time is up got %v", err)
	}

	first.run(ok, "clients", "store-").says("renews")
	first.run(ok, "issuer", "allow", "--none")
	if first.run(ok, "clients", "store-").says("lapses").said("renews") {
		t.Error("a client that may no longer renew is said to")
	}
	store.run(failed, "renew", "--self").says("issuer allow")
	store.commits("s/x")
}

func TestAProfileThatCannotBeWrittenRenewsIntoTheStateDirectory(t *testing.T) {
	t.Parallel()
	first, state := start(t, local.Options{Nodes: 1}).admin(), t.TempDir()
	a1 := first.makesToken().joins("a1")
	first.enroll("a1", "--write", "fleet/", "--joined")
	open := func() *ledgerlock.Client {
		return newClient(t, must(ledgerlock.ParseProfile([]byte(textOf(a1.profile)))), ledgerlock.WithStateDir(state))
	}
	client := open()
	must(client.Renew(patient(t)))
	check(t, client.Close())
	must(open().Put(patient(t), "fleet/beyond-the-first-certificate", nil))
}

func TestAKeyInATPMJoinsAndRenews(t *testing.T) {
	t.Parallel()
	socket := newTPMSocket(t)
	socket.start(t.TempDir())
	a1 := start(t, local.Options{Nodes: 1}).admin().makesToken().joins("a1", "--key-type", "tpm:"+socket.path)
	joined := textOf(a1.profile)
	a1.run(ok, "renew", "--self")
	a1.commits("fleet/a1/x")
	if renewed := textOf(a1.profile); renewed == joined || strings.Contains(renewed, "PRIVATE KEY") {
		t.Error("the profile lacks its renewal, or has a private key")
	}
}

func TestAClientThatIsBothRevokedAndExpiredIsDenied(t *testing.T) {
	t.Parallel()
	first := start(t, local.Options{}).admin()
	for name, s := range map[string]shell{
		"joined":   first.makesToken("--valid-for", "2s").joins("joined"),
		"enrolled": first.enroll("enrolled", "--write", "fleet/", "--valid-for", "2s"),
		"guest":    first.enroll("guest", "--write", "fleet/", "--valid-for", "2s", "--no-renewal"),
		"alice":    first.enroll("alice", "--role", "admin", "--valid-for", "2s"),
	} {
		first.run(ok, "revoke", name)
		outlive(s.ownCredentials().Identity.Expires)
		client := newClient(t, must(ledgerlock.LoadProfile(s.profile)))
		for range 2 {
			_, read := client.Head(patient(t), "fleet/"+name+"/x")
			_, write := client.Put(patient(t), "fleet/"+name+"/x", nil)
			if !errors.Is(read, ledgerlock.ErrDenied) || !errors.Is(write, ledgerlock.ErrDenied) {
				t.Errorf("%s got %v, and then %v", name, read, write)
			}
		}
	}
}

// The profile was dated by a clock that was ahead, so its renewal, which has more rights, has expired first.
func TestAnExpiredRenewalDoesNotHideTheProfilesValidCertificate(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	a1 := admin.enroll("a1", "--write", "a1/")
	stored, issuer := a1.ownCredentials(), must(must(profile.Load(admin.profile)).Issuer())
	id := stored.Identity
	id.Write, id.Expires = []string{"a1/", "more/"}, time.Now().Add(-time.Minute)
	expired := must(issuer.Certify(id, stored.Key.Public(), time.Now().Add(-time.Hour)))
	a1.state = t.TempDir()
	saved := filepath.Join(a1.state, "renewed-"+pki.KeyID(stored.Certificate.Raw))
	check(t, os.WriteFile(saved, slices.Concat(stored.CA.Certificate.Raw, expired.Certificate.Raw), 0o600))
	a1.put("a1/x", "one")
	admin.run(ok, "revoke", "a1")
	a1.failsWith("denied", "get", "a1/x")
}

// The snapshot has the same private key as the profile that has moved, so refusing it would protect nothing.
func TestAnApplianceReturnsFromASnapshotOfBeforeTheCAWasReplaced(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	token := admin.makesToken("--uses", "3")
	moved, revoked, absent := token.joins("a1"), token.joins("a2"), token.joins("a3")
	snapshotOf := func(s shell) shell { return newShell(t, file(t, read(s.profile))) }
	snapshot, revokedSnapshot := snapshotOf(moved), snapshotOf(revoked)
	admin.put("fleet/a1/config", "one")
	admin.run(ok, "keys", "ca", "rotate")
	moved.run(ok, "renew", "--self")
	revoked.run(ok, "renew", "--self")
	admin.run(ok, "keys", "ca", "retire", "--force")
	admin.run(ok, "revoke", "a2")

	snapshot.run(ok, "get", "fleet/a1/config")
	revokedSnapshot.run(failed, "renew", "--self").says("revoked")
	absent.run(failed, "renew", "--self").says("counts no more", "--keep-joined")
	admin.run(ok, "keys", "ca", "retire", "--keep-joined")
	absent.run(failed, "get", "fleet/a3/config").says("no version")
	revokedSnapshot.run(failed, "renew", "--self").says("revoked")
}

func TestAJoinedApplianceReturnsWhileTheCAIsReplacedASecondTime(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	ended := admin.makesToken().joins("a0")
	admin.run(ok, "keys", "ca", "rotate")
	admin.run(ok, "keys", "ca", "retire", "--force")

	token := admin.makesToken("--uses", "3")
	moved, kept, keptTwice := token.joins("a1"), token.joins("a2"), token.joins("a3")
	snapshot := newShell(t, file(t, read(moved.profile)))
	admin.run(ok, "keys", "ca", "rotate")
	moved.run(ok, "renew", "--self")
	admin.run(ok, "keys", "ca", "retire", "--keep-joined")

	admin.run(ok, "keys", "ca", "rotate")
	for _, appliance := range []shell{snapshot, kept} {
		appliance.run(ok, "renew", "--self")
	}
	ended.run(failed, "renew", "--self").says("not listed")
	admin.run(ok, "keys", "ca", "retire", "--keep-joined").says("a3")
	keptTwice.run(ok, "renew", "--self")
	ended.run(failed, "renew", "--self").says("not listed")
}
