package e2e

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// joinToken is what token create prints.
type joinToken struct {
	t      *testing.T
	Secret string `json:"token"`
	ID     string `json:"id"`
}

func (s shell) makesToken(flags ...string) joinToken {
	s.t.Helper()
	token := joinToken{t: s.t}
	made := s.run(ok, append([]string{"token", "create", "--json", "--write", "fleet/{name}/", "--read", "fleet/shared/"}, flags...)...)
	check(s.t, json.Unmarshal([]byte(made.stdout.String()), &token))
	return token
}

// tries starts a join, and returns a shell with the profile that it would write.
func (k joinToken) tries(name string, flags ...string) (shell, *command) {
	s := newShell(k.t, filepath.Join(k.t.TempDir(), "profile.toml"))
	return s, k.repeats(s, name, flags...)
}

func (k joinToken) repeats(s shell, name string, flags ...string) *command {
	return s.with(k.Secret + "\r\n").spawn(append([]string{"join", name, "--token-file", "-", "--out", s.profile}, flags...)...)
}

func (k joinToken) joins(name string, flags ...string) shell {
	k.t.Helper()
	s, join := k.tries(name, flags...)
	join.exits(ok)
	return s
}

func (k joinToken) refuses(name, why string) {
	k.t.Helper()
	_, join := k.tries(name)
	join.exits(failed).says(why)
}

func (s shell) ownCredentials() *pki.Credentials { return must(profile.Load(s.profile)).Credentials }

func TestAppliancesJoinByAToken(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	first := c.admin()
	alice := first.enroll("alice", "--role", "admin")
	first.enroll("store-17", "--write", "fleet/17/")
	check(t, os.Remove(c.Path(profile.CAKeyFile)))
	token := alice.makesToken("--uses", "4")

	a1 := token.joins("a1")
	verdict := a1.with("x").run(ok, "commit", "fleet/a1/x", "-", "--json")
	verdict.verdict("committed")
	first.with(first.run(ok, "log", "fleet/a1/x", "--json").stdout.String()).run(ok, "verify", "-", "--ca", c.Path(profile.CAFile)).says("a1")
	a1.failsWith("denied", "get", "fleet/a10/x")
	a1.failsWith("denied", "token", "list")
	token.joins("a2", "--key-type", "p256", "--key-file", filepath.Join(t.TempDir(), "key.pem")).commits("fleet/a2/x")

	token.repeats(a1, "a1").exits(ok)
	token.repeats(a1, "a3").exits(failed).says("not replaced")
	own := a1.ownCredentials()
	victim := pki.Identity{Role: pki.Client, Name: "a2", Expires: own.Identity.Expires}
	forged := must(pki.CertifyOnline(own.Key.(ed25519.PrivateKey), own.CA, own.CA.Key(), victim, own.Key.Public(), own.Term(), nil))
	first.run(failed, "revoke", "--certificate", file(t, profile.CertificatePEM(must(x509.ParseCertificate(forged))))).says("retired or unknown")
	first.run(ok, "revoke", "--certificate", a1.profile)
	a1.isRevoked("fleet/a1/x")
	token.repeats(a1, "a1").exits(failed).says("revoked")
	for name, why := range map[string]string{
		"a1": "revoked", "A2": "in use", "alice": "in use", "Admin": "first admin", "node-1": "machine",
		"shared": "another client or a token", "17": "another client", "a2/x": "can't join", "é": "can't join",
	} {
		token.refuses(name, why)
	}

	var race []*command
	for i := range 8 {
		_, join := token.tries(fmt.Sprint("racer", i/2))
		race = append(race, join)
	}
	winners := 0
	for _, join := range race {
		if join.code() == ok {
			winners++
		}
	}
	if joined := first.run(ok, "clients", "--token", token.ID, "--json").stdout.String(); winners != 2 || strings.Count(joined, "\n") != 4 {
		t.Fatalf("%d have won the last two uses, and the register has:\n%s", winners, joined)
	}
	first.run(ok, "token", "list").says(token.ID, "used_up", "4 of 4", "alice")

	revoked, orphaned := first.makesToken(), alice.makesToken()
	first.run(ok, "token", "revoke", revoked.ID)
	first.failsWith("not_found", "token", "revoke", "0123")
	first.run(ok, "revoke", "alice")
	revoked.refuses("b1", "revoked")
	orphaned.refuses("b1", "revoked")

	seed := must(renewal.ParseToken(token.Secret)).Key.Seed()
	check(t, filepath.WalkDir(c.Path("."), func(path string, e fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); e.Type().IsRegular() && (bytes.Contains(data, seed) || bytes.Contains(data, []byte(token.Secret))) {
			return fmt.Errorf("%s has the token's secret", path)
		}
		return nil
	}))
}

