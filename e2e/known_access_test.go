package e2e

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/local"
)

// succeeded returns an error if a command that should have been refused exits 0.
func (c *command) succeeded() error {
	if c.code() != ok {
		return nil
	}
	return fmt.Errorf("exit code 0: %s", c)
}

func TestAReplacedCAIssuesNoNewClient(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	old := c.adminElsewhere()
	c.admin().run(ok, "keys", "ca", "rotate")
	late := old.enroll("a1", "--write", "a1/", "--offline")
	known.Issue(t, "ca-rotation-trusts-the-network", late.with("x").spawn("commit", "a1/x", "-").succeeded())
}

func TestARemovedNodesFolderHasNoRootKey(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 4})
	c.admin().run(ok, "node", "remove", "node-4", "--timeout", patience.String())
	var broken error
	if keys, err := profile.ParseFile(filepath.Join(c.Path("node-4"), folder.RootKeysFile), folder.ParseRootKeys); err == nil {
		broken = fmt.Errorf("the removed node's folder has %d root keys", len(keys))
	}
	known.Issue(t, "secrets-stay-exposed", broken)
}
