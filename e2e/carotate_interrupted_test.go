package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestARotationThatCannotWriteItsFilesEndsNoToken(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	token := c.admin().makesToken()
	check(t, os.MkdirAll(c.Path("admin.toml.former/in-the-way"), 0o700))
	c.admin().run(failed, "keys", "ca", "rotate")
	token.joins("a1")
	if c.admin().run(ok, "log", "--admin").said("rotated_ca") {
		t.Error("the admin log has a rotation that never happened")
	}
}

// stopsWaiting runs a step of a CA's replacement until it waits for an anchor that is down.
func (c cluster) stopsWaiting(step ...string) {
	check(c.t, c.Kill("anchor-3"))
	waiting := c.admin().spawn(append([]string{"keys", "ca"}, step...)...)
	waiting.willSay("into the folder of")
	check(c.t, waiting.Kill())
	waiting.code()
}

func TestARestoreKeepsTheJoinedAppliancesThoughTheRotationStillWaited(t *testing.T) {
	t.Parallel()
	c, backup := start(t, local.Options{Nodes: 1}), t.TempDir()
	a1 := c.admin().makesToken().joins("a1")
	c.admin().run(ok, "backup", "create", backup)
	c.stopsWaiting("rotate")
	c.each([]string{"node-1", "anchor-1", "anchor-2"}, c.Kill)
	restored := c.admin().restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--nodes", "1")
	a1.at(restored).run(ok, "renew", "--self")
	restored.admin().run(ok, "keys", "ca", "rotate").says("replaced already")
	a1.at(restored).run(ok, "renew", "--self")
}

func TestARestoreRefusesARetiredCAThoughTheRetirementStillWaited(t *testing.T) {
	t.Parallel()
	c, backup := start(t, local.Options{Nodes: 1}), t.TempDir()
	stolen := c.admin().makesToken().joins("a1")
	c.admin().run(ok, "keys", "ca", "rotate")
	c.stopsWaiting("retire", "--force")
	c.admin().run(ok, "backup", "create", backup)
	c.each([]string{"node-1", "anchor-1", "anchor-2"}, c.Kill)
	stolen.at(c.admin().restored("--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--nodes", "1")).failsWith("denied", "renew", "--self")
}

// restoreFromBeforeRetiring retires the CA, kills some machines, and restores from an earlier backup, with the record or without.
func (c cluster) restoreFromBeforeRetiring(killed []string, flags ...string) (restored cluster, stolen shell) {
	backup := c.t.TempDir()
	stolen = c.admin().makesToken().joins("a1")
	c.admin().run(ok, "keys", "ca", "rotate")
	c.admin().run(ok, "backup", "create", backup)
	offSite := c.adminElsewhere()
	c.admin().run(ok, "keys", "ca", "retire", "--force")
	c.each(killed, c.Kill)
	if slices.Contains(flags, recordIsLost) {
		c.loseRecord()
	}
	return offSite.restoredAsItIs(append(flags, "--from", backup, "--root-keys", c.Path("node-1/root-keys"), "--nodes", "1")...), stolen
}

func TestARestoreTakesARetirementOfTheCAFromTheRecord(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	restored, stolen := c.restoreFromBeforeRetiring(c.Machines())
	restored.confirmAccess()
	stolen.at(restored).failsWith("denied", "renew", "--self")
}

func TestARestoreTakesARetirementOfTheCAFromTheOldAnchors(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	restored, stolen := c.restoreFromBeforeRetiring(c.Nodes(), recordIsLost)
	restored.confirmAccess()
	stolen.at(restored).failsWith("denied", "renew", "--self")
}

func TestARestoreThatLacksARetirementOfTheCASaysSo(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	restored, stolen := c.restoreFromBeforeRetiring(c.Machines(), recordIsLost)
	if !must(restored.client().Admin().Access(patient(t))).Unconfirmed {
		t.Fatal("the restore has not noticed that a change is missing")
	}
	restored.admin().run(ok, "keys", "ca", "status").says("not retired")
	restored.admin().run(ok, "keys", "ca", "retire", "--force")
	restored.confirmAccess()
	stolen.at(restored).failsWith("denied", "renew", "--self")
}

func TestARunningAgentTakesUpTheProfileOfANewCA(t *testing.T) {
	long(t)
	t.Parallel()
	admin, config := start(t, local.Options{Nodes: 1}).admin(), filepath.Join(t.TempDir(), "config")
	a1 := admin.enroll("a1", "--write", "a1/")
	admin.put("a1/config", "v1")
	a1.spawn("agent", "a1/config", "--file", config)
	eventually(t, "the agent installs a version", func() bool { return textOf(config) == "v1" })
	admin.run(ok, "keys", "ca", "rotate")
	admin.run(ok, "renew", a1.profile)
	eventually(t, "the old CA is retired", func() bool { return admin.spawn("keys", "ca", "retire").code() == ok })
}
