package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

// reverts keeps the promises of docs/fleet.md and docs/agent.md amid faults. Its agents have joined by a token, and renew every few seconds.
func reverts(r *run) {
	o := r.newOperator(3)
	c := &campaign{operator: o, commands: map[ledgerlock.ID]rolloutRecord{}}
	defer c.stopAgents()
	c.startAgents()
	held, failing := c.agents[0], c.agents[1]

	o.step("rollouts raced by their reverts", func() { o.repeat(c.raceRevert) })
	c.awaitAgents()
	c.hold(held)
	var bad ledgerlock.ID
	o.step("wave with a held file and a failing hook", func() {
		var args []string
		bad, args = c.rollout(failsOn + failing.name)
		c.untilExit(stoppedCode, append(args, "--waves", "3,100%", "--timeout", o.limit().String())...)
		o.until(failing.hasApplied)
	})
	o.step("stopped rollout reverted", func() { c.revert(bad) })
	o.finish()
	c.release(held)
	c.awaitAgents()

	for i, a := range c.agents {
		chain, err := c.chain(a.object())
		r.must(errors.Join(err, checkRollouts(a.object(), chain, c.commands), checkHooks(a.name, a.hooks(), chain)))
		if reached := slices.ContainsFunc(chain, func(v version) bool { return v.id == bad }); reached != (i < 3) {
			r.fail(fmt.Errorf("the rollout stopped after its first wave of three, but %q has the versions %v", a.object(), chain))
		}
	}
}

// The exit codes of a rollout whose ID is closed on some objects, and of one whose wave did not pass.
const (
	closedCode  = 3
	stoppedCode = 6
)

// campaign is an operator who rolls changes out to real agents.
type campaign struct {
	*operator
	agents   []*agentProcess
	commands map[ledgerlock.ID]rolloutRecord
}

// rolloutRecord is what the operator knows of one rollout or revert.
type rolloutRecord struct {
	text    string        // A rollout gives each object this text, and then the object's name.
	reverts ledgerlock.ID // This is the rollout that a revert undoes. Every revert has ended with exit code 0.
}

type version struct {
	id       ledgerlock.ID
	contents string
}

func (c *campaign) newID(record rolloutRecord) (id ledgerlock.ID) {
	c.until(func() (err error) {
		id, err = c.admin.library.NewID(c.ctx)
		return err
	})
	c.commands[id] = record
	return id
}

// rollout returns the arguments of a new rollout, which gives each object contents of its own.
func (c *campaign) rollout(text string) (ledgerlock.ID, []string) {
	id := c.newID(rolloutRecord{text: text})
	from := filepath.Join(c.Dir, "rollouts", id.String())
	for _, a := range c.agents {
		path := filepath.Join(from, a.object())
		c.must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text+","+a.object()), 0o600)))
	}
	return id, []string{"rollout", "--from", from, "--prefix", agentsPrefix, "--id", id.String()}
}

// raceRevert reverts a slow rollout while it runs, and then runs that again, which must change nothing.
func (c *campaign) raceRevert() {
	id, args := c.rollout(fmt.Sprint("change-", len(c.commands)))
	c.insist(slices.Concat([]string{"rollouts", "plan"}, args[1:])...)
	var running sync.WaitGroup
	running.Go(func() { _, _ = c.command(c.ctx, append(args, "--rate", "10")...) }) // The chains show what it has done.
	c.wait(between(c.random, 0, 600*time.Millisecond))
	c.revert(id)
	running.Wait()
	c.until(func() error {
		if _, err := c.command(c.ctx, args...); exitCode(err) != closedCode {
			return err
		}
		return nil
	})
}

// revert kills a revert's first run, and repeats it until it succeeds.
func (c *campaign) revert(rollout ledgerlock.ID) {
	args := []string{"rollouts", "revert", rollout.String(), "--id", c.newID(rolloutRecord{reverts: rollout}).String()}
	c.interrupt(100*time.Millisecond, args...)
	c.insist(args...)
}

func (c *campaign) untilExit(code int, args ...string) {
	c.until(func() error {
		if _, err := c.command(c.ctx, args...); exitCode(err) != code {
			return errors.Join(fmt.Errorf("%s does not exit with code %d", args[0], code), err)
		}
		return nil
	})
}

// exitCode is 0 unless a command has run, and has failed.
func exitCode(err error) int {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return exit.ExitCode()
	}
	return 0
}

func (c *campaign) chain(object string) (chain []version, _ error) {
	ctx, cancel := context.WithTimeout(c.ctx, c.Bound)
	defer cancel()
	head, err := c.admin.library.Head(ctx, object)
	for n := ledgerlock.Version(1); err == nil && n <= head.Version; n++ {
		var value ledgerlock.Value
		value, err = c.admin.library.GetVersion(ctx, object, n)
		chain = append(chain, version{value.Verdict.ID, string(value.Contents)})
	}
	return chain, err
}

// checkRollouts requires a chain to be what the commands asked for. Nobody else has written the object.
func checkRollouts(object string, chain []version, commands map[ledgerlock.ID]rolloutRecord) error {
	reverted := map[ledgerlock.ID]bool{}
	for _, command := range commands {
		reverted[command.reverts] = true
	}
	for i, v := range chain {
		var flaw string
		switch command := commands[v.id]; {
		case slices.ContainsFunc(chain[:i], func(earlier version) bool { return earlier.id == v.id }):
			flaw = "repeats a change"
		case reverted[v.id] && i == len(chain)-1:
			flaw = "is the head, although its revert has succeeded"
		case command.text != "" && v.contents != command.text+","+object:
			flaw = "lacks the contents that its rollout had for the object"
		case command.text == "" && (i < 2 || chain[i-1].id != command.reverts || chain[i-2].contents != v.contents):
			flaw = "does not put back the contents from before the rollout that it reverts"
		default:
			continue
		}
		return fmt.Errorf("version %d of %q %s: %v", i+1, object, flaw, chain)
	}
	return nil
}
