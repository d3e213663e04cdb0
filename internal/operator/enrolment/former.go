package enrolment

import (
	"crypto/x509"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// renewable returns the credentials in a certificate that may be renewed. One of the former CA may be a thief's work,
// so the register must agree with it. Only a client of the first release may have no entry.
func (r *Registrar) renewable(ca *pki.CA, der []byte) (*pki.Credentials, error) {
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	id, err := pki.IdentityOf(cert)
	if err != nil || !ca.FormerIssued(cert) || id.Role == pki.Anchor {
		return pki.NewCredentials(ca, der, nil)
	}
	if id.Role == pki.Node || id.Role == pki.Signer {
		return nil, fmt.Errorf("a new certificate for %s would shut out the former CA's clients: keys ca retire makes it", id)
	}
	if r.ClusterIsDown {
		return nil, fmt.Errorf("the certificate of %s is from a CA that has been replaced, so only the running cluster can bear it out", id)
	}
	all, err := r.whole()
	if err != nil {
		return nil, err
	}
	entry := all.Lookup(id.Name)
	known := entry.Role != ""
	if !id.Revocable() || known && (id.Enrolled > entry.Enrolled || !entry.Covers(id)) || !known && id.Role != pki.Client {
		return nil, fmt.Errorf("the certificate of %s is from a CA that has been replaced, and the register does not bear it out: enroll the name again", id)
	}
	return &pki.Credentials{CA: ca, Certificate: cert, Identity: id}, nil
}
