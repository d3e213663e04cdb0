package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestStatusWaitsForUpToWriteTheProfile(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "dev")
	sh := newShell(t, filepath.Join(dir, "admin.toml"))
	sh.run(failed, "status", "--wait", "200ms").says("admin.toml", "no such file")

	status := sh.spawn("status", "--wait", patience.String())
	eventually(t, "status says what it waits for", func() bool { return status.said("does not exist yet") })
	sh.wrapper = []string{"env", "-C", filepath.Dir(dir)}
	up := sh.spawn("up", "--dir", "dev", "--nodes", "1", "--anchors", "1")
	status.exits(ok)
	eventually(t, "up names the profile in full", func() bool { return up.said("/dev/admin.toml") })
	check(t, up.cmd.Process.Signal(os.Interrupt))
	up.exits(ok)
}

func TestMistakesAreNamed(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh, dir := c.admin(), t.TempDir()
	sh.run(usage, "comit").says("\n  commit\n")
	sh.run(usage, "enroll", "a17", "--write", "fleet/a17/*", "--out", filepath.Join(dir, "a17.toml")).says("leave out the *")
	sh.run(failed, "agent", "a", "--file", filepath.Join(dir, "etc", "app.toml")).says("the directory of", "must exist")
	sh.run(ok, "init", "--help").says("stay (default: for ever)\n")
	if _, err := ledgerlock.LoadProfile(""); fmt.Sprint(err) != "profile: its path is empty" {
		t.Errorf("an unset variable for a path gives %v", err)
	}

	sh.put("a", "one")
	sh.put("a", "two")
	sh.with(sh.run(ok, "log", "a", "--json").stdout.String()).run(failed, "verify", "-", "--ca", c.Path("ca.pem")).says("several verdicts")
}

func TestVerifyReadsWhatPowerShellSaves(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	sh, history := c.admin(), filepath.Join(t.TempDir(), "history")
	sh.put("größe", "one")
	sh.run(ok, "audit", "größe", "--export", history)
	for _, saved := range []string{sh.run(ok, "get", "größe", "--json").stdout.String(), string(must(os.ReadFile(history)))} {
		wide := must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(saved))
		sh.with(wide).run(ok, "verify", "-", "--ca", c.Path("ca.pem")).says(`"größe"`, "version 1")
	}
}
