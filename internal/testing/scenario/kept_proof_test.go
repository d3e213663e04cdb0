package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Version 1 comes through a loss, and the new epoch says so to each client. A retention then drops it.
func TestAVersionThatTheNewEpochHasShownIsNotDoubted(t *testing.T) {
	c := newCluster(t, controlOnA, retaining)
	reader, d := c.newClient(), c.newDesk()
	first := must.Get(reader.put("v1").wait())
	c.RunFor(moment)
	d.backUp(false)
	each([]*server{c.b, c.c}, (*server).kill)
	must.Do(d.acceptLoss())

	must.Get(reader.head())
	asker, restarted, resolver, repeater := c.newClient(), c.newClient(), c.newClient(), c.newClient()
	for _, k := range []*client{asker, restarted} {
		v := get(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Lookup(ctx, object, first.ID) })
		must.Equal(t, v.Outcome, ledgerlock.Committed)
	}
	c.ends(resolver.resolve(first.ID), "v1")
	c.ends(repeater.put("v1", withID(first.ID)), "v1")
	c.RunFor(time.Second)
	c.fill(2, 4)
	c.RunFor(4 * keepHistory)

	for name, k := range map[string]*client{
		"after a read and a restart":     c.newClientOn(applianceID, reader.disk),
		"after a look-up":                asker,
		"after a look-up and a restart":  c.newClientOn(applianceID, restarted.disk),
		"after a Resolve, and a restart": c.newClientOn(applianceID, resolver.disk),
		"after a repeat, and a restart":  c.newClientOn(applianceID, repeater.disk),
	} {
		if _, err := k.head(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
