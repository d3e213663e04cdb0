package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The hops are to the leader, a follower, its anchors, the leader and the client. The bound leaves no time for a sixth.
func TestACommitOnSeparateMachinesTakesFiveHops(t *testing.T) {
	const hop = 10 * time.Millisecond
	for _, clients := range []int{1, 16} {
		t.Run(fmt.Sprint(clients, " clients"), func(t *testing.T) {
			c := newRoomyCluster(t)
			for _, s := range c.servers() {
				s.Site = "a"
			}
			c.SetRoundTrip("a", "a", 2*hop)
			each(c.nodes, (*server).restart)
			c.RunFor(3 * time.Second)
			c.awaitAllLedBy(c.a)
			must.Equal(t, tookOver(6*hop, c.timeCalls(clients, func(k *client, s *ledgerlock.Session, _ string) error {
				_, err := s.Commit(k.process.Context(), s.Head(), []byte("contents"))
				return err
			})), nil)
		})
	}
}
