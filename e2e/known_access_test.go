package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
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

func TestAGatewaysKeptTokenIsNoUseToWhoeverTookItsPort(t *testing.T) {
	t.Parallel()
	admin, tokenFile := start(t, local.Options{Nodes: 1}).admin(), filepath.Join(t.TempDir(), "token")
	first := admin.gateway("127.0.0.1:0", "--token-file", tokenFile)
	first.terminate()
	// This is what a caller sends to a local user who listens on the port while the gateway is down.
	stolen := "Authorization: Bearer " + strings.TrimSpace(textOf(tokenFile))
	var broken error
	if admin.gateway("127.0.0.1:0", "--token-file", tokenFile).curl("/v1/ids", "-X", "POST", "-H", stolen).status == http.StatusOK {
		broken = errors.New("a token that was sent before the restart still opens the gateway")
	}
	known.Issue(t, "gateway-port-can-be-taken", broken)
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
