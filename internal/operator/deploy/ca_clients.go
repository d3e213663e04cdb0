package deploy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/operator/enrolment"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// The old CA goes on counting only for the clients that the new one lists. Their keys come from the admin's own notes and files,
// and never from the cluster, to which the thief could write. Those that have joined are the exception (ca_joined.go).

// ErrUnlisted means that a rotation would shut out clients of which the admin has no certificate.
var ErrUnlisted = errors.New("the admin has no copy of their certificates")

// takeCensus reads the admin's notes, the certificates that some options name, and the whole access log, for the admin's CA or the former one.
// It also returns the admin's tokens.
func (r *CARotation) takeCensus(ctx context.Context, pool *link.Pool, o RotateOptions, former bool) (_ *clientCensus, tokens []string, _ error) {
	ca := r.Admin.Credentials.CA
	key, signed := ca.Key(), ca.Issued
	if former {
		key, signed = ca.Former, ca.FormerIssued
	}
	notes := enrolment.Notes{Admin: r.Admin}
	noted, tokens, err := notes.Issued(key)
	if err != nil {
		return nil, nil, err
	}
	others, err := notes.IssuedByOthers(key)
	if err != nil {
		return nil, nil, err
	}
	given, err := enrolment.IssuedIn(ctx, o.Clients, ca, func(c *pki.Credentials) bool { return signed(c.Certificate) })
	if err != nil {
		return nil, nil, err
	}
	named, err := notes.Tokens() // The rotation has noted those that it was given.
	if err != nil {
		return nil, nil, err
	}
	tokens = slices.Compact(slices.Sorted(slices.Values(slices.Concat(tokens, named, o.Tokens))))
	c := newClientCensus(key, tokens)
	c.own, c.others, c.hasNotes = issuedByName(append(noted, given...)), issuedByName(others), notes.Exist()
	if c.table.InBulk(func() { err = readAccessLog(ctx, pool, func(change *pb.AccessChange) { c.add(change); r.Progress() }) }); err != nil {
		return nil, nil, err
	}
	if i := slices.IndexFunc(o.Tokens, func(id string) bool { return c.tokens[id] == nil }); i >= 0 { // It may be misspelt.
		return nil, nil, fmt.Errorf("nothing has changed, since the cluster has no token %.20q", o.Tokens[i])
	}
	return c, tokens, nil
}

// Record brings the admins' record up to date, under the admin's present CA.
func (r *CARotation) Record(ctx context.Context) error {
	k := adminrecord.Connect(r.Admin, adminrecord.DefaultTimeout)
	defer k.Pool.Close()
	k.Progress = r.Progress
	return k.Sync(ctx)
}

// tryToRecord is Record in the middle of a command, which must shut a thief out even if the record is out of reach. Its end reports that.
func (r *CARotation) tryToRecord(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, recordGrace)
	defer cancel()
	_ = r.Record(ctx)
	r.Progress()
}

// recordGrace bounds a write to the record on which a command's result does not depend.
const recordGrace = 10 * time.Second

// noteTokens keeps the admin's word for some tokens under its present CA, for the next rotation.
func (r *CARotation) noteTokens(ctx context.Context, tokens []string) error {
	return enrolment.Notes{Admin: r.Admin}.AddTokens(ctx, tokens...)
}

// checkListed refuses to shut out any client.
func (l clientList) checkListed() error {
	if len(l.unlisted) == 0 {
		return nil
	}
	e := l.unlisted[0]
	example := strconv.Quote(e.Name)
	if e.Token != "" {
		example += ", which has joined with token " + e.Token + " and may " + e.Rights()
	}
	return fmt.Errorf("nothing has changed, since this would shut out %d of the register's clients, such as %s: %w", len(l.unlisted), example, ErrUnlisted)
}

// listClients has the cluster keep a new CA's list of some clients.
func listClients(ctx context.Context, pool *link.Pool, issuer *pki.Issuer, keys []pki.ClientKey) error {
	for _, change := range register.ListClients(issuer, keys) {
		change.FormerClients.Tracked = true
		if _, err := manage.AskAccess(ctx, pool, &pb.AccessCall{Call: &pb.AccessCall_Record{Record: change}}); err != nil {
			return fmt.Errorf("cannot store the list of the old CA's clients: %w", err)
		}
	}
	return nil
}

// ListMoreClients completes the list after the rotation: with the former CA's clients that some options name, and with those
// that a node has recorded while it lacked the new CA. It returns the names of the clients that are shut out all the same.
func (r *CARotation) ListMoreClients(ctx context.Context, o RotateOptions) (shutOut []string, _ error) {
	if !r.Admin.Credentials.CA.ListsClients {
		return nil, nil
	}
	pool := connect(r.Admin)
	defer pool.Close()
	census, _, err := r.takeCensus(ctx, pool, o, true)
	if err != nil {
		return nil, err
	}
	ca, l := r.Admin.Credentials.CA.Key(), census.list(time.Now())
	for _, e := range l.unlisted {
		if slices.ContainsFunc(census.recorded[e.Name], func(k claim) bool {
			listed, _ := census.table.FormerClient(ca, k.key)
			return !listed && !e.Revokes(k.terms.Enrolled)
		}) {
			shutOut = append(shutOut, e.Name)
		}
	}
	more := slices.DeleteFunc(l.keys, func(key pki.ClientKey) bool {
		listed, _ := census.table.FormerClient(ca, key)
		return listed
	})
	if len(more) > 0 {
		issuer, err := r.Admin.Issuer()
		if err == nil {
			err = listClients(ctx, pool, issuer, more)
		}
		if err != nil {
			return nil, err
		}
	}
	return shutOut, r.noteTokens(ctx, o.Tokens)
}
