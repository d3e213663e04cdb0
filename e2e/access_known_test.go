package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

// brokenIf returns an error with this text if a promise is broken, and otherwise nil.
func brokenIf(broken bool, text string) error {
	if broken {
		return errors.New(text)
	}
	return nil
}

func TestNoCertificateIsWrittenThatTheRegisterLacks(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin := c.admin()
	alice := admin.enroll("alice", "--role", "admin")
	admin.run(usage, "enroll", "a1", "--write", "fleet/a1/", "--offline", "--out", c.Path("a1.toml")).says("while the cluster runs", "token create")
	check(t, c.Stop("node-1"))
	admin.cannotEnroll("after", "--write", "fleet/after/", "--timeout", "1s").says("only once the running cluster has registered it")
	check(t, c.Restart("node-1"))
	check(t, c.WaitHealthy(patient(t)))

	admin.enroll("before", "--write", "fleet/before/")
	alice.makesToken().refuses("before", "in use")
	admin.cannotEnroll("gateway", "--write", "fleet/a").says("--open-prefix")
}

func TestAClientsGrowthOutlastsARestart(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	a1 := c.admin().enroll("a1", "--write", "a1/")
	c.admin().run(ok, "quota", "a1", "--growth", "4MiB")
	commits := func() bool {
		id := c.admin().newID()
		commit := a1.with(string(make([]byte, 1<<20))).spawn("commit", "a1/x", "-", "--id", id, "--json", "--timeout", patience.String())
		if commit.code() != ok {
			commit.says("growth limit")
		}
		return commit.code() == ok
	}
	eventually(t, "the day's growth is used up", func() bool { return !commits() })
	check(t, c.Stop("node-1"))
	check(t, c.Restart("node-1"))
	check(t, c.WaitHealthy(patient(t)))
	check(t, brokenIf(commits(), "the client has another day's growth"))
}

func TestTheAccessLogDoesNotGrowWhileTheRegisterDoesNot(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	a1 := c.admin().enroll("a1", "--write", "a1/", "--valid-for", "1d")
	size := func() int {
		backup := t.TempDir()
		c.admin().run(ok, "backup", "create", backup)
		return len(read(filepath.Join(backup, "access")))
	}
	before := size()
	for days := range 20 {
		c.admin().run(ok, "renew", a1.profile, "--valid-for", fmt.Sprint(days+2, "d"))
	}
	known.Issue(t, "access-log-only-grows", brokenIf(size() > before+1000, "the log keeps every renewal of one name"))
}
