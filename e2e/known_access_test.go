package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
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

func TestMisspellingANameOfTheFirstReleaseFails(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	c.unrecorded("stolen", "stolen/")
	known.Issue(t, "revoke-accepts-misspelt-name", c.admin().spawn("revoke", "stoeln").succeeded())
}

func TestARotationListsNoKeyOnTheNetworksWord(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	check(t, c.Stop("node-1"))
	forged := must(must(c.AdminProfile().Issuer()).Issue(pki.Identity{Role: pki.Signer, Name: "node-1"}, time.Now()))
	check(t, os.WriteFile(filepath.Join(c.Path("node-1"), folder.SignerPrefix+folder.CertificateFile), profile.CertificatePEM(forged.Certificate), 0o600))
	check(t, os.WriteFile(filepath.Join(c.Path("node-1"), "signer-key.pem"), profile.KeyPEM(forged.Key), 0o600))
	check(t, c.Restart("node-1"))
	admin := c.adminElsewhere()
	admin.run(ok, "status", "--wait", patience.String(), "--strict")

	rotate := admin.spawn("keys", "ca", "rotate")
	eventually(t, "the command waits for the machines, or has ended", func() bool { return rotate.said("into the folder of") || !rotate.Running() })
	var broken error
	if _, err := must(profile.Load(admin.profile)).Credentials.CA.Check(forged.Certificate); err == nil && rotate.Running() {
		broken = errors.New("the new CA lists a signer that only the network has shown")
	}
	known.Issue(t, "ca-rotation-trusts-the-network", broken)
}

func TestAProfileThatEveryoneCanReadIsRefused(t *testing.T) {
	t.Parallel()
	holder := start(t, local.Options{Nodes: 1}).admin().enroll("a1", "--write", "a1/")
	check(t, os.Chmod(holder.profile, 0o644))
	known.Issue(t, "secrets-stay-exposed", holder.with("x").spawn("commit", "a1/x", "-").succeeded())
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
