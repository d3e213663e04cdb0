package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The node is still holding each request, in the hope of a leader.
func TestAShortTimeOutNamesTheCause(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	each(c.nodes, func(s *server) { s.restore(c.empty()) })
	c.RunFor(patience)
	within := func(k *client, call func(context.Context) error) error {
		_, err := begin(k, func(context.Context) (any, error) {
			ctx, cancel := k.process.WithTimeout(500 * time.Millisecond)
			defer cancel()
			return nil, call(ctx)
		}).wait()
		return err
	}
	// Both use one node. Another has heard from no peer, so it would answer the admin at once.
	for _, s := range c.nodes {
		k, admin := c.newClientOf([]string{s.Name}, applianceID, c.NewDisk("state")), c.newClientOf([]string{s.Name}, adminID, c.NewDisk("state"))
		for range 3 { // the later ones on a connection that has had pongs
			must.Fail(t, within(k, func(ctx context.Context) error { _, err := k.Head(ctx, object); return err }), "shard 1 has no leader")
		}
		must.Fail(t, within(admin, func(ctx context.Context) error { _, err := admin.Admin().Status(ctx); return err }), "has no leader")
	}
}
