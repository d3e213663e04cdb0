package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
)

// askForAutoResume gives the anchors' folders the setting of release 0.5.
func (c cluster) askForAutoResume() {
	for _, name := range c.Anchors() {
		path := c.Path(name + "/" + folder.ConfigFile)
		check(c.t, os.WriteFile(path, append(must(os.ReadFile(path)), "auto_resume = true\n"...), 0o600))
	}
}

func TestAnAnchorIgnoresAutoResumeAndSaysSo(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Production: true, Shards: 1})
	v := c.admin().put("object", "v1")
	c.askForAutoResume()
	c.reboot(c.Machines()...)
	c.answersNothing("object", v.ID)
	if log := c.Log("anchor-1"); !strings.Contains(log, "auto_resume has been removed") {
		t.Errorf("anchor-1 does not say that it ignores the setting:\n%s", log)
	}
	c.admin().resume()
	c.admin().put("object", "v2")
	c.resize(usage, "anchor", "replace", "anchor-2", "--auto-resume").says("ledgerlock resume")
}

func TestAReplacedClusterDoesNotResumeWhileItsSuccessorIsOutOfReach(t *testing.T) {
	t.Parallel()
	c, backup := start(t, local.Options{Production: true, Shards: 1}), t.TempDir()
	v := c.admin().put("object", "v1")
	c.admin().run(ok, "backup", "create", backup)
	c.askForAutoResume()
	c.each(c.Machines(), c.PowerOff)
	successor := c.admin().restored("--from", backup, oldClusterIsOff, "--root-keys", c.Path("node-1/root-keys"))
	successor.each(successor.Machines(), successor.PowerOff)
	c.each(c.Machines(), c.restart)
	c.answersNothing("object", v.ID)
	c.admin().run(failed, "resume").says("a restore replaced this cluster")
}
