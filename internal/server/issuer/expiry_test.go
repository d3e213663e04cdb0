package issuer

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAnExpiredKeyGainsNoTimeFromAnotherCertificateOfItsName(t *testing.T) {
	d := newDesk()
	joined := must.Get(d.joins("a"))
	other := joined.Identity
	other.Online, other.Expires = nil, d.now.Add(pki.Lifetime)
	d.Add(register.Entry{Identity: other, Token: d.Lookup("a").Token}) // That is what enroll --joined records.
	d.now = d.now.Add(1000 * time.Hour)

	must.Fail(t, failure(d.renews(joined)), "beyond the grace")
	if repeated := must.Get(d.decide(joined, d.application("a", joined))); repeated.Identity.Expires.After(d.now) {
		t.Error("repeating the join, with a token that has expired, has renewed the certificate")
	}
	homeMade := d.certify(newKey(), decision{id: joined.Identity, ca: d.own.CA.Key(), term: time.Hour}, joined)
	must.Fail(t, failure(d.renews(homeMade)), "beyond the grace")
}
