package e2e

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

// newOpaqueKey returns a key that signs and can't be exported, like one in an HSM.
func newOpaqueKey() crypto.Signer {
	return struct{ crypto.Signer }{must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))}
}

func TestAProgramWithItsOwnSignerIsToldOfItsRenewal(t *testing.T) {
	t.Parallel()
	admin, key := start(t, local.Options{Nodes: 1}).admin(), newOpaqueKey()
	text := must(ledgerlock.Join(patient(t), admin.makesToken().Secret, "a1", key, nil)).Marshal()
	if strings.Contains(string(text), "PRIVATE KEY") {
		t.Fatal("the profile has a private key")
	}
	if _, err := ledgerlock.ParseProfileWithKey(text, newOpaqueKey()); err == nil {
		t.Error("the profile took another key")
	}
	p := must(ledgerlock.ParseProfileWithKey(text, key))
	joined := p.Credentials.Certificate

	admin.run(ok, "issuer", "replace") // Clients then renew as they connect.
	reported := make(chan time.Time, 100)
	client := newClient(t, p, ledgerlock.WithRenewalReports(func(expires time.Time, err error) {
		if err == nil {
			reported <- expires
		}
	}))
	if v := must(client.Put(patient(t), "fleet/a1/config", []byte("one"))); v.Outcome != ledgerlock.Committed {
		t.Fatal(v)
	}
	eventually(t, "a renewal is reported", func() bool { return len(reported) > 0 })
	if expires, now := <-reported, p.Credentials.Current().Certificate; now.Equal(joined) || !expires.Equal(now.NotAfter) {
		t.Errorf("it reported %v, and its certificate is of %v and lasts until %v", expires, now.NotBefore, now.NotAfter)
	}
}
