package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAReplacingTokenCertifiesNoEarlierKey(t *testing.T) {
	t.Parallel()
	admin, key := start(t, local.Options{Nodes: 1}).admin(), filepath.Join(t.TempDir(), "key.pem")
	replacing := func() joinToken {
		token := joinToken{t: t}
		check(t, json.Unmarshal([]byte(admin.run(ok, "token", "create", "--name", "a1", "--replace", "--json").stdout.String()), &token))
		return token
	}
	request := admin.run(ok, "request", "a1", "--key-file", key).stdout.String()
	admin.enroll("a1", "--request", file(t, []byte(request)), "--write", "fleet/a1/")

	token := replacing()
	first, join := token.tries("a1", "--key-file", key)
	join.exits(failed).says("that the token is to end")
	check(t, os.Remove(key))
	token.repeats(first, "a2", "--key-file", key).exits(failed).says("not for the name") // This leaves a key, which a repeat takes.
	token.repeats(first, "a1", "--key-file", key).exits(ok)
	token.repeats(first, "a1", "--key-file", key).exits(ok)
	first.put("fleet/a1/x", "kept")

	second := replacing().joins("a1")
	token = replacing()
	token.repeats(first, "a1").exits(failed).says("that the token is to end")
	_, join = token.tries("a1", "--key-file", key)
	join.exits(failed).says("that the token is to end")
	first.isRevoked("fleet/a1/x")
	second.holds("fleet/a1/x", "kept")
}
