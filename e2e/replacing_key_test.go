package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func (s shell) makesReplacingToken(name string) joinToken {
	s.t.Helper()
	token := joinToken{t: s.t}
	check(s.t, json.Unmarshal([]byte(s.run(ok, "token", "create", "--name", name, "--replace", "--json").stdout.String()), &token))
	return token
}

func TestAReplacingTokenCertifiesNoEarlierKey(t *testing.T) {
	t.Parallel()
	admin, key := start(t, local.Options{Nodes: 1}).admin(), filepath.Join(t.TempDir(), "key.pem")
	request := admin.run(ok, "request", "a1", "--key-file", key).stdout.String()
	admin.enroll("a1", "--request", file(t, []byte(request)), "--write", "fleet/a1/")

	token := admin.makesReplacingToken("a1")
	first, join := token.tries("a1", "--key-file", key)
	join.exits(failed).says("that the token is to end")
	check(t, os.Remove(key))
	token.repeats(first, "a2", "--key-file", key).exits(failed).says("not for the name") // This leaves a key, which a repeat takes.
	token.repeats(first, "a1", "--key-file", key).exits(ok)
	token.repeats(first, "a1", "--key-file", key).exits(ok)
	first.put("fleet/a1/x", "kept")

	second := admin.makesReplacingToken("a1").joins("a1")
	token = admin.makesReplacingToken("a1")
	token.repeats(first, "a1").exits(failed).says("that the token is to end")
	_, join = token.tries("a1", "--key-file", key)
	join.exits(failed).says("that the token is to end")
	first.isRevoked("fleet/a1/x")
	second.holds("fleet/a1/x", "kept")
}

func TestEnrollCertifiesNoRevokedKey(t *testing.T) {
	t.Parallel()
	c, key := start(t, local.Options{Nodes: 1}), filepath.Join(t.TempDir(), "key.pem")
	admin := c.admin()
	request := func(name string) string {
		return file(t, []byte(admin.run(ok, "request", name, "--key-file", key).stdout.String()))
	}
	admin.enroll("a1", "--request", request("a1"), "--write", "fleet/a1/")
	admin.run(ok, "revoke", "a1")
	for _, desk := range []shell{admin, c.adminElsewhere()} {
		desk.cannotEnroll("a1", "--readmit", "--request", request("a1"), "--write", "fleet/a1/").says("needs a new key")
		desk.cannotEnroll("a2", "--request", request("a2"), "--write", "fleet/a2/").says("needs a new key")
	}
	check(t, os.Remove(key))
	admin.enroll("a1", "--readmit", "--request", request("a1"), "--write", "fleet/a1/")
}

func TestAnEnrolmentThatFailsAfterItHasChangedAccessExitsWith4(t *testing.T) {
	t.Parallel()
	admin, out := start(t, local.Options{Nodes: 1}).admin(), filepath.Join(t.TempDir(), "a1.toml")
	admin.enroll("a1", "--write", "a1/")
	admin.run(ok, "revoke", "a1")
	check(t, os.MkdirAll(out+".tmp/obstacle", 0o700))
	readmit := []string{"enroll", "a1", "--readmit", "--write", "a1/", "--out", out}
	admin.run(unknown, readmit...).says("the register may have this change")
	check(t, os.RemoveAll(out+".tmp"))
	admin.run(ok, readmit...)
	newShell(t, out).commits("a1/x")
}

func TestANewCAWaitsForAReplacedApplianceAndListsItsRights(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	admin.makesToken().joins("a1")
	token := admin.makesReplacingToken("a1")
	admin.widens("a1", "logs/")
	spare := token.joins("a1")
	admin.run(ok, "keys", "ca", "rotate")
	admin.run(ok, "keys", "ca", "status", "--json").says(`"joined_with_old_ca":["a1"]`)
	admin.failsWith("unconfirmed", "keys", "ca", "retire")
	spare.commits("logs/x")
}
