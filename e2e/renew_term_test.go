package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

func TestARenewedCertificateLastsAsLongAsItDid(t *testing.T) {
	t.Parallel()
	c, profiles := start(t, local.Options{Nodes: 1}), t.TempDir()
	admin := c.admin()
	terms := map[string]time.Duration{"2160h": 2160 * time.Hour, "12h": 12 * time.Hour}
	for name := range terms {
		admin.run(ok, "enroll", "a"+name, "--write", "a/", "--valid-for", name, "--out", filepath.Join(profiles, name+".toml"))
	}
	c.each(c.Machines(), c.Kill)
	admin.run(ok, "renew", profiles).says("the cluster can't be asked")
	for name, term := range terms {
		left := time.Until(must(ledgerlock.LoadProfile(filepath.Join(profiles, name+".toml"))).Credentials.Certificate.NotAfter)
		if left > term || left < term-time.Hour {
			t.Errorf("a certificate of %s now has %s left", term, left)
		}
	}
}

func TestRenewNeedsNeitherAClusterThatServesNorItsRecord(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Nodes: 3, Shards: 1})
	a1 := c.admin().enroll("a1", "--write", "a1/", "--valid-for", "1d")
	renews := func(flags ...string) {
		t.Helper()
		before := a1.ownCredentials().Identity.Expires
		c.admin().run(ok, append([]string{"renew", a1.profile}, flags...)...).says("the cluster can't be asked")
		if !a1.ownCredentials().Identity.Expires.After(before) {
			t.Error("the certificate expires no later")
		}
	}
	c.unmountRecord()
	renews("--valid-for", "2d")
	c.each(c.Nodes()[1:], c.Kill)
	renews("--valid-for", "3d", "--timeout", "2s")
}

// Release 0.5 gave a copy the new CA's certificate, and told the cluster nothing.
func TestRenewingACopyThatHasTheNewCALetsItsApplianceReturn(t *testing.T) {
	t.Parallel()
	admin := start(t, local.Options{Nodes: 1}).admin()
	a1 := admin.enroll("a1", "--write", "a1/")
	admin.run(ok, "keys", "ca", "rotate")
	copied := must(ledgerlock.LoadProfile(a1.profile))
	key := copied.Credentials.Key
	copied.Credentials = must(must(must(ledgerlock.LoadProfile(admin.profile)).Issuer()).Certify(copied.Credentials.Identity, key.Public(), time.Now()))
	copied.Credentials.Key = key
	admin.run(ok, "keys", "ca", "retire", "--force")
	admin.run(ok, "renew", file(t, copied.Marshal()))
	a1.commits("a1/x")
}
