package scenario

import (
	"testing"
	"time"
)

// After so long alone, a replica asks its peers only rarely. With some seeds it starts anew when its peer returns, and so asks at once.
func TestALeaderAsksItsPeersOfTheSilenceHoweverLateItsFirstCommitComes(t *testing.T) {
	const period = 20 * time.Second
	eachSeed(t, 4, func(t *testing.T) {
		c := newClusterWithControlApart(t, period)
		c.fill(1, 1)
		c.nodes[3].kill()
		c.a.kill()
		c.RunFor(3*period + time.Minute + patience)
		c.b.kill()
		c.c.kill()
		c.a.start()
		c.RunFor(patience)
		c.b.start()
		c.awaitLeader(c.a)
		c.RunFor(time.Second)
		k := c.newClient()
		v := c.ends(k.put("v2"), "unknown")
		c.nodes[3].start()
		c.ends(k.put("v2", withID(v.ID)), "v2")
	})
}
