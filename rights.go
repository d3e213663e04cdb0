package ledgerlock

import (
	"context"
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/fleet"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// rightsFor returns the client's identity, with its rights. If those don't suffice for a name, it looks whether the profile's
// file has been replaced. The nodes go by the certificate of each connection, so other rights need new connections.
func (c *Client) rightsFor(suffice func(pki.Identity, string) bool, name string) *pki.Identity {
	known := c.rights.Load()
	if suffice(*known, name) {
		return known
	}
	return c.newestRights()
}

// seekRights is rightsFor, and also asks the cluster for the rights that a renewal would give.
func (c *Client) seekRights(ctx context.Context, suffice func(pki.Identity, string) bool, name string) *pki.Identity {
	if rights := c.rightsFor(suffice, name); c.renewer == nil || suffice(*rights, name) {
		return rights
	}
	c.renewer.SeekRights(ctx)
	return c.newestRights()
}

func (c *Client) newestRights() *pki.Identity {
	known, now := c.rights.Load(), &c.credentials.Current().Identity
	if !now.SameRights(*known) {
		c.pool.Reconnect()
		c.rights.Store(now)
	}
	return now
}

// seekReadable is readable, with the rights that a renewal would give. A client that may read a part of the prefix
// renews only if its node has asked for that, so that such a listing takes no other connection.
func (c *Client) seekReadable(ctx context.Context, prefix string) ([]string, error) {
	switch prefixes, err := c.readable(prefix); {
	case c.renewer == nil || err == nil && prefixes[0] == prefix:
		return prefixes, err
	case err == nil:
		lacks, err := c.renewer.MayLackRights(func() error {
			_, err := c.pool.Call(ctx, newPing())
			return err
		})
		if err != nil {
			return nil, err
		} else if !lacks {
			return c.readable(prefix) // The renewal may have ended already.
		}
	}
	c.seekRights(ctx, pki.Identity.CanRead, prefix)
	return c.readable(prefix)
}

// withFleet makes a call of package fleet that is safe to repeat. If that is denied, and a renewal gives other rights, it makes it again.
func withFleet[T any](ctx context.Context, c *Client, idleTimeout time.Duration, call func(fleet.Fleet) (T, error)) (T, error) {
	f := c.fleet(idleTimeout)
	result, err := call(f)
	if errors.Is(err, ErrDenied) && c.renewer != nil {
		if c.renewer.SeekRights(ctx); !c.newestRights().SameRights(f.Identity) {
			return call(c.fleet(idleTimeout))
		}
	}
	return result, err
}
