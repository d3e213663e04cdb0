package route

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv/envtest"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// replicas stands for all of a node's own. They answer each call at once, with the shard that it reached.
type replicas struct{ leader uint32 }

func (r *replicas) NewLocal(*Group) Local     { return r }
func (r *replicas) NewBatch() Batch           { return r }
func (r *replicas) Leaderless() time.Duration { return 0 }
func (r *replicas) Leader() uint32            { return r.leader }
func (*replicas) SplitChild() uint32          { return 0 }
func (*replicas) Flush()                      {}

func (*replicas) Submit(g *Group, c *call.Call) {
	c.Answer(&pb.Reply{Route: &pb.Route{Shard: g.Id}})
}

func start(r *envtest.Rig) (*Router, *replicas) {
	router, local := New(r.Env, frontend.DefaultLimits.Node, nil, r.Loops.NewCall), new(replicas)
	router.Attach(r.Map(), local)
	r.Goroutines.Go(router.Run)
	return router, local
}

func TestACallWaitsForALeaderUnlessItWasForwarded(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		router, local := start(r)
		var replies envtest.Replies
		router.AskLocal(&pb.Request{Object: "config"}, replies.Add)
		router.Ask(&pb.Request{Object: "config"}, replies.Add)
		r.Sleep(r.Election / 2)
		must.Equal(t, replies.String(), "NOT_LEADER")
		local.leader = r.ID
		r.Sleep(2 * reroutePause)
		must.Equal(t, replies.String(), "NOT_LEADER OK")
		must.Equal(t, replies[1].Route.Shard, router.ShardAt(proof.Locate("config")))
		must.Equal(t, router.routed.Load(), 0)
	})
}

func TestOnlyScoutsLookForALeaderThatIsOutOfReach(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		router, local := start(r)
		g := router.Group(1)
		local.leader = 2 // Nothing listens there.
		router.Ask(&pb.Request{Shard: 1}, func(*pb.Reply) {})
		must.Equal(t, g.awaitsLeader(), false)
		r.Sleep(r.Election / 2)
		must.Equal(t, g.awaitsLeader(), true)
		local.leader = r.ID
		must.Equal(t, g.awaitsLeader(), false)
	})
}

func TestACallThatFindsNoLeaderOrNoShardFails(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		router, _ := start(r)
		var replies envtest.Replies
		router.Ask(&pb.Request{Shard: 9}, replies.Add)
		must.Equal(t, replies.String(), "UNAVAILABLE")
		router.Ask(&pb.Request{Shard: 1}, replies.Add)
		r.Sleep(r.RouteTimeout() + r.Election)
		must.Equal(t, replies.String(), "UNAVAILABLE UNAVAILABLE")
		must.Equal(t, router.routed.Load(), 0)
	})
}

func TestOnlyANewerMapIsLearnedAndGroupsOutliveIt(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		router, _ := start(r)
		var seen []uint64
		router.OnMap(func(_, latest *pb.ClusterMap) { seen = append(seen, latest.Version) })
		first, newer := router.Group(1), r.Map().CloneVT()
		newer.Version, newer.Nodes = 5, newer.Nodes[:2]
		for _, m := range []*pb.ClusterMap{nil, newer, r.Map(), newer} {
			router.Learn(m)
		}
		must.Equal(t, fmt.Sprint(seen), "[1 5]")
		must.Equal(t, router.Peer(3), nil)
		must.Equal(t, router.Group(1), first)
		must.Equal(t, first.Info(), newer.Shard(1))
		must.Equal(t, router.ShardAt(first.Info().Last), 1)
		must.Equal(t, router.ShardAt(first.Info().Last+1), 2)
	})
}

func TestManyCallsThatARelayGivesBackMoveOnByOneRelay(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		router, _ := start(r)
		g := router.Group(1)
		g.relay.Store(2)
		for _, node := range []uint32{3, 2, 2} {
			g.missedRelay(node, 0)
		}
		must.Equal(t, g.relayMisses.Load(), 1)
	})
}
