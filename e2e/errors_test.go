package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// hasCode requires text to be one JSON object, of an error with a code.
func (c *command) hasCode(text, want string) {
	c.t.Helper()
	var got struct{ Code, Error string }
	if err := json.Unmarshal([]byte(text), &got); err != nil || got.Code != want || got.Error == "" {
		c.t.Errorf("want one error with the code %s (%v): %s", want, err, c)
	}
}

// failsWith runs a command with --json, and requires an error as its only output.
func (s shell) failsWith(code string, args ...string) {
	s.t.Helper()
	exit := failed
	if code == "usage" {
		exit = usage
	}
	c := s.run(exit, append(args, "--json")...)
	c.hasCode(c.stdout.String(), code)
}

// commands returns the words of every command below one, as the shell's completion finds them.
func (s shell) commands(path ...string) (all [][]string) {
	listed := s.run(ok, append(append([]string{"__complete"}, path...), "")...).stdout.String()
	for _, match := range regexp.MustCompile(`(?m)^([a-z][a-z-]*)\t`).FindAllStringSubmatch(listed, -1) {
		if name := match[1]; name != "help" && name != "completion" {
			command := append(path[:len(path):len(path)], name)
			all = append(append(all, command), s.commands(command...)...)
		}
	}
	return all
}

func TestEveryCommandReportsAUsageErrorInJSON(t *testing.T) {
	t.Parallel()
	sh := newShell(t, "")
	all := sh.commands()
	if len(all) < 50 {
		t.Fatalf("only these commands were found: %v", all)
	}
	for _, command := range all {
		sh.failsWith("usage", append(command, "--no-such-flag")...)
	}
	sh.failsWith("usage", "comit")
	sh.failsWith("usage", "keys")
	sh.failsWith("usage", "get")
	sh.failsWith("usage", "get", "a") // It has no profile.
	sh.failsWith("usage", "get", "a", "--timeout", "soon")
	sh.failsWith("usage", "verify", "-")
	for _, args := range [][]string{{"get"}, {"get", "--json=false"}, {"get", "--", "a", "--json"}} {
		if c := sh.run(usage, args...); c.stdout.String() != "" {
			t.Errorf("JSON was not asked for: %s", c)
		}
	}
}

func TestErrorsHaveStableCodes(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh, dir, ca := c.admin(), t.TempDir(), c.Path("ca.pem")
	site, operator := sh.enroll("site", "--write", "site/"), sh.enroll("olga", "--role", "operator")
	contents, id, missing := file(t, []byte("one")), sh.newID(), filepath.Join(dir, "missing")
	verdict := sh.run(ok, "commit", "a", contents, "--json").stdout.String()
	sh.put("deleted", "one")
	sh.run(ok, "delete", "deleted")

	for _, args := range [][]string{
		{"get", "b"}, {"get", "a", "--version", "9"}, {"get", "deleted"}, {"delete", "b"}, {"audit", "b"},
		{"watch", "a", "--from", "9"}, {"rollouts", "show", id, "--prefix", "b/"},
		{"rollout", contents, "--prefix", "b/", "--id", id}, {"shard", "evidence", "1"}, {"shard", "split", "99"},
	} {
		sh.failsWith("not_found", args...)
	}
	for _, args := range [][]string{
		{"get", "a"}, {"commit", "a", contents}, {"delete", "a"}, {"log", "a"}, {"list", "a"}, {"lookup", "a", id}, {"resolve", "a", id},
		{"reconcile", "a"}, {"watch", "a"}, {"agent", "a", "--file", missing}, {"status"}, {"keys", "rotate"}, {"clients"}, {"revoke", "olga"},
		{"enroll", "x", "--write", "x/", "--out", missing}, {"retention"}, {"shard", "list"}, {"finish-upgrade"}, {"backup", "create", filepath.Join(dir, "backup")},
	} {
		site.failsWith("denied", args...)
	}
	operator.failsWith("denied", "get", "a")
	for _, args := range [][]string{
		{"get", strings.Repeat("x", 600)}, {"commit", "a", file(t, nil)}, {"commit", "a", file(t, make([]byte, 2<<20))}, {"revoke", "admin"},
	} {
		sh.failsWith("invalid", args...)
	}
	sh.with(strings.Replace(verdict, `"version":1`, `"version":2`, 1)).failsWith("bad_proof", "verify", "-", "--ca", ca)
	sh.with("{").failsWith("bad_proof", "verify", "-", "--ca", ca)
	sh.with(verdict).failsWith("bad_proof", "verify", "-", "--ca", ca, "--contents", ca)
	sh.failsWith("file", "commit", "a", missing)
	sh.failsWith("file", "verify", missing, "--ca", ca)
	newShell(t, missing).failsWith("file", "get", "a")
	newShell(t, contents).failsWith("failed", "get", "a")
	sh.failsWith("failed", "init", "--dir", c.Path(""))

	// The result stays the only thing on standard output.
	check(t, c.Kill(c.Anchors()[0]))
	eventually(t, "status misses the anchor", func() bool { return sh.spawn("status", "--strict").code() == failed })
	status := sh.run(failed, "status", "--strict", "--json")
	lines := strings.Split(strings.TrimSpace(status.stderr.String()), "\n")
	if status.hasCode(lines[len(lines)-1], "unhealthy"); !json.Valid([]byte(status.stdout.String())) {
		t.Errorf("the status is not one JSON value: %s", status)
	}

	c.each(c.Nodes(), c.Kill)
	for _, args := range [][]string{
		{"get", "a"}, {"list"}, {"status"}, {"id"}, {"commit", "a", contents},
		{"revoke", "site"}, {"backup", "create", filepath.Join(dir, "backup")},
	} {
		sh.failsWith("unavailable", append(args, "--timeout", "200ms")...)
	}
}

func TestCommandsWithoutAProfilePrintJSON(t *testing.T) {
	t.Parallel()
	sh, dir := newShell(t, ""), t.TempDir()
	var result struct {
		Profile, Request, ID, Line string
		Machines                   []struct{ Name, Address, Folder string }
	}
	for _, args := range [][]string{
		{"init", "--dir", dir}, {"request", "a17", "--key-file", filepath.Join(dir, "key.pem")}, {"keys", "root", "new"},
	} {
		check(t, json.Unmarshal([]byte(sh.run(ok, append(args, "--json")...).stdout.String()), &result))
	}
	must(os.Stat(result.Profile))
	if len(result.Machines) != 6 || !strings.Contains(result.Request, "CERTIFICATE REQUEST") || !strings.HasSuffix(result.Line, "# "+result.ID) {
		t.Errorf("the results are %+v", result)
	}
}
