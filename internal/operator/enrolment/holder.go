package enrolment

import (
	"crypto/x509"

	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// HolderIn returns whose certificate a file has. That must be from a CA or the one that it has replaced, and may have expired.
func HolderIn(path string, ca *pki.CA) (pki.Identity, error) {
	return profile.ParseFile(path, func(text []byte) (who pki.Identity, err error) {
		_, err = profile.ReplaceCertificate(profile.Text(text), func(der []byte) (*pki.Credentials, error) {
			cert, err := x509.ParseCertificate(der)
			if err != nil {
				return nil, err
			}
			if who, err = ca.Check(cert); ca.FormerIssued(cert) {
				who, err = pki.IdentityOf(cert)
			}
			return &pki.Credentials{Certificate: cert}, err
		})
		return who, err
	})
}
