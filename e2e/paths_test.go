package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestDotDotAfterALinkLeadsWhereItDoesForOtherCommands(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	c.commitAll(map[string]string{"site/a": "first"})
	sh, top := c.admin(), t.TempDir()
	for dir, text := range map[string]string{"releases/configs/site": "new", "configs/site": "stale", "releases/7": ""} {
		check(t, os.MkdirAll(filepath.Join(top, dir), 0o700))
		check(t, os.WriteFile(filepath.Join(top, dir, "a"), []byte(text), 0o600))
	}
	check(t, os.Symlink("releases/7", filepath.Join(top, "current")))
	releases := top + "/current/../"

	sh.run(ok, "rollout", "--from", releases+"configs", "--prefix", "site/", "--id", sh.newID())
	c.holds(map[string]string{"site/a": "new"})
	sh.run(ok, "audit", "site/a", "--export", releases+"history")
	sh.run(ok, "enroll", "reader", "--read", "site/", "--out", releases+"reader.toml")
	sh.run(ok, "backup", "create", releases+"backup")
	sh.run(ok, "backup", "verify", releases+"backup")
	for _, name := range []string{"history", "reader.toml", "backup"} {
		_, err := os.Stat(filepath.Join(top, "releases", name))
		check(t, err)
	}
}
