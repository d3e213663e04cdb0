package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// tree is a directory for --from.
type tree struct {
	t   *testing.T
	dir string
}

func newTree(t *testing.T, files map[string]string) tree {
	d := tree{t, t.TempDir()}
	for name, text := range files {
		d.write(name, text)
	}
	return d
}

func (d tree) write(name, text string) {
	check(d.t, os.MkdirAll(filepath.Dir(filepath.Join(d.dir, name)), 0o700))
	check(d.t, os.WriteFile(filepath.Join(d.dir, name), []byte(text), 0o600))
}

func TestAPlanIsReviewedAndRunLater(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	state := map[string]string{"s/1": "a\nb\n", "s/2": "a\nb\n", "s/3": "\x00", "s/4": "caf\xe9\n\x1b[2J\n"}
	c.commitAll(state)
	sh, contents := c.admin(), file(t, []byte("a\nc\n"))
	sh.run(usage, "rollout", contents, "--prefix", "s/", "--id", sh.newID(), "--diff").says("--dry-run")
	sh.run(usage, "rollouts", "plan", contents, "--prefix", "s/", "--objects", names(t, "s/1")).says("--create")
	onlyNew := names(t, "s/5")
	sh.run(ok, "rollouts", "plan", contents, "--prefix", "s/", "--create", "--objects", onlyNew).says("planned: 1 object", "--objects "+onlyNew+" --create")
	all := names(t, "s/1", "s/2", "s/3", "s/4", "s/5")
	planned := sh.run(ok, "rollouts", "plan", contents, "--prefix", "s/", "--diff", "--message", "Use c", "--create", "--objects", all).
		says("change s/1\n@@ -1,2 +1,2 @@\n a\n-b\n+c\n", "change s/2: as s/1\n", "change s/3\nbinary: 1 bytes", "-caf", "create s/5\n", "planned: 5 objects", "5 to commit")
	if planned.said("\x1b") {
		t.Errorf("the diff acts on a terminal: %s", planned)
	}
	c.holds(state)
	id := regexp.MustCompile(`--id (\S+)`).FindStringSubmatch(planned.stderr.String())[1]
	sh.run(ok, "rollouts", "list").says(id+"  s/  20", `  by admin  "Use c"`)
	sh.run(ok, "rollouts", "show", id, "--json").reports(map[string]any{"prefix": "s/", "pending": 5, "author": "admin", "message": "Use c"})

	c.commitAll(map[string]string{"s/2": "hotfix", "s/6": "created later"})
	rollout := []string{"rollout", contents, "--prefix", "s/", "--id", id, "--json"}
	if dry := c.admin().run(ok, append(rollout, "--dry-run", "--diff")...).reports(map[string]any{"unsent": 4, "moved": 1}).
		says(`{"object":"s/1","diff":"@@`); dry.said(`{"object":"s/2"`) {
		t.Errorf("the diff has an object that would not change: %s", dry)
	}
	sh.with("other").run(reused, "rollouts", "plan", "-", "--prefix", "s/", "--id", id).says("other contents")
	c.admin().run(closed, rollout...).reports(map[string]any{"committed": 4, "moved_objects": []string{"s/2"}})
	c.holds(map[string]string{"s/1": "a\nc\n", "s/2": "hotfix", "s/3": "a\nc\n", "s/4": "a\nc\n", "s/5": "a\nc\n", "s/6": "created later"})
}

