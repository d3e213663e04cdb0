package admin

import (
	"context"
	"fmt"
	"iter"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/label"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Holder is a name that has been enrolled, labelled or revoked, or has connected.
type Holder struct {
	Name string `json:"name"`
	// Role is client, admin, operator or archiver. It is empty, like the rights, if the name's enrolment is not on record.
	Role   string   `json:"role,omitempty"`
	Read   []string `json:"read,omitempty"`
	Write  []string `json:"write,omitempty"`
	Follow []string `json:"follow,omitempty"`
	// Rollouts means that the holder may plan and abort rollouts.
	Rollouts bool      `json:"rollouts,omitempty"`
	Expires  time.Time `json:"expires_at,omitzero"` // Expires is when the holder's latest certificate expires.
	// Renews is set, in place of Expires, if the holder renews by itself. The register does not record each renewal.
	Renews bool `json:"renews,omitempty"`
	// Lapses is set in place of both if the holder has renewed by itself, and may no longer. Its last certificate runs out at an unrecorded time.
	Lapses bool `json:"lapses,omitempty"`
	// Token is the ID of the one with which the name has joined.
	Token string `json:"token,omitempty"`
	// Connected is set for a name without a Role, if a certificate with that name has connected.
	Connected bool `json:"connected,omitempty"`
	// Revoked means that the name has been revoked, and not readmitted since.
	Revoked bool `json:"revoked"`
	// MaybeRevoked is set in its place if the first release may have enrolled the name again, which left no record. Revoke it again to be sure.
	MaybeRevoked bool      `json:"maybe_revoked,omitempty"`
	RevokedAt    time.Time `json:"revoked_at,omitzero"` // RevokedAt is when the name was last revoked, even if it has been readmitted.
	// Labels may be all that is known of a name that has yet to join.
	Labels map[string]string `json:"labels,omitempty"`
}

func holderOf(e register.Entry) Holder {
	h := Holder{Name: e.Name, Role: string(e.Role), Read: e.Read, Write: e.Write, Follow: e.Follow, Rollouts: e.Rollouts, Expires: e.Expires, Connected: e.Connected && e.Role == ""}
	if h.Token, h.Renews = e.Token, e.Renews; e.Renews {
		h.Expires = time.Time{}
	}
	if e.Revoked != 0 {
		h.RevokedAt = time.Unix(int64(e.Revoked), 0).UTC()
	}
	h.Revoked, h.MaybeRevoked = e.State() == register.Revoked, e.State() == register.MaybeRevoked
	return h
}

// describer returns a holderOf that knows who may still renew. It asks for that once, and only if it matters.
func (c *Client) describer(ctx context.Context) func(register.Entry) (Holder, error) {
	var issuer *Issuer
	return func(e register.Entry) (Holder, error) {
		h := holderOf(e)
		if !h.Renews || h.Token != "" {
			return h, nil
		}
		if issuer == nil {
			found, err := c.Issuer(ctx)
			if err != nil {
				return Holder{}, err
			}
			issuer = &found
		}
		h.Renews = register.IsRenewer(issuer.Allowed, h.Name)
		h.Lapses = !h.Renews
		return h, nil
	}
}

// Holders yields the register's names that start with a prefix, in order, and ends after an error. It asks for a page at a time,
// so it holds only the names and their labels in memory, and may or may not show a change that is made meanwhile.
// A name that only the first release has enrolled is missing until it connects, or is enrolled again or revoked.
func (c *Client) Holders(ctx context.Context, prefix string) iter.Seq2[Holder, error] {
	return func(yield func(Holder, error) bool) {
		labels, err := c.Labels(ctx, prefix, nil)
		if err != nil {
			yield(Holder{}, err)
			return
		}
		c.HoldersWith(ctx, prefix, labels)(yield)
	}
}

// HoldersWith is Holders for a caller that has the result of [Client.Labels] for the prefix.
func (c *Client) HoldersWith(ctx context.Context, prefix string, labels *label.Directory) iter.Seq2[Holder, error] {
	return func(yield func(Holder, error) bool) {
		describe, next := c.describer(ctx), 0
		// yieldUpTo yields the names that have only labels, and returns the labels of a later one. The empty name comes last.
		yieldUpTo := func(later string) (_ label.Set, more bool) {
			for ; next < labels.Len(); next++ {
				switch name, set := labels.At(next); {
				case name == later:
					next++
					return set, true
				case name > later && later != "":
					return "", true
				case !yield(Holder{Name: name, Labels: set.Map()}, nil):
					return "", false
				}
			}
			return "", true
		}
		for e, err := range manage.Entries(ctx, c.pool, prefix, false) {
			var h Holder
			if err == nil {
				h, err = describe(e)
			}
			if err != nil {
				yield(Holder{}, err)
				return
			}
			set, more := yieldUpTo(e.Name)
			if h.Labels = set.Map(); !more || !yield(h, nil) {
				return
			}
		}
		yieldUpTo("")
	}
}

// Clients returns all that Holders yields.
func (c *Client) Clients(ctx context.Context, prefix string) (all []Holder, _ error) {
	for h, err := range c.Holders(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		all = append(all, h)
	}
	return all, nil
}

// LookUp returns a Holder for each name, without its labels. It has only the name if the register lacks that.
func (c *Client) LookUp(ctx context.Context, names ...string) ([]Holder, error) {
	known, err := manage.LookUp(ctx, c.pool, names)
	if err != nil {
		return nil, err
	}
	holders, describe := make([]Holder, len(names)), c.describer(ctx)
	for i, name := range names {
		if holders[i], err = describe(known.Lookup(name)); err != nil {
			return nil, err
		}
	}
	return holders, nil
}

// Access is the state of the cluster's access: its register, revocations, quotas, retentions and root key.
type Access struct {
	// Number rises with each change. It is 0 until the first, and until an upgrade is finished.
	Number uint64 `json:"number"`
	// Unconfirmed means that the cluster was restored, and may lack changes. It serves only its first admin until ConfirmAccess.
	Unconfirmed bool `json:"unconfirmed"`
}

// Access returns that state. It needs the control group.
func (c *Client) Access(ctx context.Context) (Access, error) {
	m, err := manage.ChangeMap(ctx, c.pool, new(pb.MapChange))
	return Access{m.GetAccess().GetNumber(), m.GetAccess().GetUnconfirmed()}, err
}

// ConfirmAccess states that a restored cluster lacks no change of access, and so lets it serve its clients. It fails unless the state
// still has the number with which the admin has checked it. On a cluster that needs no confirmation it does nothing.
func (c *Client) ConfirmAccess(ctx context.Context, number uint64) error {
	m, err := manage.ChangeMap(ctx, c.pool, new(pb.MapChange))
	if err != nil || !m.Access.GetUnconfirmed() {
		return err
	}
	if err := c.awaitRevocations(ctx, m); err != nil { // An interrupted revocation is listed, and may not be in force yet.
		return err
	}
	if _, err = manage.ChangeAccess(ctx, c.pool, &pb.AccessCall{Call: &pb.AccessCall_Confirm{Confirm: number}}); err != nil {
		return err
	}
	m, err = manage.ChangeMap(ctx, c.pool, new(pb.MapChange))
	if err == nil {
		err = c.awaitRevocations(ctx, m)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrMayBeChanged, err)
	}
	return c.recorded(ctx, nil)
}
