package e2e

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestRolloutsAndDeletedObjects(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	c.commitAll(map[string]string{"s/1": "old", "s/2": "old", "s/3": "old", "s/4": "old"})
	sh, all := c.admin(), names(t, "s/1", "s/2", "s/3", "s/4")
	rollout := func(code int, id string, flags ...string) *command {
		t.Helper()
		return sh.with("new").run(code, append([]string{"rollout", "-", "--prefix", "s/", "--id", id}, flags...)...)
	}
	sh.run(ok, "delete", "s/1")
	id := sh.newID()
	rollout(ok, id, "--objects", names(t, "s/1", "s/2")).says("1 committed", "skipping 1 deleted object")
	sh.run(ok, "delete", "s/2")
	sh.run(ok, "delete", "s/3")
	rollout(closed, id, "--objects", all, "--json").reports(map[string]any{"committed": 2, "moved_objects": []string{"s/3"}})
	rollout(reused, id, "--objects", all, "--create").says("s/1", "a plan never grows")
	c.holds(map[string]string{"s/4": "new"})
	sh.run(ok, "rollouts", "revert", id, "--id", sh.newID(), "--json").reports(map[string]any{"reverted": 1, "moved": 1})
	c.holds(map[string]string{"s/4": "old"})

	// A revert keeps an object that the rollout has made again, and names it.
	id = sh.newID()
	rollout(ok, id, "--objects", names(t, "s/1"), "--create")
	c.holds(map[string]string{"s/1": "new", "s/4": "old"})
	sh.run(closed, "rollouts", "revert", id, "--prefix", "s/", "--id", sh.newID()).says("0 reverted", `created: "s/1"`)
	c.holds(map[string]string{"s/1": "new", "s/4": "old"})
}

func TestAgentKeepsItsFileWhenTheObjectIsDeleted(t *testing.T) {
	t.Parallel()
	a := start(t, local.Options{Nodes: 1}).appliance("config")
	a.commit("one")
	agent := a.agent("", "--report", "status")
	a.reported("1 applied")
	a.run(ok, "delete", "config")
	a.run(ok, "delete", "status")
	if agent.willSay("was deleted, in version 2").terminate().said("cannot follow") {
		t.Errorf("it took the deletion for trouble: %s", agent)
	}
	a.agent("", "--report", "status").willSay("was deleted, in version 2")
	if textOf(a.file) != "one" {
		t.Errorf("the file holds %q", textOf(a.file))
	}
	a.commit("three")
	a.ran("1=one 3=three")
	a.reported("3 applied, 1 applied")
}
