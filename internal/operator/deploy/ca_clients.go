package deploy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// The old CA goes on counting only for the clients that the new one lists. Their keys come from the admin's own notes and files,
// and never from the cluster, to which the thief could write.

// ErrUnlisted means that a rotation would shut out clients of which the admin has no certificate.
var ErrUnlisted = errors.New("the admin has no copy of their certificates")

// ownClients returns the clients' certificates that the admin has noted, and those at some paths.
func (r *CARotation) ownClients(ctx context.Context, paths []string) ([]enrolment.Issued, error) {
	ca := r.Admin.Credentials.CA
	registrar, err := enrolment.OpenRegistrar(r.Admin, func(string, ...any) {})
	if err != nil {
		return nil, err
	}
	noted, err := registrar.Issued()
	if err != nil {
		return nil, err
	}
	given, err := enrolment.IssuedIn(ctx, paths, ca, func(c *pki.Credentials) bool { return ca.Issued(c.Certificate) })
	return append(noted, given...), err
}

// checkListed refuses to shut out the clients that the register has, unless they are revoked or have expired.
// A copy of a certificate that has been revoked, or has fewer rights, is not the one that its client uses.
func checkListed(ctx context.Context, pool *link.Pool, own []enrolment.Issued) error {
	listed := make(map[string][]*pki.Identity, len(own))
	for _, issued := range own {
		listed[issued.Name] = append(listed[issued.Name], issued.Terms)
	}
	count, example, now := 0, "", time.Now()
	for e, err := range pool.Entries(ctx, "", false) {
		if err != nil {
			return err
		}
		served := e.Role == pki.Client && e.Revoked <= e.Enrolled && e.Expires.After(now) || e.Role == "" && e.Connected && (e.Revoked == 0 || e.Unsure)
		current := func(id *pki.Identity) bool {
			return id == nil || e.Role == "" || id.Enrolled >= e.Revoked && id.Covers(e.Identity)
		}
		if served && !slices.ContainsFunc(listed[e.Name], current) {
			if count++; count == 1 {
				example = e.Name
			}
		}
	}
	if count > 0 {
		return fmt.Errorf("nothing has changed, since this would shut out %d of the register's clients, such as %q: %w", count, example, ErrUnlisted)
	}
	return nil
}

// listClients has the cluster keep a new CA's list of some clients.
func listClients(ctx context.Context, pool *link.Pool, issuer *pki.Issuer, clients []enrolment.Issued) error {
	keys := make([]pki.ClientKey, len(clients))
	for i, issued := range clients {
		keys[i] = issued.Key
	}
	for _, change := range register.ListClients(issuer, keys) {
		if _, err := pool.AskAccess(ctx, &pb.AccessCall{Call: &pb.AccessCall_Record{Record: change}}); err != nil {
			return fmt.Errorf("cannot store the list of the old CA's clients: %w", err)
		}
	}
	return nil
}

// ListMoreClients adds the former CA's clients at some paths to the list, after the rotation.
func (r *CARotation) ListMoreClients(ctx context.Context, paths []string) error {
	issuer, err := r.Admin.Issuer()
	if err != nil {
		return err
	}
	clients, err := enrolment.IssuedIn(ctx, paths, issuer.CA, func(c *pki.Credentials) bool { return issuer.CA.FormerIssued(c.Certificate) })
	if err != nil || len(clients) == 0 {
		return err
	}
	pool := connect(r.Admin)
	defer pool.Close()
	return listClients(ctx, pool, issuer, clients)
}
