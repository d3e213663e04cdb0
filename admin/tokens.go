package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// TokenTerms say what a token gives.
type TokenTerms struct {
	// In these prefixes, {name} stands for the name that joins. It needs text before it, and a separator such as / after it.
	Read, Write, Follow []string
	// OpenPrefix allows a pair of prefixes such as fleet/a and fleet/{name}/, of which this token has one, and a client or a valid token the other.
	OpenPrefix bool
	// Uses is how many names may join. The default is 1.
	Uses uint64
	// ExpiresIn is how long they may do so. The default is a day.
	ExpiresIn time.Duration
	// ValidFor is how long each of their certificates lasts. The default is 90 days.
	ValidFor time.Duration
	// Addresses are where appliances reach the cluster. The default is those of the admin's profile.
	Addresses []string
}

// Token is what the cluster knows of a token. It holds no secret.
type Token struct {
	ID string `json:"id"`
	// State is valid, used_up, expired, revoked, or former_ca if it has ended with the CA under which it was made.
	State   string    `json:"state"`
	Read    []string  `json:"read,omitempty"`
	Write   []string  `json:"write,omitempty"`
	Follow  []string  `json:"follow,omitempty"`
	Uses    uint64    `json:"uses"`
	Used    uint64    `json:"used"`
	Expires time.Time `json:"expires_at"`
	// ValidForSeconds is how long each certificate lasts.
	ValidForSeconds int64 `json:"valid_for_seconds"`
	// Admin has made it. Revoking that admin revokes the token.
	Admin string `json:"admin"`
}

// ErrNoToken means that the cluster has no token with an ID.
var ErrNoToken = errors.New("no such token")

// CreateToken makes a token with which appliances join. Its secret is made here, and nobody else has it.
// The first token also starts the online issuer, by which those that join renew their certificates.
func (c *Client) CreateToken(ctx context.Context, terms TokenTerms) (secret string, _ Token, _ error) {
	const day = 24 * time.Hour
	if terms.ExpiresIn < 0 {
		return "", Token{}, fmt.Errorf("%w: the token would have expired already", link.ErrInvalid)
	}
	before, err := c.pool.AskAccess(ctx, new(pb.AccessCall))
	if err != nil {
		return "", Token{}, err
	}
	if len(terms.Addresses) == 0 {
		terms.Addresses = c.pool.ProfileAddresses()
	}
	made := renewal.NewToken(before.Ca, terms.Addresses)
	token := &pb.Token{
		Key: made.Public(), Ca: made.CA, Rights: register.Template(pki.Identity{Read: terms.Read, Write: terms.Write, Follow: terms.Follow}),
		Uses: cmp.Or(terms.Uses, 1), TermMs: cmp.Or(terms.ValidFor, 90*day).Truncate(time.Second).Milliseconds(),
	}
	if err := register.CheckToken(token); err != nil {
		return "", Token{}, fmt.Errorf("%w: %w", link.ErrInvalid, err)
	}
	m, err := c.pool.ChangeMap(ctx, new(pb.MapChange))
	if err != nil {
		return "", Token{}, err
	}
	made.Disowned = m.ToDisown()
	if err := c.date(ctx, m, token, cmp.Or(terms.ExpiresIn, day)); err != nil {
		return "", Token{}, err
	}
	if _, err := c.pool.AskAccess(ctx, &pb.AccessCall{Call: &pb.AccessCall_CreateToken{CreateToken: token}, KeepApart: !terms.OpenPrefix}); err != nil {
		return "", Token{}, err
	}
	if err := c.Record(ctx); err != nil { // The token may have started the issuer, whose key a restore must know.
		return "", Token{}, fmt.Errorf("token %s is of no use, and its secret is dropped: %w", pki.KeyID(token.Key), err)
	}
	return made.Text(), c.tokenOf(&pb.TokenState{Token: token}, before.Ca), nil
}

// date gives a token its expiry, by the cluster's time, and the last loss, which none of its names can have seen.
func (c *Client) date(ctx context.Context, m *pb.ClusterMap, token *pb.Token, expiresIn time.Duration) (err error) {
	// A node that has greeted this client without the time sends that with a pong.
	if _, err := c.pool.Ask(ctx, &pb.Request{Call: &pb.Request_Ping{Ping: new(pb.Ping)}}); err != nil {
		return err
	}
	token.ExpiresMs = c.pool.Clock().Add(expiresIn).UnixMilli()
	token.LossEpoch, err = c.pool.LatestLoss(ctx)
	if err == nil && token.LossEpoch > 0 {
		token.LossRestore = m.RestoreTag()
	}
	return err
}

func (c *Client) tokenOf(state *pb.TokenState, ca []byte) Token {
	given := state.Token
	rights := register.Joining(given, register.NamePlace)
	t := Token{
		ID: pki.KeyID(given.Key), State: "valid", Read: rights.Read, Write: rights.Write, Follow: rights.Follow, Uses: given.Uses, Used: state.Used,
		Expires: time.UnixMilli(given.ExpiresMs).UTC(), ValidForSeconds: given.TermMs / 1000, Admin: cmp.Or(given.Admin, pki.FirstAdminName),
	}
	switch {
	case state.Revoked:
		t.State = "revoked"
	case !slices.Equal(given.Ca, ca), state.EndedByRotation:
		t.State = "former_ca"
	case t.Used >= t.Uses:
		t.State = "used_up"
	case c.pool.Clock().After(t.Expires):
		t.State = "expired"
	}
	return t
}

// Tokens returns every token that has been made, in the order of their IDs.
func (c *Client) Tokens(ctx context.Context) (all []Token, _ error) {
	for after := ""; ; after = all[len(all)-1].ID {
		reply, err := c.pool.AskAccess(ctx, &pb.AccessCall{Call: &pb.AccessCall_TokensAfter{TokensAfter: after}})
		if err != nil {
			return nil, err
		} else if len(reply.Tokens) == 0 {
			return all, nil
		}
		for _, state := range reply.Tokens {
			all = append(all, c.tokenOf(state, reply.Ca))
		}
	}
}

// RevokeToken ends the token with an ID. Once it has returned, no name joins with that. Those that have joined stay.
func (c *Client) RevokeToken(ctx context.Context, id string) (Token, error) {
	if len(id) > len(pki.KeyID(nil)) { // It may be most of a secret, so it is neither sent nor quoted.
		return Token{}, fmt.Errorf("%w: an ID has %d hexadecimal digits", ErrNoToken, len(pki.KeyID(nil)))
	}
	reply, err := c.pool.AskAccess(ctx, &pb.AccessCall{Call: &pb.AccessCall_RevokeToken{RevokeToken: id}})
	if err != nil {
		return Token{}, err
	} else if len(reply.Tokens) == 0 {
		return Token{}, fmt.Errorf("%w: %q", ErrNoToken, id)
	}
	return c.tokenOf(reply.Tokens[0], reply.Ca), c.recorded(ctx, nil)
}
