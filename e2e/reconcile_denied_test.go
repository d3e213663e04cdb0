package e2e

import (
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// The command reconcile --acknowledge-loss succeeds without a fence only after the first of these errors.
func TestOpenTellsAReaderFromARevokedWriter(t *testing.T) {
	t.Parallel()
	first := start(t, local.Options{Nodes: 1}).admin()
	reader, writer := first.enroll("reader", "--read", "config"), first.enroll("writer", "--write", "config")
	first.run(ok, "revoke", "writer")
	for profile, onlyReads := range map[string]bool{reader.profile: true, writer.profile: false} {
		_, err := newClient(t, must(ledgerlock.LoadProfile(profile))).Open(patient(t), "config")
		if !errors.Is(err, ledgerlock.ErrDenied) || errors.Is(err, link.ErrMayNotWrite) != onlyReads {
			t.Errorf("%s got %v", profile, err)
		}
	}
}
