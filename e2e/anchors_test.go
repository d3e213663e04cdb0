package e2e

import (
	"os"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/topology"
	"github.com/ledgerlock/ledgerlock/internal/testing/local"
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

func TestASecondAnchorIsNotReplacedWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	c.each([]string{"node-3", "anchor-1"}, c.Kill)
	c.resize(ok, "anchor", "replace", "anchor-1")
	check(t, c.Restart("anchor-1"))
	c.statusSays("anchor-1: it lacks the record of node-3")

	check(t, c.Kill("anchor-2"))
	c.resize(failed, "anchor", "replace", "anchor-2").says("anchor-1", "node-3", "anchor_budget")
	c.resize(failed, "anchor", "replace", "anchor-2", "--others-intact").says("anchor-1", "node-3", "anchor_budget")
	if len(must(os.ReadDir(c.Path("replaced")))) != 1 {
		t.Error("a refused replacement put the anchor's folder aside")
	}

	c.each([]string{"anchor-2", "node-3"}, c.restart)
	c.flawless()
	check(t, c.Kill("anchor-2"))
	c.resize(ok, "anchor", "replace", "anchor-2")
	check(t, c.Restart("anchor-2"))
	c.flawless()
}

// With five anchors a majority is left, so only the budget stands in the way.
func TestTwoDeadAnchorsOfFiveAreReplacedInTurn(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Anchors: 5})
	ports := must(topology.ReservePorts(1))
	defer ports.Release()
	c.resize(failed, "anchor", "replace", "anchor-1", "--profile", c.Path("admin.toml"), "--dir", t.TempDir()).says("stop anchor-1 first")
	c.each([]string{"anchor-1", "anchor-2"}, c.Kill)
	c.resize(ok, "anchor", "replace", "anchor-1", "--address", ports.Addresses[0])
	c.resize(failed, "anchor", "replace", "anchor-2").says("anchor-1 was replaced", "anchor_budget")
	check(t, c.Restart("anchor-1"))
	eventually(t, "the second is replaced", func() bool { return c.admin().spawn("anchor", "replace", "anchor-2").code() == ok })
	check(t, c.Restart("anchor-2"))
	c.flawless()
}

func TestANodeWhoseAnchorsWereReplacedOverTheBudgetStaysOut(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	check(t, c.Kill("node-3"))
	for _, name := range []string{"anchor-1", "anchor-2"} {
		check(t, c.Kill(name))
		eventually(t, "it is replaced", func() bool { return c.admin().spawn("anchor", "replace", name, "--exceed-budget").code() == ok })
		check(t, c.Restart(name))
		c.statusSays(name + ": it lacks the record of node-3")
	}
	check(t, c.Restart("node-3"))
	c.statusSays("node-3: waiting for its anchors: its record is lost on anchor-1, anchor-2")
	c.admin().with("v1").run(ok, "commit", "object", "-")
}

func TestStatusSaysWhatToTypeAfterAPowerCutWithADeadAnchor(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	c.admin().with("v1").run(ok, "commit", "object", "-")
	c.each(c.Machines(), c.Kill)
	check(t, os.RemoveAll(c.Path("anchor-3")))
	c.each(append(c.Nodes(), "anchor-1", "anchor-2"), c.restart)
	c.statusSays("ledgerlock anchor replace anchor-3 --others-intact")
	c.resize(ok, "anchor", "replace", "anchor-3", "--others-intact")
	check(t, c.Restart("anchor-3"))
	c.flawless()
	c.admin().run(ok, "get", "object").says("v1")
}

func TestInitSaysWhatThreeAnchorsCannotSurvive(t *testing.T) {
	t.Parallel()
	for anchors, warns := range map[string]bool{"3": true, "5": false} {
		if init := newShell(t, "").run(ok, "init", "--dir", t.TempDir(), "--anchors", anchors); init.said("can't survive a power cut") != warns {
			t.Errorf("with %s anchors: %s", anchors, init)
		}
	}
}

func TestFiveAnchorsSurviveAPowerCutWithOneDead(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Anchors: 5})
	c.admin().with("v1").run(ok, "commit", "object", "-")
	c.each(c.Machines(), c.Kill)
	c.each(c.Machines()[1:], c.restart)
	c.admin().run(ok, "get", "object", "--timeout", patience.String()).says("v1")
}
