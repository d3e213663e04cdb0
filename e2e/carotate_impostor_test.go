package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A thief is an admin, and can send a node's address to another machine. The status then shows only names that the owner knows.
func TestARotationListsNoKeyThatAMachinesFolderContradicts(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	admin, leaked := c.adminElsewhere(), must(c.AdminProfile().Issuer())
	own := filepath.Join(filepath.Dir(admin.profile), "node-3")
	check(t, os.Mkdir(own, 0o700))
	const signerFile = folder.SignerPrefix + folder.CertificateFile
	for _, name := range []string{folder.CertificateFile, signerFile} {
		copyFile(t, filepath.Join(c.Path("node-3"), name), filepath.Join(own, name))
	}
	check(t, c.Stop("node-3"))
	forged := must(leaked.Issue(pki.Identity{Role: pki.Signer, Name: "node-3"}, time.Now()))
	check(t, os.WriteFile(filepath.Join(c.Path("node-3"), signerFile), profile.CertificatePEM(forged.Certificate), 0o600))
	check(t, os.WriteFile(filepath.Join(c.Path("node-3"), "signer-key.pem"), profile.KeyPEM(forged.Key), 0o600))
	check(t, c.Restart("node-3"))
	admin.run(ok, "status", "--wait", patience.String(), "--strict")

	before := string(read(admin.profile))
	admin.run(failed, "keys", "ca", "rotate", "--timeout", "20s").says("node-3", "may be an impostor")
	check(t, os.Rename(own, own+".copy"))
	admin.run(failed, "keys", "ca", "rotate", "--timeout", "20s", "--keep", own+".copy").says("node-3", "may be an impostor")
	if string(read(admin.profile)) != before {
		t.Fatal("a rotation that was refused has changed the profile")
	}
}

func TestARotationListsNoKeyOnTheNetworksWord(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 1})
	admin := c.adminElsewhere()
	before := string(read(admin.profile))
	rotate := []string{"keys", "ca", "rotate", "--timeout", "20s"}
	admin.run(failed, rotate...).says("cannot learn the keys of node-1, anchor-1")
	for _, name := range c.Anchors() {
		rotate = append(rotate, "--keep", c.Path(name))
	}
	// The node's own certificate does not vouch for its signer.
	admin.run(failed, append(rotate, "--keep", filepath.Join(c.Path("node-1"), folder.CertificateFile))...).says("cannot learn the keys of node-1,")
	if string(read(admin.profile)) != before {
		t.Fatal("a rotation that was refused has changed the profile")
	}
}
