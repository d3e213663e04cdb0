package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Issuer describes the online issuer, which certifies the clients that join or renew.
type Issuer struct {
	// Key is the ID of its newest key. It is empty until an admin has made a token, set the grace or allowed renewals.
	Key string `json:"key"`
	// Earlier are the IDs of the other keys whose certificates count.
	Earlier []string `json:"earlier_keys"`
	// GraceSeconds is how long after its expiry a certificate may be renewed.
	GraceSeconds int64 `json:"grace_seconds"`
	// Allowed are the patterns of the names of the enrolled clients that may renew by themselves.
	Allowed []string `json:"allowed"`
}

func issuerOf(reply *pb.AccessReply) Issuer {
	i := Issuer{Earlier: []string{}, GraceSeconds: reply.GetIssuer().GetGrace().GetMs() / 1000}
	i.Allowed = append([]string{}, reply.GetIssuer().GetRenewers().GetPatterns()...)
	for _, key := range reply.GetIssuer().GetKeys() {
		if i.Key != "" {
			i.Earlier = append(i.Earlier, i.Key)
		}
		i.Key = pki.KeyID(key)
	}
	return i
}

func newestKey(reply *pb.AccessReply) []byte {
	if keys := reply.GetIssuer().GetKeys(); len(keys) > 0 {
		return keys[len(keys)-1]
	}
	return nil
}

// Issuer returns the state of the online issuer.
func (c *Client) Issuer(ctx context.Context) (Issuer, error) {
	reply, err := manage.AskAccess(ctx, c.pool, new(pb.AccessCall))
	return issuerOf(reply), err
}

// SetGrace lets a client renew for so long after its certificate has expired, even if that was before this call.
// It starts the online issuer if there is none.
func (c *Client) SetGrace(ctx context.Context, grace time.Duration) (Issuer, error) {
	reply, err := manage.AskAccess(ctx, c.pool, new(pb.AccessCall))
	// The revision keeps a copy of the request that arrives late from undoing a later call.
	for err == nil && (reply.Issuer.GetGrace().GetMs() != grace.Milliseconds() || newestKey(reply) == nil) {
		next := &pb.Grace{Ms: grace.Milliseconds(), Revision: reply.Issuer.GetGrace().GetRevision() + 1}
		reply, err = manage.ChangeAccess(ctx, c.pool, &pb.AccessCall{Call: &pb.AccessCall_Grace{Grace: next}})
	}
	return issuerOf(reply), c.recorded(ctx, err)
}

// AllowRenewal lets the enrolled clients whose names match some patterns renew by themselves, and no other enrolled ones.
// Their access then ends only with a revocation. The patterns are as for [path.Match]. It starts the online issuer if need be.
func (c *Client) AllowRenewal(ctx context.Context, patterns []string) (Issuer, error) {
	if err := register.CheckRenewers(patterns); err != nil {
		return Issuer{}, fmt.Errorf("%w: %w", link.ErrInvalid, err)
	}
	reply, err := manage.AskAccess(ctx, c.pool, new(pb.AccessCall))
	for err == nil && !slices.Equal(reply.Issuer.GetRenewers().GetPatterns(), patterns) {
		next := &pb.Renewers{Patterns: patterns, Revision: reply.Issuer.GetRenewers().GetRevision() + 1}
		reply, err = manage.ChangeAccess(ctx, c.pool, &pb.AccessCall{Call: &pb.AccessCall_Renewers{Renewers: next}})
	}
	return issuerOf(reply), c.recorded(ctx, err)
}

// ReplaceIssuer gives the online issuer a new key. The certificates of earlier keys still count, and their holders are asked to renew.
func (c *Client) ReplaceIssuer(ctx context.Context) (Issuer, error) {
	reply, err := manage.AskAccess(ctx, c.pool, new(pb.AccessCall))
	for old := newestKey(reply); err == nil && slices.Equal(newestKey(reply), old); {
		reply, err = manage.ChangeAccess(ctx, c.pool, &pb.AccessCall{Call: &pb.AccessCall_ReplaceIssuer{ReplaceIssuer: old}})
	}
	return issuerOf(reply), c.recorded(ctx, err)
}

// restoreIssuerKey gives the online issuer a key, if it has had one that is gone. A node would do that too, but after the admin's last write to the record.
func (c *Client) restoreIssuerKey(ctx context.Context) error {
	reply, err := manage.AskAccess(ctx, c.pool, new(pb.AccessCall))
	if err == nil && newestKey(reply) != nil {
		_, err = manage.AskAccess(ctx, c.pool, &pb.AccessCall{Call: new(pb.AccessCall_ReplaceIssuer)}) // It names no key, so it replaces none.
	}
	return err
}

// RetireIssuers ends the certificates of all the online issuer's keys but the newest, as a revocation would. Their holders may still renew,
// but since their dates may be forged, the grace counts from the expiry of the last certificate that the register has recorded.
func (c *Client) RetireIssuers(ctx context.Context) (Issuer, error) {
	reply, err := manage.AskAccess(ctx, c.pool, new(pb.AccessCall))
	if err == nil {
		reply, err = manage.ChangeAccess(ctx, c.pool, &pb.AccessCall{Call: &pb.AccessCall_RetireIssuersBefore{RetireIssuersBefore: newestKey(reply)}})
	}
	if err != nil {
		return Issuer{}, err
	}
	m, err := manage.ChangeMap(ctx, c.pool, new(pb.MapChange))
	if err == nil {
		err = c.awaitRevocations(ctx, m)
	}
	if err != nil {
		return Issuer{}, fmt.Errorf("%w: %w", ErrNotEverywhere, err)
	}
	return issuerOf(reply), c.recorded(ctx, nil)
}
