package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// reports checks some fields of the command's last line of JSON.
func (c *command) reports(want map[string]any) *command {
	c.t.Helper()
	lines := strings.Split(strings.TrimSpace(c.stdout.String()), "\n")
	var got map[string]any
	check(c.t, json.Unmarshal([]byte(lines[len(lines)-1]), &got))
	for field, value := range want {
		if fmt.Sprint(got[field]) != fmt.Sprint(value) {
			c.t.Fatalf("%s is %v, want %v: %s", field, got[field], value, c)
		}
	}
	return c
}

// commitAll gives each object its contents.
func (c cluster) commitAll(contents map[string]string) {
	c.t.Helper()
	client := c.client()
	for object, text := range contents {
		if v := must(client.Put(patient(c.t), object, []byte(text))); v.Outcome != ledgerlock.Committed {
			c.t.Fatal(v)
		}
	}
}

// holds checks that a listing has exactly these objects, with these contents.
func (c cluster) holds(want map[string]string) {
	c.t.Helper()
	client, got := c.client(), map[string]string{}
	for entry, err := range client.List(patient(c.t), "") {
		check(c.t, err)
		got[entry.Object] = string(must(client.Get(patient(c.t), entry.Object)).Contents)
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		c.t.Fatalf("the cluster holds %q, want %q", got, want)
	}
}

func names(t *testing.T, objects ...string) string {
	return file(t, []byte(strings.Join(objects, "\n")))
}

func TestRolloutThatIsRunAgainDoesNotUndoItsRevert(t *testing.T) {
	t.Parallel()
	const sites = 60
	c := start(t, local.Options{})
	c.populate(sites)
	sh, client := c.admin(), c.client()
	rollout := []string{"rollout", file(t, []byte("bad")), "--prefix", "site/", "--id", sh.newID(), "--json"}
	running := sh.spawn(append(rollout, "--rate", "2")...)
	eventually(t, "a site has changed", func() bool { return c.sitesAt(client, 2) > 0 })
	check(t, running.Kill())
	c.admin().with("one").run(ok, "rollout", "-", "--prefix", "site/", "--id", sh.newID())

	for _, sh := range []shell{sh, c.admin()} {
		n := sh.run(closed, rollout...).says(site(sites - 1)).counts()
		if n.Committed != n.Earlier || n.Closed != sites-n.Committed {
			t.Fatalf("%+v", n)
		}
	}
	for i := range sites {
		if head := must(client.Get(patient(t), site(i))); string(head.Contents) != "one" {
			t.Fatalf("%s holds %q", site(i), head.Contents)
		}
	}
}

func TestRolloutKeepsAHotfixBetweenRuns(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	c.commitAll(map[string]string{"s/eu/1": "old", "s/eu/2": "old", "s/us/1": "old"})
	rollout := []string{"rollout", "-", "--prefix", "s/", "--id", c.admin().newID(), "--json"}
	c.admin().with("new").run(ok, append(rollout, "--objects", names(t, "s/eu/1"))...)
	c.commitAll(map[string]string{"s/eu/2": "hotfix", "s/eu/4": "created later"})

	c.admin().with("edited").run(reused, rollout...).reports(map[string]any{"contents_changed": true})
	c.admin().with("new").run(reused, append(rollout, "--prefix", "s/eu/")...).says(`its prefix is "s/"`)
	c.admin().with("new").run(ok, append(rollout, "--dry-run")...).reports(map[string]any{"unsent": 1, "moved": 1})
	c.admin().with("new").run(closed, rollout...).reports(map[string]any{"committed": 2, "closed": 1, "moved_objects": []string{"s/eu/2"}})
	c.holds(map[string]string{"s/eu/1": "new", "s/eu/2": "hotfix", "s/us/1": "new", "s/eu/4": "created later"})
	if reason := c.admin().run(closed, "lookup", "s/eu/2", rollout[5], "--json").verdict("closed").Closure.Reason; reason != "head_moved" {
		t.Fatalf("the ID was closed as %s", reason)
	}
	c.admin().run(ok, "audit", "--json").reports(map[string]any{"objects": 4})
}

