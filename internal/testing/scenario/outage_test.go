package scenario

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A write that waits through an outage says nothing about how quick a machine is.
func TestTheLengthOfAnOutageIsNobodysDelay(t *testing.T) {
	const lasts = 10 * time.Second
	for name, begin := range map[string]func(*cluster) (end func()){
		"a node is cut off":              func(c *cluster) func() { return c.a.part(c.b, c.c, c.anchors[0], c.anchors[1], c.anchors[2]) },
		"a node is cut from its anchors": func(c *cluster) func() { return c.a.part(c.anchors...) },
		"a node is cut from its peers":   func(c *cluster) func() { return c.a.part(c.b, c.c) },
		"a node is cut from one anchor":  func(c *cluster) func() { return c.a.part(c.anchors[0]) },
		"a node is paused":               func(c *cluster) func() { return c.a.process.Pause() },
		"an anchor is paused":            func(c *cluster) func() { return c.anchors[0].process.Pause() },
		"two anchors are paused": func(c *cluster) func() {
			first, second := c.anchors[0].process.Pause(), c.anchors[1].process.Pause()
			return func() { first(); second() }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.startTimedLoad(2, 200*time.Millisecond)
			c.RunFor(2 * time.Second)
			end := begin(c)
			c.RunFor(lasts)
			end()
			for until := c.Now() + 3*time.Second; c.Now() < until; c.RunFor(200 * time.Millisecond) {
				for _, node := range c.nodes {
					status := node.status()
					found := []*pb.Slowness{status.GetSlowness()}
					for _, a := range status.GetAnchors() {
						found = append(found, a.Slowness)
					}
					for _, slow := range found {
						if time.Duration(slow.GetDelayUs())*time.Microsecond > lasts/4 {
							t.Fatalf("%s reports: %s", node.Name, slow.Describe())
						}
					}
				}
			}
		})
	}
}
