package e2e

import (
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAPlainKeyThatIsLeftOverDoesNotPassForOneInATPM(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	token, key := admin.makesToken(), filepath.Join(t.TempDir(), "key.pem")
	const refusal = "a key of the type ed25519"
	inTPM := "tpm:" + filepath.Join(t.TempDir(), "socket")

	a1, mistyped := token.tries("a 1")
	mistyped.exits(failed)
	token.repeats(a1, "a1", "--key-type", inTPM).exits(failed).says(refusal, ".joining")
	token.repeats(a1, "a1", "--key-type", "ed25519").exits(ok)
	token.repeats(a1, "a1", "--key-type", inTPM).exits(failed).says(refusal)

	admin.run(ok, "request", "a2", "--key-file", key, "--key-type", "p256")
	admin.run(ok, "request", "a2", "--key-file", key)
	admin.run(failed, "request", "a2", "--key-file", key, "--key-type", inTPM).says("a key of the type p256")
}

func TestAMistypedTokenIsNotTakenForAnUnusedOne(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	token := admin.makesToken()
	token.joins("a1")
	admin.run(ok, "clients", "--token", token.Secret).says("fleet/a1/")
	for _, mistyped := range []string{token.ID[1:], token.Secret[:80], ""} {
		admin.failsWith("not_found", "clients", "--token", mistyped)
	}
}

func TestATokenInTheWrongPlaceStaysOutOfTheError(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	secret := admin.makesToken().Secret
	for _, line := range [][]string{{"a1", secret}, {"a1", "--token-file", secret}, {secret, "--token", secret}} {
		join := admin.spawn(append([]string{"join", "--json", "--out", filepath.Join(t.TempDir(), "a1.toml")}, line...)...)
		if join.code() == ok || join.said(secret[:30]) {
			t.Error(join)
		}
	}
}

func TestAMisspeltPlaceForTheNameIsRefused(t *testing.T) {
	t.Parallel()
	sh := newShell(t, "")
	for _, prefix := range []string{"fleet/{NAME}/", "fleet/${name}/", "fleet/{{ name }}/", "fleet/{name}/{Name}/"} {
		sh.run(usage, "token", "create", "--write", prefix).says("exactly {name}")
		sh.run(usage, "enroll", "a1", "--read", prefix, "--out", "a1.toml").says("exactly {name}")
	}
}

func TestARepeatedJoinLeavesNoExpiredProfileInSilence(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	token := admin.makesToken("--valid-for", "8s")
	a1 := token.joins("a1")
	expiry := a1.ownCredentials().Identity.Expires
	outlive(expiry)
	token.repeats(a1, "a1").exits(failed).says("issuer grace")
	admin.run(ok, "issuer", "grace", "1h")
	token.repeats(a1, "a1").exits(ok)
	if !a1.ownCredentials().Identity.Expires.After(expiry) {
		t.Fatal("the profile has expired")
	}
}

func TestAnExpiredJoinedClientIsToldOnlyOfTheGrace(t *testing.T) {
	t.Parallel()
	a1 := start(t, local.Options{Nodes: 1}).admin().makesToken("--valid-for", "8s").joins("a1")
	outlive(a1.ownCredentials().Identity.Expires)
	if get := a1.run(failed, "get", "fleet/a1/x").says("issuer grace"); get.said("ledgerlock renew") {
		t.Fatal(get)
	}
}

func TestRenewLeavesAJoinedProfileAmongOthersAlone(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	dir := filepath.Dir(admin.makesToken().joins("a1").profile)
	admin.run(ok, "enroll", "a2", "--read", "a2/", "--out", filepath.Join(dir, "a2.toml"))
	admin.run(ok, "renew", dir, "--json").says(`"renewed":1`, `"joined":1`)
}

func TestOutDoesNotMakeAFileNamedDash(t *testing.T) {
	t.Parallel()
	for _, line := range [][]string{{"join", "a1"}, {"enroll", "a1", "--read", "a/"}, {"backup", "extract", "backup", "a", "--root-keys", "k"}} {
		newShell(t, "").run(usage, append(line, "--out", "-")...).says("standard output")
	}
}
