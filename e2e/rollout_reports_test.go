package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// stopped is the exit code of a rollout whose appliances have failed.
const stopped = 6

// layout names an appliance's configuration and its report.
type layout struct{ config, report, prefix string }

var besideTheConfiguration = layout{"fleet/a%d/config", "fleet/a%d/status", "fleet/"}

// runAgent enrols appliance n with the least rights that it needs. Its check refuses contents that name it.
func (c cluster) runAgent(l layout, n int) *command {
	dir := c.t.TempDir()
	profile, config, report := filepath.Join(dir, "profile"), fmt.Sprintf(l.config, n), fmt.Sprintf(l.report, n)
	c.admin().run(ok, "enroll", fmt.Sprint("a", n), "--read", config, "--write", report, "--open-prefix", "--out", profile)
	agent := newShell(c.t, profile).spawn("agent", config, "--file", filepath.Join(dir, "file"), "--check", fmt.Sprintf("! grep 'bad for a%d'", n), "--report", report)
	client := c.client()
	eventually(c.t, "the agent has reported", func() bool { return must(client.Head(patient(c.t), report)).Version > 0 })
	return agent
}

func (c cluster) configure(l layout, appliances int) {
	all := map[string]string{}
	for n := 1; n <= appliances; n++ {
		all[fmt.Sprintf(l.config, n)] = "old"
	}
	c.commitAll(all)
}

func TestWavesStopForAFailureAndAnyMachineCarriesThemOn(t *testing.T) {
	t.Parallel()
	for name, l := range map[string]layout{"beside": besideTheConfiguration, "elsewhere": {"config/a%d", "reports/%d.json", "config/"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, local.Options{Nodes: 1})
			c.configure(l, 4)
			for n := 1; n <= 4; n++ {
				c.runAgent(l, n)
			}
			id := c.admin().newID()
			rollout := []string{"rollout", file(t, []byte("bad for a2")), "--prefix", l.prefix, "--id", id, "--waves", "1%,50%,100%", "--timeout", patience.String()}
			show := []string{"rollouts", "show", id, "--prefix", l.prefix}
			c.admin().run(ok, append(rollout, "--dry-run")...).says("4 to commit", "objects: 1, 2, 4")
			for range 2 {
				c.admin().run(stopped, append(rollout, "--json")...).says(fmt.Sprintf(`failed: "`+l.config, 2), "exit status 1", `"wave":2`).
					reports(map[string]any{"outcome": "stopped", "objects": 4, "committed": 2, "unsent": 2})
			}
			eventually(t, "the first has applied it", func() bool { return c.admin().run(ok, show...).said("1 applied, 1 failed") })
			c.admin().run(ok, append(show, "--json")...).reports(map[string]any{"objects": 4, "committed": 2, "pending": 2, "applied": 1, "failed": 1, "silent": 0})

			c.admin().run(stopped, append(rollout, "--max-failed", "1")...).says("no appliance of wave 2 has applied")
			c.admin().run(ok, append(rollout, "--max-failed", "1", "--waves", "1,3,100%")...).says("4 committed (2 earlier)", "wave 3 of 3: 3 applied, 1 failed, 0 silent")
			back := c.admin().newID()
			c.admin().run(ok, "rollouts", "revert", id, "--prefix", l.prefix, "--id", back).says("4 reverted")
			eventually(t, "all have applied the revert", func() bool {
				return c.admin().run(ok, "rollouts", "show", back, "--prefix", l.prefix).said("4 applied")
			})
			c.admin().run(ok, append(show, "--list")...).
				says(fmt.Sprintf("committed "+l.config+" applied\n", 1), fmt.Sprintf("committed "+l.config+` failed "the check failed`, 2), "3 applied, 1 failed")
			got := regexp.MustCompile(`\S+T\S+Z`).ReplaceAllString(c.admin().run(ok, "rollouts", "list").stdout.String(), "TIME")
			if want := fmt.Sprintf("%s  %s  TIME  finished  reverts %s  by admin\n%[3]s  %[2]s  TIME  reverted  by admin\n", back, l.prefix, id); got != want {
				t.Errorf("the list is %q, want %q", got, want)
			}
		})
	}
}

func TestWavesDoNotTakeSilenceForSuccess(t *testing.T) {
	t.Parallel()
	c, l := start(t, local.Options{Nodes: 1}), besideTheConfiguration
	c.configure(l, 3)
	id := c.admin().newID()
	rollout := []string{"rollout", file(t, []byte("new")), "--prefix", l.prefix, "--id", id, "--waves", "1,2,100%", "--timeout", "4s"}
	c.admin().run(stopped, append(rollout, "--max-failed", "5")...).says("no appliance has reported", "--report OBJECT", "1 committed")
	c.runAgent(l, 1)
	c.admin().run(stopped, rollout...).says(`silent: "fleet/a2/config"`, "2 committed", "1 applied, 0 failed, 1 silent")
	c.admin().run(ok, "rollouts", "show", id, "--prefix", l.prefix, "--json").reports(map[string]any{"committed": 2, "applied": 1, "silent": 1, "pending": 1})
}

