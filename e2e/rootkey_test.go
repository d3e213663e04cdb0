package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

func TestRootKeyChangesUnderLoad(t *testing.T) {
	long(t)
	t.Parallel()
	c := start(t, local.Options{})
	admin, load := c.admin(), c.startLoad()
	for range 3 {
		load.keys("rotate")
		load.progress()
	}
	give := func(keys string, nodes ...string) {
		for _, name := range nodes {
			check(t, os.WriteFile(filepath.Join(c.Path(name), "root-keys"), []byte(keys), 0o600))
		}
	}
	old, made := string(read(filepath.Join(c.Path("node-1"), "root-keys"))), admin.run(ok, "keys", "root", "new").stdout.String()
	id := strings.Fields(made)[2]
	if cmd := admin.run(usage, "keys", "root", "use", strings.Fields(made)[0]); cmd.said(strings.Fields(made)[0]) {
		t.Errorf("the key was shown: %s", cmd)
	}
	give(old+made, "node-1", "node-2")
	admin.run(failed, "keys", "root", "use", id, "--timeout", "15s").says("waiting for node-3")
	give(old+made, "node-3")
	admin.run(ok, "keys", "root", "use", id).says("no node needs any other")

	give(old, "node-1") // the wrong line was removed
	eventually(t, "the mistake shows", func() bool { return admin.run(ok, "keys", "root", "status").said("lacks the root key " + id) })
	load.keys("rotate")
	check(t, c.WaitHealthy(patient(t)))
	check(t, c.Stop("node-1"))
	admin.run(failed, "serve", c.Path("node-1")).says("it needs the root key " + id)

	give(made, c.Nodes()...)
	for _, name := range c.Nodes() {
		check(t, c.Restart(name))
		check(t, c.WaitHealthy(patient(t)))
	}
	load.progress()
	load.finish(0)
	load.spans(5)
}

func TestANodeThatCannotReadItsRootKeysIsNotCalledSafeToStop(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin, path := c.admin(), c.Path("node-1/root-keys")
	sound := textOf(path)
	check(t, os.WriteFile(path, []byte(sound+"encrypted:AAAA\n"), 0o600))
	const cause = "LEDGERLOCK_DECRYPT"
	eventually(t, "the cause is named", func() bool { return admin.run(ok, "keys", "root", "status").said(cause) })
	admin.run(failed, "status", "--strict").says("could not start again", cause)
	admin.spawn("keys", "root", "use", seal.NewRootKey().ID()).willSay(cause)
	check(t, os.WriteFile(path, []byte(sound), 0o600))
	admin.run(ok, "status", "--strict", "--wait", "1m")
}
