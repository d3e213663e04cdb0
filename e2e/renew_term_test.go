package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
)

func TestARenewedCertificateLastsAsLongAsItDid(t *testing.T) {
	t.Parallel()
	dir, profiles := t.TempDir(), t.TempDir()
	admin := newShell(t, filepath.Join(dir, profile.AdminFile))
	admin.run(ok, "init", "--dir", dir)
	terms := map[string]time.Duration{"2160h": 2160 * time.Hour, "12h": 12 * time.Hour}
	for name := range terms {
		admin.run(ok, "enroll", "a"+name, "--write", "a/", "--valid-for", name, "--out", filepath.Join(profiles, name+".toml"), "--offline")
	}
	admin.run(ok, "renew", profiles)
	for name, term := range terms {
		left := time.Until(must(ledgerlock.LoadProfile(filepath.Join(profiles, name+".toml"))).Credentials.Certificate.NotAfter)
		if left > term || left < term-time.Hour {
			t.Errorf("a certificate of %s now has %s left", term, left)
		}
	}
}
