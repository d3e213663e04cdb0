package enrolment

import (
	"context"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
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
	if err := r.reach(); err != nil {
		return nil, fmt.Errorf("the certificate of %s is from a CA that has been replaced, so only the running cluster can bear it out: %w", id, err)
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

// vouch tells the cluster that some keys have new certificates since the CA was replaced. An appliance that has one of them,
// and only a profile of the old CA, can then fetch the new CA from the online issuer, which this starts if need be.
func (r *Registrar) vouch(ctx context.Context, certificates []Issued) error {
	isClients := func(c Issued) bool { return c.Name != "" }
	if !r.admin.Credentials.CA.ListsClients || !slices.ContainsFunc(certificates, isClients) {
		return nil
	}
	issuer, err := r.admin.Issuer()
	if err != nil {
		return err
	}
	all, err := r.whole()
	if err != nil {
		return err
	}
	var keys []pki.ClientKey
	for _, c := range certificates {
		if public, _, ok := c.Subject.Parse(); ok {
			key := pki.RenewedKey(public, c.Name)
			if listed, _ := all.FormerClient(issuer.CA.Key(), key); !listed {
				keys = append(keys, key)
			}
		}
	}
	if len(keys) == 0 {
		return nil
	}
	calls := []*pb.AccessCall{{Call: new(pb.AccessCall_ReplaceIssuer)}} // It names no key, so it replaces none.
	for _, change := range register.ListRenewed(issuer, keys) {
		calls = append(calls, &pb.AccessCall{Call: &pb.AccessCall_Record{Record: change}})
	}
	for _, call := range calls {
		err := r.bounded(ctx, func(ctx context.Context) error {
			_, err := manage.AskAccess(ctx, r.pool, call)
			r.changed = r.changed || !manage.IsRefusal(err)
			return err
		})
		if err != nil {
			return err
		}
	}
	return r.sync(ctx)
}
