package scenario

import (
	"context"
	"fmt"
	"slices"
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

// A rotation would end the shard's silence too, so there must be none. Each restart sets every clock back to the start,
// and each run is too short for a new leader to rotate keys that are not yet due.
func TestEarlyRestartsDoNotStopAClusterThatHasItsControlGroup(t *testing.T) {
	const period = 20 * time.Second
	c := newClusterWithControlApart(t, period)
	for version := 1; version <= 32; version++ {
		v := c.ends(c.newClient().put(strings.Repeat("x", 9<<10)), fmt.Sprint("v", version))
		must.Equal(t, v.Receipt.KeyGeneration, 1)
		c.RunFor(period / 3)
		each(slices.Concat(c.nodes, c.anchors), func(s *server) { s.Skew = -c.Now() })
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

func TestAReplicaThatMissedTheSilenceDoesNotRenewOverdueKeys(t *testing.T) {
	const period = 20 * time.Second
	for name, comeBack := range map[string]func(*cluster){
		"it was down":          func(c *cluster) { c.a.start() },
		"it is wiped":          func(c *cluster) { c.a.restore(c.empty()) },
		"its peers start late": func(c *cluster) { c.b.kill(); c.c.kill(); c.a.start(); c.RunFor(patience); c.b.start() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithControlApart(t, period)
			c.fill(1, 1)
			c.nodes[3].kill()
			c.a.kill()
			c.RunFor(3*period + time.Minute + patience)
			comeBack(c)
			k := c.newClient()
			v := c.ends(k.put("v2"), "unknown")
			c.awaitLeader(c.a)
			c.ends(k.put("v2", withID(v.ID)), "unknown")
			c.nodes[3].start()
			c.ends(k.put("v2", withID(v.ID)), "v2")
		})
	}
}

// The replica applies the last entry with keys long after its peers did.
func TestAPausedReplicaDoesNotRenewOverdueKeys(t *testing.T) {
	const period = 20 * time.Second
	const deadline = 3*period + time.Minute
	for name, scene := range map[string]struct{ rotating, silent time.Duration }{
		"it misses one rotation":         {period, deadline + patience},
		"it misses two rotations":        {2 * period, deadline + patience},
		"it returns before the deadline": {2 * period, deadline - period},
		"it returns soon":                {period, period},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithControlApart(t, period)
			c.fill(1, 1)
			resume := c.a.process.Pause()
			c.RunFor(scene.rotating)
			c.nodes[3].kill()
			c.RunFor(scene.silent)
			resume()
			c.RunFor(max(deadline-scene.silent, moment))
			k := c.newClient()
			v := c.ends(k.put("v2"), "unknown")
			c.awaitLeader(c.a)
			must.Equal(t, c.a.replica().GetFigures().GetOverdue(), true)
			c.ends(k.put("v2", withID(v.ID)), "unknown")
			c.nodes[3].start()
			c.ends(k.put("v2", withID(v.ID)), "v2")
		})
	}
}
