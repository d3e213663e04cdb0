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
