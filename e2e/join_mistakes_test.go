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
