package scenario

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestRestartDoesNotRenewOverdueKeys(t *testing.T) {
	const period = 20 * time.Second
	c := newClusterWithControlApart(t, period)
	control, replicas := c.nodes[3], c.nodes[:3]
	c.fill(1, 1)
	control.kill()
	c.RunFor(2 * period)
	each(replicas, (*server).restart)
	c.fill(2, 2)
	c.RunFor(2*period + time.Minute)
	each(replicas, (*server).restart)
	k := c.newClient()
	v := c.ends(k.put("v3"), "unknown")
	c.holds(2)

	control.start()
	c.ends(k.put("v3", withID(v.ID)), "v3")
	c.RunFor(2 * time.Second)
	control.kill()
	each(replicas, (*server).restart)
	c.fill(4, 4)
}

func TestEarlyRestartsDoNotKeepKeysInUse(t *testing.T) {
	const period = 20 * time.Second
	c := newClusterWithControlApart(t, period)
	c.ends(c.newClient().put(strings.Repeat("x", 9<<10)), "v1") // This is enough for a checkpoint.
	c.nodes[3].kill()
	for range 16 { // Each run is too short to miss a rotation. Together they last for twice the deadline.
		c.RunFor(period * 3 / 4)
		each(c.nodes[:3], (*server).restart)
	}
	c.ends(c.newClient().put("v2"), "unknown")
	k := c.newClient()
	must.Equal(t, get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) }).Version, 1)
}

func TestEarlyRestartsDoNotStopAClusterWhoseKeysRotate(t *testing.T) {
	const period = 20 * time.Second
	c := newClusterWithControlApart(t, period)
	for version := 1; version <= 16; version++ {
		c.fill(version, version)
		c.RunFor(period * 3 / 4)
		each(c.nodes, (*server).restart)
	}
}

func TestEarlyRestartsDoNotStopAClusterThatHasItsControlGroup(t *testing.T) {
	const period = 20 * time.Second
	c := newClusterWithControlApart(t, period)
	for version := 1; version <= 32; version++ {
		c.ends(c.newClient().put(strings.Repeat("x", 9<<10)), fmt.Sprint("v", version))
		c.RunFor(period / 3)
		each(c.nodes, (*server).restart)
	}
}

func TestKeysRotateThoughEveryNodeRestartsOften(t *testing.T) {
	const period = 20 * time.Second
	c := newClusterWithControlApart(t, period)
	first := c.ends(c.newClient().put("v1"), "v1").Receipt.KeyGeneration
	for range 12 {
		c.RunFor(period / 3)
		each(c.nodes, (*server).restart)
	}
	if rotations := c.ends(c.newClient().put("v2"), "v2").Receipt.KeyGeneration - first; rotations < 2 || rotations > 4 {
		t.Errorf("the keys rotated %d times in four periods", rotations)
	}
}
