package ledgerlock

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

func TestOnlyAnIsolatedClientHasItsOwnVerifier(t *testing.T) {
	t.Parallel()
	issuer, err := pki.NewIssuer(time.Now())
	if err != nil {
		t.Fatal(err)
	}
	shared, own := clientsVerifier(issuer.CA, false), clientsVerifier(issuer.CA, true)
	if clientsVerifier(issuer.CA, false) != shared {
		t.Error("two ordinary clients have different verifiers")
	}
	if own == shared || own == clientsVerifier(issuer.CA, true) {
		t.Error("an isolated client shares its verifier")
	}
}