func TestOneApplianceCannotStopARollout(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	c.commitAll(map[string]string{"fleet/a1/config": "old", "fleet/a1/status": "up", "fleet/a2/config": "old"})
	sh, profile := c.admin(), filepath.Join(t.TempDir(), "a1.toml")
	sh.run(ok, "enroll", "a1", "--write", "fleet/a1/", "--rollouts", "--out", profile)
	id, a1 := sh.newID(), newShell(t, profile)
	rollout := []string{"rollout", file(t, []byte("new")), "--prefix", "fleet/", "--id", id, "--json"}
	sh.run(ok, append(rollout, "--objects", names(t, "fleet/a1/config"))...)

	a1.with("applied").run(ok, "commit", "fleet/a1/ack", "-", "--id", id)
	a1.with("applied").run(ok, "commit", "fleet/a1/status", "-", "--id", id)
	a1.with("applied").run(failed, "rollout", "-", "--prefix", "fleet/a1/", "--id", id).says("may not read")
	a1.run(failed, "rollouts", "abort", id).says("may not read")
	sh.run(reused, rollout...).says("fleet/a1/status").counted(rolloutCounts{Outcome: "reused", Objects: 3, Committed: 2, Earlier: 1, Reused: 1})
	c.holds(map[string]string{"fleet/a1/ack": "applied", "fleet/a1/config": "new", "fleet/a1/status": "applied", "fleet/a2/config": "new"})

	sh.run(ok, "rollouts", "revert", id, "--prefix", "fleet/", "--id", sh.newID(), "--json").reports(map[string]any{"reverted": 2})
	c.holds(map[string]string{"fleet/a1/ack": "applied", "fleet/a1/config": "old", "fleet/a1/status": "applied", "fleet/a2/config": "old"})

	early := sh.newID()
	a1.with("first").run(ok, "commit", "fleet/a1/ack", "-", "--id", early)
	sh.with("newer").run(reused, "rollout", "-", "--prefix", "fleet/", "--id", early, "--json").reports(map[string]any{"committed": 3, "reused": 1})
}

func TestRolloutOfAnEmptyFileNeedsItsFlag(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	c.commitAll(map[string]string{"site/1": "old"})
	sh := c.admin()
	for _, path := range []string{file(t, nil), "-", os.DevNull} {
		sh.with("").run(failed, "rollout", path, "--prefix", "site/", "--id", sh.newID()).says("nothing was sent", "--allow-empty")
	}
	c.holds(map[string]string{"site/1": "old"})
	sh.with("").run(ok, "rollout", "-", "--prefix", "site/", "--id", sh.newID(), "--allow-empty")
	c.holds(map[string]string{"site/1": ""})
}

func TestRevertPutsBackEachObjectsOwnVersion(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	c.commitAll(map[string]string{"site/1": "secret 1", "site/2": "secret 2", "site/3": "secret 3", "site/4": "secret 4"})
	sh := c.admin()
	id, back := sh.newID(), sh.newID()
	rollout := []string{"rollout", file(t, []byte("bad")), "--prefix", "site/", "--id", id}
	sh.run(ok, append(rollout, "--create", "--objects", names(t, "site/1", "site/2", "site/3", "site/new"))...)
	c.commitAll(map[string]string{"site/3": "hotfix"})
	sh.run(ok, "rollouts", "show", id, "--prefix", "site/", "--json").reports(map[string]any{"objects": 5, "committed": 4, "pending": 1, "aborted": false})

	sh.run(usage, "rollouts", "revert", id, "--prefix", "site/", "--id", id).says("its own")
	sh.run(failed, "rollouts", "revert", sh.newID(), "--prefix", "site/", "--id", back).says("no rollout")
	revert := []string{"rollouts", "revert", id, "--prefix", "site/", "--id", back, "--json"}
	reverted := map[string]string{"site/1": "secret 1", "site/2": "secret 2", "site/3": "hotfix", "site/4": "secret 4", "site/new": "bad"}
	for range 2 {
		c.admin().run(closed, revert...).says("site/new").reports(map[string]any{"objects": 4, "reverted": 2, "moved": 1, "created": 1})
		sh.run(closed, rollout...)
		c.holds(reverted)
	}
	sh.run(ok, "rollouts", "show", id, "--prefix", "site/", "--json").reports(map[string]any{"committed": 4, "closed": 1, "pending": 0, "aborted": true})
	sh.with("other").run(reused, "rollout", "-", "--prefix", "site/", "--id", back)

	sh.run(ok, "rollouts", "revert", back, "--prefix", "site/", "--id", sh.newID(), "--json").reports(map[string]any{"objects": 2, "reverted": 2})
	sh.run(closed, revert...)
	reverted["site/1"], reverted["site/2"] = "bad", "bad"
	c.holds(reverted)
}

