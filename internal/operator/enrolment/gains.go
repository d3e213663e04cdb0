package enrolment

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// A client that renews by itself gains the rights that its name has been given since it was enrolled. The certificate from an admin's
// renewal takes the place of the one with those rights, so it must have them too.

// renewWithGains is pki.Issuer.Renew with such rights.
func (r *Registrar) renewWithGains(issuer *pki.Issuer, old *pki.Credentials, now, expires time.Time) (*pki.Credentials, error) {
	if !old.Identity.Revocable() || r.reach() != nil {
		return issuer.Renew(old, now, expires)
	}
	issuer = &pki.Issuer{CA: issuer.CA, Key: issuer.Key, Restore: issuer.Restore, Disowned: r.cluster.Value(pb.DisownedValue)}
	if id := old.Identity; id.Role == pki.Client && !id.NoRenewal {
		all, err := r.whole()
		if err != nil {
			return nil, err
		}
		if gained := withGains(all, issuer.CA, old); !id.Covers(gained) {
			gained.Expires = expires
			return issuer.Certify(gained, old.Certificate.PublicKey, now)
		}
	}
	return issuer.Renew(old, now, expires)
}

// withGains returns a certificate's identity with all the rights that its key is known to have got, or would get by renewing.
func withGains(t *register.Table, ca *pki.CA, old *pki.Credentials) pki.Identity {
	id, entry := old.Identity, t.Lookup(old.Identity.Name)
	if entry.Role != pki.Client || entry.Enrolled != id.Enrolled {
		return id
	}
	if t.LetsRenew(&id) && entry.Covers(id) && ca.Issued(old.Certificate) {
		id = id.WithRights(entry.Identity)
	}
	for _, rights := range t.CertifiedRights(id.Name) {
		wider := id.WithRights(rights)
		key := pki.ClientKeyOf(old.Certificate, wider)
		_, got := t.Grant(ca.Key(), key)
		if ca.FormerIssued(old.Certificate) { // The thief could write to the log, but not to the list.
			got, _ = t.FormerClient(ca.Key(), key)
		}
		if got && wider.Role == pki.Client && wider.Covers(id) {
			id = wider
		}
	}
	return id
}
