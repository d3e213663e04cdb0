package peer

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv/envtest"
	"github.com/ledgerlock/ledgerlock/internal/server/reach"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestEachShardOfASilentPeerIsDoubtedOnceAndOnlyAbandonedCallsAreRecalled(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		p := New(r.Env, r.Map().Node(2), reach.New(r.Env).ToNode("gone"), nil, nil)
		for tag, shard := range []uint32{1, 1, 2, 2, 2} {
			p.forwarded[uint64(tag)] = &call.Call{Shard: shard}
		}
		recall := func(abandoned uint32) string {
			var shards []uint32
			calls, doubted := p.CheckSilence(func(c *call.Call) bool { return c.Shard == abandoned })
			for _, c := range calls {
				shards = append(shards, c.Shard)
			}
			return fmt.Sprint(shards, doubted)
		}
		p.requests.wait, p.requests.heard = awaitsPong, r.Runtime.Elapsed()
		must.Equal(t, recall(1), "[] []")
		r.Sleep(r.Timeout())
		must.Equal(t, recall(0), "[] [1 2]")
		must.Equal(t, recall(0), "[] []")
		must.Equal(t, recall(2), "[2 2 2] []")
	})
}

// A peer whose budget is full of large calls reads no ping, and has no progress to report.
func TestEachLinkThatIsClosedBehindALargeCallGivesTheNextMoreTime(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		p, usual := New(r.Env, r.Map().Node(2), nil, nil, nil), 3*r.Timeout()
		p.forwarded[1] = &call.Call{Size: 1 << 20}
		must.Equal(t, p.givesUp(&p.requests, 2*usual, usual), true)
		must.Equal(t, p.givesUp(&p.requests, 2*usual, usual), false)
		must.Equal(t, p.givesUp(&p.requests, 5*usual, usual), true)
		must.Equal(t, p.givesUp(&p.raft, 2*usual, usual), true)
	})
}
