package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// overload lets each node run only for an instant, every 250 to 450 ms.
func (c *cluster) overload() (end func()) {
	ended := false
	var starve func(*server)
	starve = func(s *server) {
		if !ended {
			pause := c.Between(250*time.Millisecond, 450*time.Millisecond)
			c.After(pause, s.process.Pause())
			c.After(pause+time.Microsecond, func() { starve(s) })
		}
	}
	each(c.nodes, starve)
	return func() { ended = true }
}

func TestOverloadedNodesKeepTheirLeader(t *testing.T) {
	c := newCluster(t)
	k, term := c.newClient(), c.a.replica().Term
	c.ends(k.put("a"), "v1") // a simulated dial gets through to no paused process
	end := c.overload()
	for version := 2; version <= 10; version++ {
		c.ends(k.put("a"), fmt.Sprint("v", version))
	}
	end()
	c.RunFor(time.Second)
	if now := c.a.replica().Term; now != term {
		t.Errorf("the term went from %d to %d", term, now)
	}
}

func TestFailoverIsQuickAfterAnOverloadOrAPause(t *testing.T) {
	for name, trouble := range map[string]func(*cluster){
		"overload": func(c *cluster) {
			end := c.overload()
			c.RunFor(5 * time.Second)
			end()
			c.RunFor(10 * time.Second)
		},
		"pause": func(c *cluster) {
			resumeB, resumeC := c.b.process.Pause(), c.c.process.Pause()
			c.RunFor(3 * time.Second)
			resumeB()
			resumeC()
			c.awaitLeader(c.a, c.b, c.c)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			trouble(c)
			c.a.kill()
			start := c.Now()
			if c.awaitLeader(c.b, c.c); c.Now()-start > time.Second {
				t.Errorf("a new leader took %v", c.Now()-start)
			}
		})
	}
}

// The leader wakes to a write that has waited all the while. The anchors' answers have come meanwhile.
func TestALeaderDoesNotTakeAPauseForAHungDisk(t *testing.T) {
	eachSeed(t, 12, func(t *testing.T) { // Which of its goroutines wakes first varies.
		c := newRoomyCluster(t)
		k, term := c.connected(), c.a.replica().Term
		release := c.holdPipes(func(p *machine.Pipe) bool { return p.To == c.a.process && p.From.Identity.Role == pki.Anchor })
		w := k.put("v2")
		c.RunFor(4 * moment)
		c.After(3*moment, c.a.process.Pause())
		release()
		c.ends(w, "v2")
		c.RunFor(time.Second)
		must.Equal(t, c.a.replica().Term, term)
	})
}
