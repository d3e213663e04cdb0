package e2e

import (
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/testing/local"
)

func TestTheCAIsNotReplacedWhileAnAnchorRunsTheFirstRelease(t *testing.T) {
	t.Parallel()
	released, _ := buildFirstRelease(t)
	dir, installed := t.TempDir(), filepath.Join(t.TempDir(), "ledgerlock")
	first := newShell(t, filepath.Join(dir, profile.AdminFile))
	first.using(released).run(ok, "init", "--dir", dir)
	install(t, released, installed)
	c := launchBinary(t, dir, installed)
	install(t, must(local.Binary()), installed)
	upgraded := append(c.Nodes(), "anchor-1")
	c.each(upgraded, c.Stop)
	c.each(upgraded, c.restart)
	first.run(ok, "status", "--wait", patience.String(), "--strict")
	first.run(failed, "keys", "ca", "rotate").says("nothing has changed", "upgrade anchor-2, anchor-3")
}
