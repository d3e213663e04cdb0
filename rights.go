package ledgerlock

import (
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

func (c *Client) newestRights() *pki.Identity {
	known, now := c.rights.Load(), &c.credentials.Current().Identity
	if !now.SameRights(*known) {
		c.pool.Reconnect()
		c.rights.Store(now)
	}
	return now
}
