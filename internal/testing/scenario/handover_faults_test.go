package scenario

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The followers have restarted, so they remember no leader that refused commits.
func TestFullFollowersTakeANewLeadersFirstEntry(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 3)
	c.leave(exhausted, c.b, c.c)
	each(c.nodes, (*server).kill)
	each(c.nodes, (*server).start)
	c.awaitLeader(c.a)
	c.holds(3)
	c.refusesFor(c.b, c.c)
}

func TestAQuietLeaderThatHasLostItsAnchorsHandsOver(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	c.RunFor(time.Second)
	c.a.part(c.anchors...)
	must.Equal(t, c.send(applianceID, c.b, readRequest()).wait().GetHead().GetVersion(), 1)
}

func TestAShardServesSoonAfterItsStoresAreMended(t *testing.T) {
	for name, fault := range map[string]func(*server) *atomic.Pointer[error]{
		"not opened":  func(s *server) *atomic.Pointer[error] { return &s.openErr },
		"not written": func(s *server) *atomic.Pointer[error] { return &s.tableErr },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.fill(1, 3)
			broken := []*server{c.b, c.c}
			each(broken, func(s *server) {
				fault(s).Store(new(error(syscall.EROFS)))
				s.restart()
			})
			c.RunFor(8 * time.Minute)
			each(broken, func(s *server) { fault(s).Store(nil) })
			c.RunFor(patience + time.Second)
			c.holds(3)
		})
	}
}

// The new leader has had no answer to a heartbeat yet.
func TestANewLeaderKnowsAtOnceThatItsFollowersAreShortOfSpace(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 3)
	c.leave(short, c.b, c.c)
	refused := c.newClient().put("refused")
	for range 5 {
		c.a.restart()
		c.RunFor(2 * time.Second)
	}
	c.ends(refused, "unknown")
}
