package enrolment

import (
	"crypto/x509"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// CertificateIn returns the holder's certificate in a profile or a PEM file. It must be from a CA or the one that this has replaced, and may have expired.
// One that claims to be from the cluster's online issuer passes too.
func CertificateIn(path string, ca *pki.CA) (*pki.Credentials, error) {
	return profile.ParseFile(path, func(text []byte) (*pki.Credentials, error) {
		c := &pki.Credentials{CA: ca}
		_, err := profile.ReplaceCertificate(text, func(der []byte) (_ *pki.Credentials, err error) {
			if c.Certificate, err = x509.ParseCertificate(der); err != nil {
				return nil, err
			}
			if _, online := pki.OnlineIdentity(c.Certificate); online && ca.Kindred(c.Certificate) || ca.FormerIssued(c.Certificate) {
				c.Identity, err = pki.IdentityOf(c.Certificate)
			} else {
				c.Identity, err = ca.Check(c.Certificate)
			}
			return c, err
		})
		return c, err
	})
}
