package admin

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/client/renewal"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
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
	// Names, if there are any, are the only ones that may join.
	Names []string
	// Replace needs one such name, which is a client's. The token's use then ends all of that name's earlier keys, and so does
	// a restore that can't rule out such a use. Without prefixes, the name keeps those that it has by then.
	// Revoking or readmitting the name revokes the token.
	Replace bool
	// OldKeys go with Replace, and are some public keys of that name, which the token then refuses. The cluster knows the others:
	// all but those that were enrolled before the upgrade to release 0.7 was finished.
	OldKeys []crypto.PublicKey
	// Labels are given to each name that joins, but for those whose keys it has already. They don't go with Replace.
	Labels map[string]string
	// Uses is how many names may join. The default is the number of Names, or else 1.
	Uses uint64
	// ExpiresIn is how long they may do so. The default is a day.
	ExpiresIn time.Duration
	// ValidFor is how long each of their certificates lasts. The default is 90 days.
	ValidFor time.Duration
	// Addresses are where appliances reach the cluster. The default is those of the admin's profile.
	Addresses []string
	// Progress, if set, is called after each few thousand of Names.
	Progress func()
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
	// Name is the only one that may join, and Replaces says that this ends its earlier keys. Listed counts the names of a longer list.
	Name     string            `json:"name,omitempty"`
	Replaces bool              `json:"replaces,omitempty"`
	Listed   uint64            `json:"listed,omitempty"`
	Labels   map[string]string `json:"labels,omitempty"`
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
	before, err := manage.AskAccess(ctx, c.pool, new(pb.AccessCall))
	if err != nil {
		return "", Token{}, err
	}
	if len(terms.Addresses) == 0 {
		terms.Addresses = c.pool.ProfileAddresses()
	}
	made := renewal.NewToken(before.Ca, terms.Addresses)
	token := &pb.Token{
		Key: made.Public(), Ca: made.CA, Rights: register.Template(pki.Identity{Read: terms.Read, Write: terms.Write, Follow: terms.Follow}),
		TermMs: cmp.Or(terms.ValidFor, 90*day).Truncate(time.Second).Milliseconds(),
	}
	names := slices.Compact(slices.Sorted(slices.Values(terms.Names)))
	if err := limit(token, names, terms); err != nil {
		return "", Token{}, fmt.Errorf("%w: %w", link.ErrInvalid, err)
	}
	m, err := manage.ChangeMap(ctx, c.pool, new(pb.MapChange))
	if err != nil {
		return "", Token{}, err
	}
	keepsRights := terms.Replace && len(terms.Read)+len(terms.Write)+len(terms.Follow) == 0
	if terms.Replace {
		if err := c.aimAtOldKeys(ctx, token, terms.OldKeys, keepsRights); err != nil {
			return "", Token{}, err
		}
	}
	if err := register.CheckToken(token); err != nil {
		return "", Token{}, fmt.Errorf("%w: %w", link.ErrInvalid, err)
	}
	if m.LevelInUse() < pb.Level5 {
		token.KeepsRightsOf, token.OldKeys = nil, nil
	}
	made.Disowned, made.Replaces = m.ToDisown(), token.Replaces
	if err := c.date(ctx, m, token, cmp.Or(terms.ExpiresIn, day)); err != nil {
		return "", Token{}, err
	}
	_, err = manage.AskAccess(ctx, c.pool, &pb.AccessCall{Call: &pb.AccessCall_CreateToken{CreateToken: token}, KeepApart: !terms.OpenPrefix && !keepsRights})
	if manage.IsRefusal(err) {
		return "", Token{}, err
	}
	if err == nil && token.Listed > 0 {
		err = c.sendNames(ctx, pki.KeyID(token.Key), names, terms.Progress)
	}
	if err == nil {
		err = c.Record(ctx) // A restore must know the key of an issuer that the token has started, and any name that it may have replaced.
	}
	if err != nil && terms.Replace {
		return "", Token{}, c.withdraw(ctx, pki.KeyID(token.Key), err)
	} else if err != nil {
		return "", Token{}, fmt.Errorf("token %s is of no use, and its secret is dropped: %w", pki.KeyID(token.Key), err)
	}
	return made.Text(), c.tokenOf(&pb.TokenState{Token: token}, before.Ca), nil
}

// withdraw revokes a token that replaces, whose making has failed. Nobody has its secret, but a restore can't know that,
// and would end the name's key. The failure may have been the end of ctx, so this takes a little time of its own.
func (c *Client) withdraw(ctx context.Context, id string, failure error) error {
	const patience = 5 * time.Second
	call := &pb.AccessCall{Call: &pb.AccessCall_RevokeToken{RevokeToken: id}}
	reply, _ := c.pool.CallWithin(context.WithoutCancel(ctx), &pb.Request{Call: &pb.Request_Access{Access: call}}, patience) // Only the answer counts.
	if slices.ContainsFunc(reply.GetAccess().GetTokens(), (*pb.TokenState).GetRevoked) {
		return fmt.Errorf("token %s has been revoked, since it could not be recorded: %w", id, failure)
	}
	return fmt.Errorf("%w. The token may be open, and a restore would then end the name's key, so run: ledgerlock token revoke %s", failure, id)
}