func TestRolloutFromADirectoryIsASafeApply(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	c.commitAll(map[string]string{"s/1": "same", "s/2": "old", "s/no-file": "old"})
	sh, d := c.admin(), newTree(t, map[string]string{"s/1": "same", "s/2": "new", "s/new/config": "first", "README": "no object"})
	idFile := filepath.Join(t.TempDir(), "id")
	apply := []string{"rollout", "--from", d.dir, "--prefix", "s/", "--id-file", idFile, "--json"}
	sh.run(usage, append(apply, "--verdicts", idFile)...).says("would replace")
	sh.run(failed, apply...).says("nothing was sent", filepath.Join(d.dir, "s/new/config"), "--create")
	sh.run(ok, append(apply, "--create")...).reports(map[string]any{"objects": 2, "committed": 2, "unchanged": 1}).says("skipping 1 object with no file")
	sh.isAt("s/1", 1)

	c.commitAll(map[string]string{"s/1": "hotfix"})
	c.admin().run(closed, apply...).reports(map[string]any{"earlier": 2, "unchanged": 0, "moved_objects": []string{"s/1"}})
	want := map[string]string{"s/1": "hotfix", "s/2": "new", "s/new/config": "first", "s/no-file": "old"}
	c.holds(want)
	for name, text := range map[string]string{"s/1": "edited", "s/no-file": "added", "s/later": "added"} {
		other := newTree(t, map[string]string{"s/1": "same", "s/2": "new", "s/new/config": "first"})
		other.write(name, text)
		sh.run(reused, append(apply, "--from", other.dir, "--create")...).says(name)
	}
	sh.run(reused, append(apply, "--from", newTree(t, map[string]string{"s/1": "same"}).dir)...).says("this run has none")
	c.holds(want)

	d.write("s/1", "hotfix")
	check(t, os.Remove(idFile))
	sh.run(ok, apply...).reports(map[string]any{"outcome": "committed", "objects": 0, "unchanged": 3})
	sh.run(ok, "rollouts", "revert", strings.TrimSpace(textOf(idFile)), "--id-file", idFile+"-back").says("0 reverted")
	sh.run(ok, "delete", "s/2")
	sh.run(ok, append(apply, "--id-file", idFile+"-next")...).says("skipping 1 deleted object", "--create")
}

func TestRolloutTakesTheListThatEnrollTakes(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh := c.admin()
	rollout := func(code int, id string, flags ...string) *command {
		t.Helper()
		return sh.with("first").run(code, append([]string{"rollout", "-", "--prefix", "fleet/", "--id", id}, flags...)...)
	}
	list := []string{"--list", file(t, []byte("\ufeff# east quay\r\na1\r\na2 \r\n\r\na3\r\n")), "--template", "fleet/{name}/config"}
	for _, name := range []string{"fleet//config", "fleet/a2 /config", "fleet/ a2/config", "fleet/a2/", "fleet/../a2", "fleet/a2/config\u200b"} {
		rollout(failed, sh.newID(), "--create", "--objects", names(t, "fleet/a1/config", name)).says("line 2", "empty part")
	}
	rollout(usage, sh.newID(), list[:2]...).says("--template")
	rollout(usage, sh.newID(), append(list, "--template", "fleet/{name}/{site}")...).says("only {name}")
	rollout(usage, sh.newID(), append(list, "--create", "--template", "fleet/*/{name}")...).says("can't have a *")
	rollout(failed, sh.newID(), list...).says("fleet/a1/config", "--create")
	c.holds(map[string]string{})

	id := sh.newID()
	rollout(ok, id, append(list, "--create", "--objects", names(t, "fleet/a2/config"))...).says("1 committed")
	rollout(reused, id, "--create", "--objects", names(t, "fleet/a4/config")).says("a plan never grows")
	rollout(ok, id, list...).says("3 committed (1 earlier)")
	rollout(ok, sh.newID(), "--create", "--list", file(t, []byte("Site,Name\nx,a4\n")), "--column", "Name", "--template", "fleet/{name}/config")
	c.holds(map[string]string{"fleet/a1/config": "first", "fleet/a2/config": "first", "fleet/a3/config": "first", "fleet/a4/config": "first"})
}

// The plan has several pages, and more objects than are unpacked at a time.
func TestALargePlanIsRunShownAndRevertedWhole(t *testing.T) {
	long(t)
	t.Parallel()
	const sites = 40_000
	c := start(t, local.Options{Nodes: 1})
	c.populate(sites)
	sh := c.admin()
	sh.limit = bulkPatience
	id, last := sh.newID(), site(9999) // That name is the last in order.
	rollout := []string{"rollout", file(t, []byte("two")), "--prefix", "site/", "--id", id, "--json"}
	sh.run(ok, append(rollout, "--objects", names(t, site(9998), site(0)))...)
	c.commitAll(map[string]string{last: "hotfix"})
	sh.run(closed, rollout...).reports(map[string]any{"committed": sites - 1, "earlier": 2, "moved_objects": []string{last}})
	c.commitAll(map[string]string{site(1): "hotfix"})
	sh.run(ok, "rollouts", "show", id, "--json").reports(map[string]any{"objects": sites, "silent": sites - 1, "moved": 1})
	sh.run(closed, "rollouts", "revert", id, "--id", sh.newID(), "--json").reports(map[string]any{"reverted": sites - 2, "moved": 1, "may_hold_change": 1}).says(site(1))
	if n := c.sitesAt(c.client(), 3); n != sites-1 {
		t.Errorf("%d sites are at version 3", n)
	}
}
