package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// Version 1 comes through a loss, and the new epoch says so to both clients. A retention then drops it.
func TestAVersionThatTheNewEpochHasShownIsNotDoubted(t *testing.T) {
	c := newCluster(t, controlOnA, retaining)
	reader, d := c.newClient(), c.newDesk()
	first := must.Get(reader.put("v1").wait())
	c.RunFor(moment)
	d.backUp(false)
	each([]*server{c.b, c.c}, (*server).kill)
	must.Do(d.acceptLoss())

	must.Get(reader.head())
	asker := c.newClient()
	v := get(asker, func(ctx context.Context) (ledgerlock.Verdict, error) { return asker.Lookup(ctx, object, first.ID) })
	must.Equal(t, v.Outcome, ledgerlock.Committed)
	c.RunFor(time.Second)
	c.fill(2, 4)
	c.RunFor(4 * keepHistory)

	for name, k := range map[string]*client{"after a read and a restart": c.newClientOn(applianceID, reader.disk), "after a look-up": asker} {
		if _, err := k.head(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