// limit gives a token its names, its uses and its labels.
func limit(token *pb.Token, names []string, terms TokenTerms) error {
	for _, name := range names {
		if err := register.CheckJoinedName(name); err != nil {
			return err
		}
	}
	switch {
	case len(names) == 1:
		token.Name = names[0]
	case terms.Replace:
		return errors.New("a token that replaces is for one name")
	default:
		token.Listed = uint64(len(names))
	}
	labels, err := label.SetOf(terms.Labels)
	token.Uses, token.Labels = cmp.Or(terms.Uses, token.Listed, 1), string(labels)
	return err
}

// aimAtOldKeys gives a token the number of the revocation that ends its name's keys, and perhaps that name's rights.
func (c *Client) aimAtOldKeys(ctx context.Context, token *pb.Token, oldKeys []crypto.PublicKey, keepsRights bool) error {
	known, err := manage.LookUp(ctx, c.pool, []string{token.Name})
	if err != nil {
		return err
	}
	e := known.Lookup(token.Name)
	token.Replaces = max(e.Revoking(c.pool.Clock().Unix()).Revoked, e.Enrolled+1)
	for _, public := range oldKeys {
		hash := pki.HashKey(public)
		token.OldKeys = append(token.OldKeys, hash[:]...)
	}
	switch err := known.CheckReplaceable(token.Name, token.Replaces); {
	case token.Name == pki.FirstAdminName:
		return fmt.Errorf("%w: %q is the first admin, and a token replaces only a client", link.ErrInvalid, token.Name)
	case err != nil:
		return fmt.Errorf("%w: %w", link.ErrInvalid, err)
	case !keepsRights:
	case e.CheckInheritance() != nil:
		return fmt.Errorf("%w: %w", link.ErrInvalid, e.CheckInheritance())
	default:
		token.Rights, token.KeepsRightsOf = register.TemplateOf(e.Inheritance()), new(e.Enrolled)
	}
	return nil
}

// sendNames stores the list of a token, whose secret nobody has yet.
func (c *Client) sendNames(ctx context.Context, id string, names []string, progress func()) error {
	for len(names) > 0 {
		count := manage.NamesThatFit(names)
		if _, err := manage.AskAccess(ctx, c.pool, &pb.AccessCall{Call: &pb.AccessCall_TokenNames{TokenNames: &pb.TokenNames{Token: id, Names: names[:count]}}}); err != nil {
			return err
		}
		if names = names[count:]; progress != nil {
			progress()
		}
	}
	return nil
}

// date gives a token its expiry, by the cluster's time, and the last loss, which none of its names can have seen.
func (c *Client) date(ctx context.Context, m *pb.ClusterMap, token *pb.Token, expiresIn time.Duration) (err error) {
	// A node that has greeted this client without the time sends that with a pong.
	if _, err := c.pool.Ask(ctx, &pb.Request{Call: &pb.Request_Ping{Ping: new(pb.Ping)}}); err != nil {
		return err
	}
	token.ExpiresMs = c.pool.Clock().Add(expiresIn).UnixMilli()
	token.LossEpoch, err = manage.LatestLoss(ctx, c.pool)
	if err == nil && token.LossEpoch > 0 {
		token.LossRestore = m.RestoreTag()
	}
	return err
}

func (c *Client) tokenOf(state *pb.TokenState, ca []byte) Token {
	given := state.Token
	rights := register.Joining(given, cmp.Or(given.Name, register.NamePlace))
	t := Token{
		ID: pki.KeyID(given.Key), State: "valid", Read: rights.Read, Write: rights.Write, Follow: rights.Follow, Uses: given.Uses, Used: state.Used,
		Expires: time.UnixMilli(given.ExpiresMs).UTC(), ValidForSeconds: given.TermMs / 1000, Admin: cmp.Or(given.Admin, pki.FirstAdminName),
		Name: given.Name, Replaces: given.Replaces != 0, Listed: given.Listed, Labels: label.Set(given.Labels).Map(),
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
		reply, err := manage.AskAccess(ctx, c.pool, &pb.AccessCall{Call: &pb.AccessCall_TokensAfter{TokensAfter: after}})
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
	if _, err := c.Access(ctx); err != nil { // A cluster that is down has changed nothing.
		return Token{}, err
	}
	reply, err := manage.ChangeAccess(ctx, c.pool, &pb.AccessCall{Call: &pb.AccessCall_RevokeToken{RevokeToken: id}})
	if err != nil {
		return Token{}, err
	} else if len(reply.Tokens) == 0 {
		return Token{}, fmt.Errorf("%w: %q", ErrNoToken, id)
	}
	return c.tokenOf(reply.Tokens[0], reply.Ca), c.recorded(ctx, nil)
}
