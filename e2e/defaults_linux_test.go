package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestEnrollRefusesAPrefixThatReachesOtherClients(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	admin.enroll("b20", "--write", "fleet/b20/")
	for _, args := range [][]string{
		{"a1", "--write", "fleet/a1"},
		{"a1", "--write", "fleet/a1/", "--read", "secrets/{name}"},
		{"alpha", "--write", "fleet/alpha"},
		{"site-7", "--read", "site/7"},
		{"appliance-1", "--write", "fleet/a1"},
		{"gateway", "--read", "fleet/b2"},
		{"--list", names(t, "c1", "c2"), "--write", "fleet/{name}"},
		{"--list", names(t, "c1", "c2"), "--write", "fleet/{name}/", "--read", "fleet/b2"},
	} {
		out := filepath.Join(t.TempDir(), "out")
		admin.run(failed, append([]string{"enroll", "--out", out}, args...)...).says("also covers", "--open-prefix")
		if _, err := os.Stat(out); err == nil {
			t.Errorf("%q wrote a profile", args)
		}
	}
	admin.enroll("a1", "--write", "fleet/a1/config.v1", "--read", "shared/v1", "--read", "fleet/b20").commits("fleet/a1/config.v1")
	admin.enroll("a", "--write", "data").commits("data")
	admin.enroll("d1", "--write", "fleet/d1", "--open-prefix").commits("fleet/d10/config")
}

func TestRolloutRefusesAPrefixThatReachesLongerNames(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	want := map[string]string{"site/1/config": "old", "site/10/config": "old", "site/20/config": "old", "site/21/config": "old"}
	c.commitAll(want)
	sh := c.admin()
	rollout := func(code int, id, contents string, flags ...string) *command {
		t.Helper()
		return sh.with(contents).run(code, append([]string{"rollout", "-", "--id", id}, flags...)...)
	}
	id := sh.newID()
	rollout(failed, id, "new", "--prefix", "site/1").says("also covers", "site/10/config", "--open-prefix")
	rollout(failed, id, "new", "--prefix", "site/1", "--match", "site/*/config").says("also covers")
	c.holds(want)

	rollout(ok, id, "new", "--prefix", "site/", "--match", "site/1*/config")
	revert := []string{"rollouts", "revert", id, "--prefix", "site/1", "--id", sh.newID()}
	sh.run(failed, revert...).says("also covers")
	want["site/1/config"], want["site/10/config"] = "new", "new"
	c.holds(want)
	sh.run(ok, append(revert, "--open-prefix")...)

	// None of these can mean anything else.
	rollout(ok, sh.newID(), "one", "--prefix", "site/1/config")
	rollout(ok, sh.newID(), "ten", "--prefix", "site/1", "--objects", names(t, "site/10/config"))

	rollout(failed, sh.newID(), "two", "--prefix", "site/2").says("also covers", "site/20/config")
	rollout(ok, sh.newID(), "twenties", "--prefix", "site/2", "--open-prefix")
	c.holds(map[string]string{"site/1/config": "one", "site/10/config": "ten", "site/20/config": "twenties", "site/21/config": "twenties"})
}

// A hook that went on after its agent had died could finish after the next agent's, and leave the older version in force.
func TestAHookEndsWithItsAgent(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.shell = a.redirected(`>"$0" 2>&1`, filepath.Join(t.TempDir(), "output"))
	gate, child := filepath.Join(a.disk, "gate"), filepath.Join(a.disk, "child")
	check(t, os.WriteFile(gate, nil, 0o600))
	a.commit("one")
	agent := a.agent(fmt.Sprintf(`sh -c 'echo $$ >"%s"; while [ -e "%s" ]; do sleep 0.05; done'; echo late >>'%s'`, child, gate, a.log))
	eventually(t, "the hook has started a child", func() bool { return strings.HasSuffix(textOf(child), "\n") })
	check(t, agent.Kill())
	eventually(t, "that child has ended", func() bool {
		stat := textOf(fmt.Sprintf("/proc/%s/stat", strings.TrimSpace(textOf(child))))
		return stat == "" || strings.Contains(stat, ") Z ")
	})
	a.agent("")
	a.ran("1=one 1=one")
	check(t, os.Remove(gate))
	a.commit("two")
	a.ran("1=one 1=one 2=two")
}

func TestANewRootKeysFileIsPrivate(t *testing.T) {
	t.Parallel()
	path := file(t, nil)
	sh := newShell(t, "").redirected(`>>"$0"`, path)
	for _, c := range []struct{ before, after os.FileMode }{{0o644, 0o600}, {0o640, 0o640}} { // the second time, it has a key already
		check(t, os.Chmod(path, c.before))
		sh.run(ok, "keys", "root", "new")
		if mode := must(os.Stat(path)).Mode(); mode != c.after {
			t.Errorf("a file of mode %v now has %v, want %v", c.before, mode, c.after)
		}
	}
}
