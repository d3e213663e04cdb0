package faults

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

const (
	agentCount   = 5
	agentsPrefix = "agents/"
	// An agent's hook fails on contents that start with this text and its name.
	failsOn = "fails-on-"
	// techniciansEdit is what a held file is changed to.
	techniciansEdit = "edited"
)

// agentProcess is a real agent, whose hook writes down each of its runs.
type agentProcess struct {
	name, dir string
	process   *local.Process
	wanted    hookRun // This is the head that awaitAgents last read.
}

// hookRun is what the file held when the hook ran.
type hookRun struct {
	version  int
	contents string
}

func (a *agentProcess) object() string { return agentsPrefix + a.name + "/config" }

func (a *agentProcess) path(name string) string { return filepath.Join(a.dir, name) }

// file returns the kept file's contents, which are empty until the agent has made it.
func (a *agentProcess) file() string {
	contents, _ := os.ReadFile(a.path("file"))
	return string(contents)
}

func (a *agentProcess) hooks() (runs []hookRun) {
	lines, _ := os.ReadFile(a.path("hooks")) // The first run makes the file.
	for line := range strings.Lines(string(lines)) {
		var run hookRun
		_, _ = fmt.Sscan(line, &run.version, &run.contents) // A broken line is no version, which checkHooks reports.
		runs = append(runs, run)
	}
	return runs
}

// hasApplied requires the file to hold the wanted version, and the hook's last run to have been on that.
func (a *agentProcess) hasApplied() error {
	if runs, file := a.hooks(), a.file(); file != a.wanted.contents || len(runs) == 0 || runs[len(runs)-1] != a.wanted {
		return fmt.Errorf("agent %s should have applied %v, but its file has %q, and its hook has run on %v", a.name, a.wanted, file, runs)
	}
	return nil
}

// startAgents follows the steps of docs/fleet.md.
func (c *campaign) startAgents() {
	for i := range agentCount {
		name := fmt.Sprint("agent-", i)
		c.agents = append(c.agents, &agentProcess{name: name, dir: filepath.Join(c.Dir, name)})
	}
	_, create := c.rollout("first")
	c.ask(append(create, "--create")...)
	c.ask("issuer", "grace", "1h")
	token := c.insist("token", "create", "--write", agentsPrefix+"{name}/", "--uses", fmt.Sprint(agentCount), "--valid-for", "4s")
	for _, a := range c.agents {
		c.must(os.Mkdir(a.dir, 0o700))
		c.insist("join", a.name, "--token", strings.TrimSpace(string(token)), "--out", a.path("profile.toml"))
		hook := `echo "$LEDGERLOCK_VERSION $(cat "$LEDGERLOCK_FILE")" >> "$HOOKS"; ! grep -q ` + failsOn + a.name + ` "$LEDGERLOCK_FILE"`
		cmd := exec.Command(c.Binary, "agent", a.object(), "--profile", a.path("profile.toml"), "--state", a.path("state"),
			"--file", a.path("file"), "--exec", hook, "--report", agentsPrefix+a.name+"/status", "--heartbeat", "1s")
		cmd.Env = append(os.Environ(), "HOOKS="+a.path("hooks"))
		var err error
		a.process, err = local.Spawn(cmd)
		c.must(err)
	}
}

func (c *campaign) stopAgents() {
	for _, a := range c.agents {
		if a.process != nil {
			c.must(a.process.Kill())
		}
	}
}

// awaitAgents waits until each agent has applied its object's head.
func (c *campaign) awaitAgents() {
	for _, a := range c.agents {
		c.until(func() error {
			ctx, cancel := context.WithTimeout(c.ctx, usualTimeout)
			defer cancel()
			head, err := c.admin.library.Get(ctx, a.object())
			if err != nil {
				return err
			}
			a.wanted = hookRun{int(head.Head().Version), string(head.Contents)}
			return a.hasApplied()
		})
	}
}

func (c *campaign) hold(a *agentProcess) {
	c.do("local", "hold", a.path("file"))
	c.must(os.WriteFile(a.path("file"), []byte(techniciansEdit), 0o600))
}

func (c *campaign) release(a *agentProcess) {
	if file := a.file(); file != techniciansEdit {
		c.fail(fmt.Errorf("agent %s has written %q to a file that was held", a.name, file))
	}
	c.do("local", "release", a.path("file"))
}

// checkHooks requires each run of a hook to be on a committed version. Only a failure may lead back, and only to the last good version.
func checkHooks(name string, runs []hookRun, chain []version) error {
	var last, good int
	for _, run := range runs {
		switch {
		case run.version < 1 || run.version > len(chain) || chain[run.version-1].contents != run.contents:
			return fmt.Errorf("the hook of %s has run on %v, which is not among the versions %v", name, run, chain)
		case run.version < last && run.version != good:
			return fmt.Errorf("%s went back to version %d, but its last good one was %d: %v", name, run.version, good, runs)
		case !strings.HasPrefix(run.contents, failsOn+name):
			good = run.version
		}
		last = run.version
	}
	return nil
}
