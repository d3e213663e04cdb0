package scenario

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The times are simulated, so they count round trips.
func TestADistantClientAsksTheShardsSideBySide(t *testing.T) {
	const shards, distance = 97, 60 * time.Millisecond
	c := newCluster(t, func(m *pb.ClusterMap) { m.Shards = control.Place(m.Nodes, shards, 3) })
	plan := c.rolloutPlan(300)
	must.Equal(t, must.Get(c.newClient().rollout(plan).wait()).Committed, 300)
	inRoundTrips := func(limit int, job func(k *client)) error {
		t.Helper()
		k, began := c.newClient(), c.Now()
		k.Delay, k.DialTime = distance, 2*distance
		job(k)
		took := c.Now() - began
		if t.Log(took); took > time.Duration(limit)*distance {
			return fmt.Errorf("it took %s, which is over %d round trips", took, limit)
		}
		return nil
	}
	must.Do(inRoundTrips(shards/5, func(k *client) {
		must.Equal(t, fmt.Sprint(get(k, func(ctx context.Context) (names []string, _ error) {
			for entry, err := range k.List(ctx, object) {
				names = append(names, must.Get(entry, err).Object)
			}
			return names, nil
		})), fmt.Sprint(slices.Sorted(slices.Values(plan.Objects))))
	}))
	must.Do(inRoundTrips(shards/3, func(k *client) {
		one := ledgerlock.Rollout{ID: c.newID(), Prefix: plan.Objects[299], All: true, Contents: []byte("new")}
		must.Equal(t, must.Get(k.rollout(one).wait()).Committed, 1)
	}))
}
