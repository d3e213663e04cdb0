package ledgerlock

import (
	"context"
	"crypto"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Join gets the profile of a new name, by a token from `ledgerlock token create`. The key is Ed25519 or P-256.
// Addresses, if there are any, replace the token's. Of the options, only [WithDialer] counts.
//
// Store the key durably first. After any error the name may have joined, and only this key can then have it.
// Calling Join again with that key is safe, and takes no second use. If the token has been revoked, use another with the same rights.
//
// The profile's Marshal method includes the key, unless that can't be exported. Then load it with [LoadProfileWithKey].
func Join(ctx context.Context, token, name string, key crypto.Signer, addresses []string, opts ...Option) (*Profile, error) {
	t, err := renewal.ParseToken(token)
	if err != nil {
		return nil, err
	}
	if key == nil {
		return nil, fmt.Errorf("%w: joining needs a key", ErrInvalid)
	}
	if len(addresses) > 0 {
		t.Addresses = addresses
	}
	s := settings(opts)
	joined, err := t.Join(ctx, s.Runtime, s.Applicant(key), name, key)
	if err != nil {
		return nil, err
	}
	return (&Profile{Credentials: joined, Addresses: t.Addresses}).ShareRenewal(), nil
}

// WithRenewalReports has report called after each of the client's tries to renew its certificate, with the expiry of the one
// that it then has. The client tries again by itself after an error. Report must not wait for a call of the client.
func WithRenewalReports(report func(expires time.Time, err error)) Option {
	return func(s *setup.Client) { s.OnRenewal = report }
}

// Renew makes one try to get a new certificate now, with the rights that the register has for the client's name, and returns its expiry.
// A client renews by itself in good time, so this is needed only to take up wider rights at once.
func (c *Client) Renew(ctx context.Context) (expires time.Time, err error) {
	if c.renewer == nil {
		return expires, fmt.Errorf("%w: only clients renew by themselves, and not %s", ErrDenied, c.identity)
	}
	err = c.renewer.Replace(ctx, c.renewer.Current())
	return c.renewer.Current().Identity.Expires, err
}

// settings applies a client's options.
func settings(opts []Option) *setup.Client {
	s := &setup.Client{Runtime: host.Real, Dial: transport.DialAsClient}
	for _, opt := range opts {
		opt(s)
	}
	if s.Applicant == nil && s.Network == nil {
		dial, isolated := s.Dial, s.Isolated
		s.Applicant = func(key crypto.Signer) transport.Network {
			return transport.Applicant{Key: key, DialFunc: dial, Isolated: isolated}
		}
	}
	return s
}

// prepareRenewal returns what a client renews with, but for its pool, or nil if it does not renew.
// A client that shares another's state directory leaves that to the other.
func prepareRenewal(p *Profile, s *setup.Client) *renewal.Config {
	own := p.Credentials
	if own.Identity.Role != pki.Client || s.Applicant == nil || s.SharedState != nil {
		return nil
	}
	c := &renewal.Config{Runtime: s.Runtime, Profile: p.Renewal(), Network: s.Applicant, Report: s.OnRenewal, State: stateDirOf(own, s)}
	renewal.Recall(c.Profile, c.State)
	return c
}
