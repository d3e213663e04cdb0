package e2e

import (
	"os"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/local"
)

func TestAURLIsRefusedInPlaceOfAPath(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{})
	sh, good := c.admin(), t.TempDir()
	const url = "s3://bucket/monday"
	sh.run(ok, "backup", "create", good)
	for _, line := range [][]string{
		{"backup", "create", url},
		{"backup", "verify", url},
		{"backup", "combine", url, good, good},
		{"backup", "combine", t.TempDir(), good, url},
		{"backup", "seed", good, url},
		{"accept-loss", "1", "--from", url},
		{"restore", "--from", good, "--dir", url, "--root-keys", "root-keys"},
		{"init", "--dir", url},
		{"enroll", "reader", "--read", "site/", "--out", url},
		{"audit", "site/a", "--export", url},
		{"get", "site/a", "--state", url},
		{"commit", "site/a", url},
		{"renew", good, url},
	} {
		sh.run(usage, line...).says("is a URL")
	}
	if _, err := os.Stat("s3:"); err == nil {
		t.Error("a command has made the directory s3:")
	}
	sh.run(failed, "get", url).says("no version") // An object's name may be anything.
}
