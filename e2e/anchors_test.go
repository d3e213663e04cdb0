package e2e

import (
	"os"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
)

// statusSays waits until the status has all the phrases at once.
func (c cluster) statusSays(phrases ...string) {
	c.t.Helper()
	eventually(c.t, "the status says "+phrases[0], func() bool {
		status := c.admin().spawn("status")
		status.code()
		for _, phrase := range phrases {
			if !status.said(phrase) {
				return false
			}
		}
		return true
	})
}

func TestAnchorsAreReplacedInTurnWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	v := c.admin().put("object", "v1")
	check(t, c.Kill("node-3"))
	for _, name := range c.Anchors() {
		check(t, c.PowerOff(name))
		eventually(t, "it is replaced", func() bool { return c.admin().spawn("anchor", "replace", name).code() == ok })
		check(t, c.Restart(name))
		c.awaitWarm()
	}
	c.each(c.Nodes(), c.restart)
	c.flawless()
	c.admin().run(ok, "resolve", "object", v.ID)
}

func TestAnAnchorIsReplacedOnlyIfTheOthersCanFillIt(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	c.resize(failed, "anchor", "replace", "anchor-1", "--profile", c.Path("admin.toml"), "--dir", t.TempDir()).says("stop anchor-1 first")
	c.each([]string{"anchor-1", "anchor-2"}, c.PowerOff)
	c.statusSays("Start anchor-1, anchor-2")
	c.resize(failed, "anchor", "replace", "anchor-2").says("mend those first")
	if _, err := os.Stat(c.Path("replaced")); err == nil {
		t.Error("a refused replacement put the anchor's folder aside")
	}
}

func TestTwoDeadAnchorsOfFiveAreReplaced(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Anchors: 5})
	ports := must(topology.ReservePorts(1))
	defer ports.Release()
	c.each([]string{"anchor-1", "anchor-2"}, c.PowerOff)
	c.resize(ok, "anchor", "replace", "anchor-1", "--address", ports.Addresses[0])
	check(t, c.Restart("anchor-1"))
	eventually(t, "the second is replaced", func() bool { return c.admin().spawn("anchor", "replace", "anchor-2").code() == ok })
	check(t, c.Restart("anchor-2"))
	c.flawless()
	c.admin().run(ok, "log", "--admin").says("admin  moved  anchor-1", "admin  replaced_anchor  anchor-1", "admin  replaced_anchor  anchor-2")
}

func TestInitSaysWhatThreeAnchorsCannotSurvive(t *testing.T) {
	t.Parallel()
	for anchors, warns := range map[string]bool{"3": true, "5": false} {
		if init := newShell(t, "").run(ok, "init", "--dir", t.TempDir(), "--anchors", anchors); init.said("can't survive another anchor's reboot") != warns {
			t.Errorf("with %s anchors: %s", anchors, init)
		}
	}
}

func TestFiveAnchorsSurviveAPowerCutWithOneDead(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Anchors: 5})
	c.admin().with("v1").run(ok, "commit", "object", "-")
	c.each(c.Machines(), c.PowerOff)
	c.each(c.Machines()[1:], c.restart)
	c.admin().resume()
	c.admin().run(ok, "get", "object", "--timeout", patience.String()).says("v1")
}