func TestATokenIsOfNoUseAtAnotherCluster(t *testing.T) {
	t.Parallel()
	c, other := start(t, local.Options{Nodes: 1}), start(t, local.Options{Nodes: 1})
	token := c.admin().makesToken()
	s, join := token.tries("a1", "--address", other.AdminProfile().Addresses[0])
	join.exits(failed).says("not the cluster that the token is for")
	key := textOf(s.profile + ".joining")
	token.repeats(s, "a1").exits(ok)

	// A crash before the profile was written leaves only the key.
	check(t, os.Remove(s.profile))
	check(t, os.WriteFile(s.profile+".joining", []byte(key), 0o600))
	token.repeats(s, "a1").exits(ok)
	s.commits("fleet/a1/x")
	if left := must(os.ReadDir(filepath.Dir(s.profile))); len(left) != 1 {
		t.Fatalf("join has left %v", left)
	}
}

func TestJoinedAppliancesOutliveTheRootKeyTheIssuerTheCAAndTheCluster(t *testing.T) {
	t.Parallel()
	long(t)
	c := start(t, local.Options{Nodes: 1})
	first, thief := c.admin(), c.adminElsewhere()
	token, stolen := first.makesToken("--uses", "9"), thief.makesToken("--uses", "9")
	a1, off, intruder := token.joins("a1"), token.joins("off"), stolen.joins("intruder")
	enrolled := first.enroll("enrolled", "--write", "enrolled/")
	first.run(ok, "issuer", "allow", "enrolled")
	a1.commits("fleet/a1/x")
	a1.spawn("watch", "fleet/a1/x").willSay("version 1")
	renewsAfter := func(what string, change func()) {
		t.Helper()
		before := a1.ownCredentials().Identity.Online
		change()
		eventually(t, "a connected client renews after "+what, func() bool {
			now := a1.ownCredentials().Identity.Online
			return !now.Issuer.Equal(before.Issuer) || !now.CA.Equal(before.CA)
		})
		a1.commits("fleet/a1/x")
	}

	renewsAfter("a change of the root key", func() {
		key := first.run(ok, "keys", "root", "new").stdout.String()
		check(t, os.WriteFile(c.Path("node-1/root-keys"), []byte(textOf(c.Path("node-1/root-keys"))+key), 0o600))
		first.run(ok, "keys", "root", "use", strings.Fields(key)[2])
		enrolled.run(ok, "renew", "--self")
	})
	renewsAfter("a new issuer", func() { first.run(ok, "issuer", "replace") })
	first.run(ok, "issuer", "retire", "--json").says(`"earlier_keys":[]`)
	off.commits("fleet/off/x")

	first.run(failed, "keys", "ca", "rotate").says(`1 of the register's clients, such as "intruder", which has joined with token ` + stolen.ID)
	renewsAfter("a new CA", func() { first.run(ok, "keys", "ca", "rotate", "--force") })
	intruder.failsWith("denied", "get", "fleet/intruder/x")
	intruder.failsWith("denied", "renew", "--self")
	stolen.refuses("late", "the CA has been replaced")
	enrolled.run(ok, "renew", "--self")
	enrolled.commits("enrolled/x")
	first.run(ok, "keys", "ca", "retire", "--force")
	enrolled.failsWith("denied", "renew", "--self")
	off.failsWith("denied", "renew", "--self")

	token, backup := first.makesToken("--uses", "2"), t.TempDir()
	token.joins("a2")
	first.run(ok, "backup", "create", backup)
	c.each(c.Machines(), c.Kill)
	restored := first.restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"))
	address := restored.AdminProfile().Addresses[0]
	a1 = a1.at(restored)
	a1.run(ok, "renew", "--self")
	token.joins("a3", "--address", address)
	_, join := token.tries("a4", "--address", address)
	join.exits(failed).says("no use left")
}

func TestARestoreLetsANameJoinAgainAndKnowsOfRevokedTokens(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	first, backup := c.admin(), t.TempDir()
	token, leaked := first.makesToken(), first.makesToken()
	first.run(ok, "backup", "create", backup)
	first.run(ok, "token", "revoke", leaked.Secret)
	a1 := token.joins("a1") // No admin's command follows, so the record lacks this.
	c.each(c.Machines(), c.Kill)

	restored := first.restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"))
	restored.admin().run(ok, "token", "list", "--json").says(fmt.Sprintf(`"id":%q,"state":"revoked"`, leaked.ID))
	a1 = a1.at(restored)
	a1.run(failed, "get", "fleet/a1/x").says("must join again")
	token.repeats(a1, "a1", "--address", restored.AdminProfile().Addresses[0]).exits(ok)
	a1.run(ok, "renew", "--self")
}

func TestANameThatJoinsAgainIsToldOfTheRestoreThatLostIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	first, backup := c.admin(), t.TempDir()
	token := first.makesToken()
	first.put("fleet/a1/x", "kept")
	first.run(ok, "backup", "create", backup)
	a1 := token.joins("a1")
	a1.put("fleet/a1/x", "lost")
	c.each(c.Machines(), c.Kill)
	source := []string{"--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--nodes", "1"}

	restored := first.restored(source...)
	a1 = a1.at(restored)
	restored.admin().makesToken().repeats(a1, "a1").exits(ok)
	a1.failsWith("lost", "get", "fleet/a1/x")
	a1.run(ok, "acknowledge")
	a1.holds("fleet/a1/x", "kept")

	// No client of a rehearsal can have seen anything earlier.
	first.restoredAsItIs(append(source, "--rehearsal")...).admin().makesToken().joins("a1").holds("fleet/a1/x", "kept")
}
