package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestAnAgentExitsForAProfileOrStateThatCanNeverWork(t *testing.T) {
	t.Parallel()
	c, other := start(t, local.Options{Nodes: 1}), start(t, local.Options{Nodes: 1})
	a := c.appliance("config")
	a.commit("one")
	right, elsewhere := c.AdminProfile().Addresses[0], other.AdminProfile().Addresses[0]
	misdirected := file(t, []byte(strings.ReplaceAll(textOf(c.Path("admin.toml")), right, elsewhere)))
	a.agent("", "--profile", misdirected).willSay("will keep trying").says("wrong certificate").terminate() // A captive portal looks the same.
	a.agent("", "--profile", misdirected, "--timeout", "8s").exits(failed).says("wrong certificate")

	agent := a.agent("")
	a.ran("1=one")
	agent.terminate()
	a.agent("", "--profile", other.Path("admin.toml")).exits(failed).says("belongs to cluster")

	check(t, os.RemoveAll(must(filepath.Glob(filepath.Join(a.state, "agent", "*", "proofs")))[0]))
	a.agent("", "--profile", misdirected).willSay("will keep trying").terminate()
}

func TestANewAgentTakesUpTheRenewalOfAProfileThatHadExpired(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	a := c.appliance("config")
	a.commit("one")
	shelved := c.admin().enroll("shelved", "--read", "config", "--valid-for", "2s")
	outlive(shelved.ownCredentials().Identity.Expires)
	a.profile = shelved.profile
	a.agent("").willSay("will keep trying")
	c.admin().run(ok, "renew", a.profile, "--valid-for", "1h") // By default it would last 2 s again.
	a.ran("1=one")
}

// Without --timeout, each would first seek the cluster for 5 s.
func TestATimeOutCountsFromTheStartOfAnOutage(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	a := c.appliance("config")
	a.commit("one")
	running := []*command{a.agent("", "--timeout", "4s"), a.spawn("watch", "config", "--timeout", "4s").willSay("version 1")}
	a.ran("1=one")
	check(t, c.Kill("node-1"))
	for _, cmd := range append(running, c.appliance("config").agent("", "--timeout", "4s")) {
		if cmd.exits(failed).says("timed out after 4s").said("tried for 5s") {
			t.Errorf("it sought the cluster for longer than its time-out: %s", cmd)
		}
	}
}

func TestAWatchSaysThatItWaitsForAFirstVersion(t *testing.T) {
	t.Parallel()
	sh := start(t, local.Options{Nodes: 1}).admin()
	sh.put("fleet/a1", "one")
	sh.spawn("watch", "fleet/").willSay("ledgerlock list fleet/").says("has no version yet", "no prefix").terminate()
	sh.run(ok, "log", "fleet/").says("has no version", "ledgerlock list fleet/")
	watch := sh.spawn("watch", "fleet/a2", "--count", "1").willSay("has no version yet")
	sh.put("fleet/a2", "one")
	watch.exits(ok).says("version 1")
}
