package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// Admins don't upgrade their commands at the same moment as the nodes, so each release must carry on what the other has begun.
func TestBothReleasesShareRolloutsAndRevocationsDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	released, _ := buildPreviousRelease(t)
	current := must(local.Binary())
	dir, installed := t.TempDir(), filepath.Join(t.TempDir(), "ledgerlock")
	oldAdmin := newShell(t, filepath.Join(dir, profile.AdminFile)).using(released)
	newAdmin := newShell(t, oldAdmin.profile).using(current)
	oldAdmin.run(ok, "init", "--dir", dir)
	install(t, released, installed)
	c := launchBinary(t, dir, installed)
	healthy := func() { newAdmin.run(ok, "status", "--wait", patience.String(), "--strict", "--quick") }
	upgrade := func(machines ...string) {
		install(t, current, installed)
		for _, name := range machines {
			check(t, c.Stop(name))
			check(t, c.Restart(name))
			healthy()
		}
	}
	healthy()
	objects := []string{"site/a", "site/b", "site/c"}
	for _, object := range objects {
		oldAdmin.with("first").run(ok, "commit", object, "-")
	}
	// begin changes one object, and returns the command that would change the others.
	begin := func(admin shell, contents string) (id string, rollout []string) {
		id = admin.newID()
		rollout = []string{"rollout", file(t, []byte(contents)), "--prefix", "site/", "--id", id, "--json"}
		admin.run(ok, append(rollout, "--objects", names(t, objects[0]))...)
		return id, rollout
	}
	finishAndRevert := func(finisher, reverter shell, id string, rollout []string) {
		finisher.run(ok, rollout...).reports(map[string]any{"committed": len(objects), "earlier": 1})
		reverter.run(ok, "rollouts", "revert", id, "--id", reverter.newID(), "--json").reports(map[string]any{"reverted": len(objects)})
		finisher.run(closed, rollout...)
		for _, object := range objects {
			if got := finisher.run(ok, "get", object).stdout.String(); got != "first" {
				t.Errorf("after the revert, %s holds %q", object, got)
			}
		}
	}
	byOld, byNew := oldAdmin.enroll("by-old", "--write", "by-old/"), oldAdmin.enroll("by-new", "--write", "by-new/").using(current)
	byOld.commits("by-old/config")
	byNew.commits("by-new/config")

	id, rollout := begin(oldAdmin, "second")
	nodes := c.Nodes()
	upgrade(slices.Concat(c.Anchors(), nodes[:1])...)
	finishAndRevert(newAdmin, oldAdmin, id, rollout)
	id, rollout = begin(newAdmin, "third")
	finishAndRevert(oldAdmin, newAdmin, id, rollout)

	oldAdmin.run(ok, "revoke", "by-old", "--timeout", patience.String())
	newAdmin.run(ok, "revoke", "by-new", "--timeout", patience.String())
	bothAreShutOut := func() {
		t.Helper()
		newAdmin.run(ok, "revocations").says("by-old", "by-new")
		for _, binary := range []string{released, current} {
			byOld.using(binary).run(failed, "get", "by-old/config").says("revoked")
			byNew.using(binary).run(failed, "get", "by-new/config").says("revoked")
		}
	}
	bothAreShutOut()

	id, rollout = begin(oldAdmin, "fourth")
	upgrade(nodes[1:]...)
	newAdmin.run(ok, "finish-upgrade", "--timeout", patience.String())
	finishAndRevert(newAdmin, newAdmin, id, rollout)
	bothAreShutOut()
}
