package e2e

import (
	"os/exec"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func (c cluster) saveAll(names []string) map[string]string {
	saved := map[string]string{}
	for _, name := range names {
		saved[name] = must(c.SaveData(name))
	}
	return saved
}

func TestAClusterThatIsPutBackFromCopiesRefuses(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	putBack := func(saved map[string]string) {
		c.each(c.Machines(), c.PowerOff)
		c.each(c.Machines(), func(name string) error { return c.RestoreData(name, saved[name]) })
	}
	c.admin().with("v1").run(ok, "commit", "object", "-")
	c.each(c.Machines(), c.Kill)
	old := c.saveAll(c.Machines())
	c.each(c.Machines(), c.restart)
	id := c.admin().newID()
	c.admin().with("v2").run(ok, "commit", "object", "-", "--id", id)
	c.each(c.Machines(), c.Kill)
	newest := c.saveAll(c.Machines())

	putBack(old)
	for range 2 { // a restart changes nothing
		c.each(c.Machines(), c.restart)
		c.allAnswer()
		c.admin().run(failed, "resume").says("the data of anchor-1, anchor-2, anchor-3 is a copy", "--moved")
		c.admin().run(unknown, "resolve", "object", id, "--timeout", "2s")
	}

	// The newest data is a copy too, so the admin has to say that it is the newest.
	putBack(newest)
	c.each(c.Machines(), c.restart)
	c.allAnswer()
	c.admin().run(failed, "resume", "--confirm", c.admin().word("--moved")).says("is a copy")
	c.admin().resume("--moved")
	c.flawless()
	c.admin().run(ok, "resolve", "object", id, "--json").verdict("committed")
}

func TestRestartsAndOneRestoredAnchorNeedNoAdmin(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	saved := c.saveAll(c.Anchors())
	for _, name := range c.Anchors() {
		c.admin().with(name).run(ok, "commit", "object", "-")
		c.each(c.Machines(), c.Kill)
		check(t, c.PowerOff(name))
		check(t, c.RestoreData(name, saved[name]))
		check(t, exec.Command("chmod", "-R", "g+r", c.Path("")).Run())
		c.each(c.Machines(), c.restart)
		c.flawless()
	}
}
