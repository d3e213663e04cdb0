package scenario

import (
	"context"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// justAfterALoss returns a client without a connection, whose last answer came a moment before a loss was accepted.
func justAfterALoss(t *testing.T) (*cluster, *ticketed) {
	c := newCluster(t, controlOnA)
	k, d := c.newTicketed("a"), c.newDesk()
	d.backUp(false)
	each([]*server{c.b, c.c}, (*server).kill)
	must.Do(d.acceptLoss())
	must.Equal(t, k.connections(), 0)
	return c, k
}

func TestNewIDKnowsOfALossThatHasJustBeenAccepted(t *testing.T) {
	c, k := justAfterALoss(t)
	c.ends(k.put("v3", ledgerlock.WithID(get(k.client, k.NewID))), "v3")
}

func TestAWriteKnowsOfALossThatHasJustBeenAccepted(t *testing.T) {
	c, k := justAfterALoss(t)
	must.Do(c.newDesk().run(func(ctx context.Context, _ *machine.Process, admin *rescue.Admin) error {
		return admin.AwaitClients(ctx)
	}))
	c.ends(k.put("v3"), "v3")
}
