package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// What the commands have left in a fixture.
const (
	fixtureCommandState = "command-state"
	fixtureAgentDisk    = "agent-disk"
)

// unfinished is the work that a fixture's commands had begun. The first release's fixture has none.
type unfinished struct {
	Untold  string // This ID has committed, but the command could not print its verdict.
	Rollout string // This ID has reached one object of three, and another has had a hotfix since.
	Planned bool   // That rollout has a plan, as from feature level 2 on.
}

// commands leaves an intent of commit, an agent's record, half a rollout and a deletion.
func (a *author) commands() {
	t, sh := a.t, a.admin()
	sh.killBeforeVerdict("command/untold", "untold")
	check(t, local.CopyDir(sh.state, a.Path(fixtureCommandState)))
	a.Unfinished = &unfinished{Untold: a.admin().run(ok, "log", "command/untold", "--json").verdict("committed").ID, Rollout: sh.newID(), Planned: true}

	site := a.cluster.appliance("agent/config")
	site.commit("one")
	agent := site.agent("")
	site.ran("1=one")
	agent.terminate()
	check(t, local.CopyDir(site.disk, a.Path(fixtureAgentDisk)))

	a.commitAll(map[string]string{"fleet/1": "old", "fleet/2": "old", "fleet/3": "old", "command/deleted": "old"})
	a.admin().with("new").run(ok, "rollout", "-", "--prefix", "fleet/", "--id", a.Unfinished.Rollout, "--objects", names(t, "fleet/1"))
	a.commitAll(map[string]string{"fleet/2": "hotfix"})
	a.admin().run(ok, "delete", "command/deleted")
}

// renameRecord renames the folder of an agent's record. That is named after the path of its file, which was another when the fixture was made.
func (a *appliance) renameRecord() {
	records := filepath.Join(a.state, "agent")
	check(a.t, os.Rename(must(filepath.Glob(filepath.Join(records, "*")))[0], filepath.Join(records, fmt.Sprintf("%.12x", sha256.Sum256([]byte(a.file))))))
}

// finish has this build's commands take up the work, and repeat none of it.
func (u *unfinished) finish(c cluster) {
	sh := c.admin()
	sh.state = c.Path(fixtureCommandState)
	sh.with("untold").run(unknown, "commit", "command/untold", "-", "--json").refusesFor(u.Untold)
	sh.with("untold").run(ok, "commit", "command/untold", "-", "--json", "--id", u.Untold).commits(u.Untold, 1)
	sh.isAt("command/untold", 1)
	sh.run(failed, "get", "command/deleted").says("deleted")

	site := c.appliance("agent/config")
	check(c.t, os.Remove(site.disk))
	check(c.t, local.CopyDir(c.Path(fixtureAgentDisk), site.disk))
	site.renameRecord()
	agent := site.agent("", "--report", "agent/report")
	eventually(c.t, "the agent reports that it has version 1", func() bool {
		return strings.Contains(c.admin().run(ok, "list", "agent/").stdout.String(), "agent/report")
	})
	site.commit("two")
	site.ran("2=two")
	agent.terminate()

	rollout := []string{"rollout", "-", "--prefix", "fleet/", "--id", u.Rollout, "--json"}
	c.admin().run(ok, "rollouts", "show", u.Rollout, "--list").says("committed fleet/1", "moved fleet/2", "pending fleet/3")
	if u.Planned {
		c.admin().with("new").run(closed, rollout...).reports(map[string]any{"committed": 2, "earlier": 1, "moved_objects": []string{"fleet/2"}})
	} else {
		c.admin().with("new").run(failed, rollout...).says("new ID")
		c.admin().run(ok, "rollouts", "abort", u.Rollout).says("1 committed, 1 closed, 1 moved")
	}
	c.admin().run(ok, "rollouts", "revert", u.Rollout, "--id", sh.newID())
	for object, want := range map[string]string{"fleet/1": "old", "fleet/2": "hotfix", "fleet/3": "old"} {
		if got := c.admin().run(ok, "get", object).stdout.String(); got != want {
			c.t.Errorf("after the revert %s holds %q, want %q", object, got, want)
		}
	}
}
