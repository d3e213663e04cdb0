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
