package e2e

import (
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock"
)

func TestResumptionRepeatsTheCheckOfRevocation(t *testing.T) {
	t.Parallel()
	c := startMonitored(t)
	profile := must(ledgerlock.ParseProfile(read(c.admin().enroll("a1", "--write", "a1/").profile)))
	profile.Addresses = profile.Addresses[:1]
	client := newClient(t, profile)
	must(client.Put(patient(t), "a1/config", nil))
	c.admin().run(ok, "revoke", "a1")
	eventually(t, "the client has resumed its session", func() bool {
		resumed := c.sum("handshakes_resumed_total") > 0
		if head, err := client.Head(patient(t), "a1/config"); !errors.Is(err, ledgerlock.ErrDenied) {
			t.Fatalf("a revoked client got %v, %v", head, err)
		}
		return resumed
	})
}
