package ledgerlock

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestARunningClientTakesTheRightsOfItsNewProfile(t *testing.T) {
	play(t, func(s *stage) {
		var renewed *pki.Credentials
		loaded := s.issue(pki.Identity{Role: pki.Client, Name: "app", Write: []string{"site/"}})
		loaded.Renewed = func() *pki.Credentials { return renewed }
		c := must.Get(New(&Profile{Credentials: loaded, Addresses: []string{"node-1"}}, func(c *setup.Client) {
			c.Runtime, c.Network, c.Dir = s.app, s.network, s.app.Dir(s.NewDisk("state"))
		}))
		s.put(c, "a")
		_, err := c.Put(s.ctx, "more/x", nil)
		s.is(err, ErrDenied)
		s.equal("connections", s.dials, 1)

		renewed = s.issue(pki.Identity{Role: pki.Client, Name: "app", Write: []string{"more/", "site/"}})
		s.equal("what it lists", must.Get(c.readable("")), "[more/ site/]")
		s.expect(Committed)(c.Put(s.ctx, "more/x", nil))
		s.equal("connections", s.dials, 2)
	})
}
