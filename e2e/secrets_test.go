//go:build unix

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func hasMode(t *testing.T, path string, want os.FileMode) {
	t.Helper()
	if got := must(os.Stat(path)).Mode().Perm(); got != want {
		t.Errorf("%s has mode %o, not %o", path, got, want)
	}
}

// publicDir returns a directory that every user can enter. TMPDIR may be a private one.
func publicDir(t *testing.T) string {
	t.Helper()
	dir := must(os.MkdirTemp("/tmp", "ledgerlock-public-")) // The parent of t.TempDir is private.
	t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
	check(t, os.Chmod(dir, 0o755))
	return dir
}

func TestSecretsThatEveryoneCanReadAreMadePrivate(t *testing.T) {
	t.Parallel()
	c, public := start(t, local.Options{Nodes: 1}), publicDir(t)
	expose := func(path string) string {
		moved := filepath.Join(public, filepath.Base(path))
		copyFile(t, path, moved)
		check(t, os.Chmod(moved, 0o644))
		check(t, os.Remove(path))
		check(t, os.Symlink(moved, path))
		return moved
	}
	check(t, c.Stop("node-1"))
	secrets := []string{expose(c.Path("ca.key"))}
	for _, name := range []string{"key.pem", "signer-key.pem", "root-keys"} {
		secrets = append(secrets, expose(filepath.Join(c.Path("node-1"), name)))
	}
	certificate := expose(filepath.Join(c.Path("node-1"), "certificate.pem"))
	check(t, c.Restart("node-1"))
	holder := c.admin().enroll("a1", "--write", "a1/")
	secrets = append(secrets, expose(holder.profile))
	holder.with("x").run(ok, "commit", "a1/x", "-").says("is now private")
	for _, path := range secrets {
		hasMode(t, path, 0o640)
	}
	hasMode(t, certificate, 0o644)

	// Nobody else can reach this one, except in a container that mounts it.
	check(t, os.Chmod(public, 0o700))
	check(t, os.Chmod(holder.profile, 0o644))
	holder.commits("a1/x")
	hasMode(t, holder.profile, 0o644)
}