func TestAbortClosesTheIDForEveryLaterRun(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	c.commitAll(map[string]string{"site/1": "old", "site/2": "old", "site/3": "old"})
	sh := c.admin()
	id := sh.newID()
	rollout := []string{"rollout", file(t, []byte("new")), "--prefix", "site/", "--id", id}
	sh.run(ok, append(rollout, "--objects", names(t, "site/1"))...)
	c.commitAll(map[string]string{"site/2": "hotfix"})
	sh.run(ok, "rollouts", "show", id, "--prefix", "site/", "--list").says("committed site/1", "moved site/2", "pending site/3")
	sh.run(failed, "rollouts", "show", sh.newID(), "--prefix", "site/").says("no rollout")
	sh.run(failed, "rollouts", "show", sh.newID()).says("no rollout")
	sh.run(failed, "rollouts", "abort", id, "--prefix", "sight/").says("no object")
	sh.run(usage, "rollouts", "abort", id, "--prefix", "").says("--prefix is empty")
	for range 2 {
		c.admin().run(ok, "rollouts", "abort", id, "--json").reports(map[string]any{"committed": 1, "moved": 1, "closed": 1, "pending": 0})
	}
	sh.run(closed, "lookup", "site/3", id)
	sh.run(closed, rollout...)

	early := sh.newID()
	sh.run(ok, "rollouts", "abort", early).says("none can begin")
	sh.run(closed, append(rollout, "--id", early, "--create", "--objects", names(t, "site/3", "site/new"))...)
	c.holds(map[string]string{"site/1": "new", "site/2": "hotfix", "site/3": "old"})
}

// The first release kept no record: its rollout was a Put with the ID on each object.
func TestRolloutWithNoRecordCanBeReverted(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	old := map[string]string{"site/1": "own 1", "site/2": "own 2", "site/3": "own 3", "site/4": "own 4"}
	c.commitAll(old)
	sh := c.admin()
	id := sh.newID()
	for _, canary := range []string{"site/1", "site/2"} {
		sh.with("bad").run(ok, "commit", canary, "-", "--id", id)
	}
	c.commitAll(map[string]string{"site/3": "hotfix"})
	sh.run(failed, "rollouts", "show", id).says("needs its prefix")
	sh.run(ok, "rollouts", "revert", id, "--prefix", "site/", "--id", sh.newID(), "--json").reports(map[string]any{"reverted": 2})
	sh.with("bad").run(closed, "rollout", "-", "--prefix", "site/", "--id", id)
	old["site/3"] = "hotfix"
	c.holds(old)
}

func TestRolloutFromADirectoryToTheObjectsThatMatch(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	state := map[string]string{"fleet/a/config": "a0", "fleet/a/status": "up", "fleet/b/config": "b0", "fleet/c/config": "c0"}
	c.commitAll(state)
	sh, dir := c.admin(), t.TempDir()
	write := func(object, text string) {
		check(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, object)), 0o700))
		check(t, os.WriteFile(filepath.Join(dir, object), []byte(text), 0o600))
	}
	id := sh.newID()
	rollout := []string{"rollout", "--from", dir, "--prefix", "fleet/", "--match", "fleet/*/config", "--id", id, "--json"}
	write("fleet/a/config", "a1")
	write("fleet/b/config", "b1")
	sh.run(failed, rollout...).says("nothing was sent", "fleet/c/config")
	write("fleet/c/config", "")
	sh.run(failed, rollout...).says("nothing was sent", "fleet/c/config", "--allow-empty")
	sh.run(usage, append(rollout, "--match", "fleet/[")...).says("--match")
	sh.run(usage, append(rollout, "FILE")...)
	c.holds(state)

	write("fleet/c/config", "c1")
	sh.run(ok, append(rollout, "--objects", names(t, "fleet/a/config"))...)
	sh.run(ok, "rollouts", "show", id, "--prefix", "fleet/", "--json").reports(map[string]any{"objects": 3, "committed": 1, "pending": 2})
	write("fleet/b/config", "edited")
	sh.run(reused, rollout...).reports(map[string]any{"committed": 0, "contents_changed": true}).says("fleet/b/config")
	write("fleet/b/config", "b1")
	sh.run(ok, rollout...).reports(map[string]any{"objects": 3, "committed": 3, "earlier": 1})
	c.holds(map[string]string{"fleet/a/config": "a1", "fleet/a/status": "up", "fleet/b/config": "b1", "fleet/c/config": "c1"})
	sh.run(ok, "rollouts", "revert", id, "--prefix", "fleet/", "--id", sh.newID())
	c.holds(state)

	// An appliance may name its objects as it likes, and that neither stops the rollout nor leads to another's file.
	c.commitAll(map[string]string{"fleet/a/../b/config": "mine"})
	sh.run(ok, "rollout", "--from", dir, "--prefix", "fleet/", "--id", sh.newID()).says("skipping 2 objects")
	c.holds(map[string]string{"fleet/a/../b/config": "mine", "fleet/a/config": "a1", "fleet/a/status": "up", "fleet/b/config": "b1", "fleet/c/config": "c1"})
}