func TestRolloutPassesByReportsUnlessTheyAreNamed(t *testing.T) {
	t.Parallel()
	c, l := start(t, local.Options{Nodes: 1}), besideTheConfiguration
	c.configure(l, 1)
	c.runAgent(l, 1).terminate()
	sh := c.admin()
	report := sh.run(ok, "get", "fleet/a1/status").stdout.String()
	sh.with("new").run(ok, "rollout", "-", "--prefix", "fleet/", "--id", sh.newID()).says("1 committed", "skipping 1 object that agents report to")
	sh.with("new").run(failed, "rollout", "-", "--prefix", "fleet/", "--match", "*/*/status", "--id", sh.newID()).says("agents' reports")
	c.holds(map[string]string{"fleet/a1/config": "new", "fleet/a1/status": report})

	id := sh.newID()
	sh.with("named").run(ok, "rollout", "-", "--prefix", "fleet/", "--objects", names(t, "fleet/a1/status"), "--id", id)
	sh.run(ok, "rollouts", "revert", id, "--prefix", "fleet/", "--id", sh.newID()).says("1 reverted")
	c.holds(map[string]string{"fleet/a1/config": "new", "fleet/a1/status": report})
}

func TestBadWavesAreRefused(t *testing.T) {
	t.Parallel()
	sh := newShell(t, "unused")
	rollout := []string{"rollout", file(t, []byte("new")), "--prefix", "fleet/", "--id", "0199c82c-c000-7000-8000-000000000001"}
	for _, waves := range []string{"", "10%", "1,10,100", "50%,10%,100%", "0%,100%", "1%,,100%", "1%,100%,200%", "100%,5", "NaN%,100%", "-1,100%", "ten"} {
		sh.run(usage, append(rollout, "--waves", waves)...).says("--waves")
	}
	sh.run(usage, append(rollout, "--max-failed", "1")...).says("needs --waves")
	sh.run(usage, append(rollout, "--waves", "100%", "--max-failed", "-1")...).says("negative")
}

func TestAnAgentStatesItsFailureAgainAfterAClonesSuccess(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	a := c.appliance("config")
	a.commit("one")
	a.agent("", "--report", "status", "--check", "false")
	a.reported("1 failed check")
	c.appliance("config").agent("", "--report", "status")
	eventually(t, "the clone has reported, and then the original", func() bool { return must(a.operator.Head(patient(t), "status")).Version == 3 })
	a.reported("1 failed check")
}

func TestNoCommandSendsABundleToAnAgentThatMayBeOld(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh, bundle := c.admin(), newTree(t, map[string]string{"main": "one\n", ".ledgerlock-modes": "0644 /main\n"}).dir
	a1 := sh.enroll("a1", "--write", "fleet/a1/")
	sh.with("first").run(ok, "commit", "fleet/a1/config", "-")
	agent := a1.spawn("agent", "fleet/a1/config", "--file", filepath.Join(t.TempDir(), "file"), "--report", "fleet/a1/status")
	eventually(t, "the agent reports", func() bool { return sh.run(ok, "fleet", "status").said("1 current") })
	agent.terminate()
	report := sh.run(ok, "get", "fleet/a1/status").stdout.String()
	a1.with(regexp.MustCompile(`"level":\d+,`).ReplaceAllString(report, "")).run(ok, "commit", "fleet/a1/status", "-")
	id := sh.newID()
	sh.run(ok, "commit", "fleet/a1/config", bundle, "--id", id) // The node remembers the level of the agent's connection.

	c.each([]string{"node-1"}, c.Kill)
	c.each([]string{"node-1"}, c.restart)
	sh.run(ok, "commit", "fleet/a1/config", bundle, "--id", id)
	sh.run(ok, "fleet", "status").says("may be older than 0.6")
	sh.run(failed, "commit", "fleet/a1/config", bundle).says("nothing was sent", "agent-release=0.6")
	sh.run(failed, "rollout", bundle, "--prefix", "fleet/", "--id", sh.newID()).says("nothing was sent", "agent-release=0.6")
	sh.run(ok, "label", "a1", "agent-release=0.6")
	sh.run(ok, "commit", "fleet/a1/config", bundle)
}
