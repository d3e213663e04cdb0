package deploy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// The old CA goes on counting only for the clients that the new one lists. Their keys come from the admin's own notes and files,
// and never from the cluster, to which the thief could write. Those that have joined are the exception (ca_joined.go).

// ErrUnlisted means that a rotation would shut out clients of which the admin has no certificate.
var ErrUnlisted = errors.New("the admin has no copy of their certificates")

// ownClients returns the clients that the admin has noted or names, and the tokens. It refuses to shut others out, unless it is forced to.
func (r *CARotation) ownClients(ctx context.Context, pool *link.Pool, o RotateOptions) (own []enrolment.Issued, tokens []string, _ error) {
	ca := r.Admin.Credentials.CA
	registrar, err := enrolment.OpenRegistrar(r.Admin, func(string, ...any) {})
	if err != nil {
		return nil, nil, err
	}
	noted, tokens, err := registrar.Issued()
	if err != nil {
		return nil, nil, err
	}
	given, err := enrolment.IssuedIn(ctx, o.Clients, ca, func(c *pki.Credentials) bool { return ca.Issued(c.Certificate) })
	if err != nil {
		return nil, nil, err
	}
	online, err := readOnlineClients(ctx, pool, ca.Key(), tokens, o.Tokens)
	if err != nil {
		return nil, nil, err
	}
	if own = slices.Concat(noted, given, online.joined()); !o.Force {
		err = checkListed(ctx, pool, own, online.newest)
	}
	return own, append(tokens, o.Tokens...), err
}

// noteTokens keeps the admin's word for some tokens under its present CA, for the next rotation.
func (r *CARotation) noteTokens(ctx context.Context, tokens []string) error {
	registrar, err := enrolment.OpenRegistrar(r.Admin, func(string, ...any) {})
	if err == nil {
		registrar.NoteTokens(ctx, tokens...)
	}
	return err
}

// checkListed refuses to shut out the clients that the register has, unless they are revoked or have expired.
// A copy of a certificate that has been revoked, or has fewer rights, is not the one that its client uses.
// Unlisted has the keys that the online issuer has last recorded, and loses those that are listed.
func checkListed(ctx context.Context, pool *link.Pool, own []enrolment.Issued, unlisted map[string]pki.ClientKey) error {
	listed := make(map[string][]*pki.Identity, len(own))
	for _, issued := range own {
		listed[issued.Name] = append(listed[issued.Name], issued.Terms)
		if unlisted[issued.Name] == issued.Key {
			delete(unlisted, issued.Name)
		}
	}
	count, example, now := 0, "", time.Now()
	for e, err := range pool.Entries(ctx, "", false) {
		if err != nil {
			return err
		}
		served := e.Role == pki.Client && e.Revoked <= e.Enrolled && (e.Renews || e.Expires.After(now)) || e.Role == "" && e.Connected && (e.Revoked == 0 || e.Unsure)
		current := func(id *pki.Identity) bool {
			return id == nil || e.Role == "" || id.Enrolled >= e.Revoked && id.Covers(e.Identity)
		}
		if _, other := unlisted[e.Name]; served && (other && e.Renews || !slices.ContainsFunc(listed[e.Name], current)) {
			if count++; count == 1 {
				if example = strconv.Quote(e.Name); e.Token != "" {
					example += ", which has joined with token " + e.Token
				}
			}
		}
	}
	if count > 0 {
		return fmt.Errorf("nothing has changed, since this would shut out %d of the register's clients, such as %s: %w", count, example, ErrUnlisted)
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

// ListMoreClients adds the former CA's clients that some options name to the list, after the rotation.
func (r *CARotation) ListMoreClients(ctx context.Context, o RotateOptions) error {
	issuer, err := r.Admin.Issuer()
	if err != nil {
		return err
	}
	clients, err := enrolment.IssuedIn(ctx, o.Clients, issuer.CA, func(c *pki.Credentials) bool { return issuer.CA.FormerIssued(c.Certificate) })
	if err != nil || len(clients)+len(o.Tokens) == 0 {
		return err
	}
	pool := connect(r.Admin)
	defer pool.Close()
	online, err := readOnlineClients(ctx, pool, issuer.CA.Former, nil, o.Tokens)
	if err != nil {
		return err
	}
	return errors.Join(listClients(ctx, pool, issuer, append(clients, online.joined()...)), r.noteTokens(ctx, o.Tokens))
}
