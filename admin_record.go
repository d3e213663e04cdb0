package ledgerlock

import (
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/adminrecord"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Admin returns the calls that look after the cluster. They need an admin's profile.
func (c *Client) Admin() *admin.Client {
	if c.rt != host.Real { // The record is on a real disk or network, which a simulation must not touch.
		return admin.On(c.rt, c.cluster, c.pool, nil)
	}
	return admin.On(c.rt, c.cluster, c.pool, &adminrecord.Keeper{Admin: c.profile, Pool: c.pool, Timeout: adminrecord.DefaultTimeout})
}
