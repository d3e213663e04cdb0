package clustercmd

import (
	"context"
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/cli"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func healthyStatus() *admin.Status {
	return &admin.Status{
		Nodes: []admin.NodeStatus{{Name: "node-1"}}, Anchors: []admin.AnchorStatus{{Name: "anchor-1"}},
		Shards: []admin.ShardStatus{{ID: 1, Serving: true, Replicas: []admin.ReplicaStatus{{Node: "node-1", Joined: true}}}},
	}
}

func loseContents(s *admin.Status) { s.Shards[0].Replicas[0].DamagedVersions = 1 }

func TestLostContentsKeepNoStoreFromBeingRead(t *testing.T) {
	lacking, checked := healthyStatus(), healthyStatus()
	loseContents(lacking)
	loseContents(checked)
	calls := statusCalls{
		await: func(final func(*admin.Status) bool) (*admin.Status, error) {
			must.Equal(t, final(lacking), true)
			return lacking, nil
		},
		check: func(context.Context) (*admin.Status, error) { return checked, nil },
	}
	for _, wait := range []bool{false, true} {
		must.Equal(t, must.Get(awaitStatus(t.Context(), calls, wait, true, false)) == checked, true)
	}
}

func TestAFailedStatusSaysOnlyWhatItKnows(t *testing.T) {
	silentShard := func(s *admin.Status) { s.Shards[0].Serving, s.Shards[0].Unknown = false, true }
	for name, c := range map[string]struct {
		strict bool
		change func(*admin.Status)
		want   string
	}{
		"a silent shard":       {false, silentShard, "unknown: it is unknown"},
		"a refusing shard":     {false, func(s *admin.Status) { s.Shards[0].Serving = false }, "unhealthy: the cluster is not healthy"},
		"a stale replica":      {false, func(s *admin.Status) { s.Shards[0].Replicas[0].Joined = false }, "unhealthy: the cluster is not healthy"},
		"a shard without room": {false, func(s *admin.Status) { s.Shards[0].Problem = "it takes no new commits" }, "unhealthy: the cluster is not healthy"},
		"a node without room":  {false, func(s *admin.Status) { s.Nodes[0].TurnsClientsAway = true }, "unhealthy: the cluster is not healthy"},
		"a silent node": {false, func(s *admin.Status) {
			s.Nodes[0].Silent, s.Shards[0].Replicas[0].Joined = true, false
		}, "unhealthy: the cluster is not healthy, and some nodes don't answer"},
		"a silent anchor": {true, func(s *admin.Status) { s.Anchors[0].Problem, s.Anchors[0].Unknown = "slow", true }, "unknown: it is unknown"},
		"an unread store": {true, func(s *admin.Status) { s.Shards[0].Replicas[0].Unread = true }, "unknown: it is unknown"},
		"a lost anchor":   {true, func(s *admin.Status) { s.Anchors[0].Problem = "down" }, "unhealthy: the cluster serves, but has problems"},
		"lost contents":   {true, loseContents, "damaged: nothing else is wrong"},
		"lost contents, and an unread store": {true, func(s *admin.Status) {
			loseContents(s)
			s.Shards[0].Replicas[0].Unread = true
		}, "unhealthy: the cluster serves, but has problems"},
		"damaged contents that a node may have": {true, func(s *admin.Status) {
			loseContents(s)
			s.Shards[0].Replicas[0].Seeking = true
		}, "unhealthy: the cluster serves, but has problems"},
		"a lost anchor, and a silent shard": {true, func(s *admin.Status) {
			silentShard(s)
			s.Anchors[0].Problem = "down"
		}, "unhealthy: the cluster has problems"},
	} {
		t.Run(name, func(t *testing.T) {
			s := healthyStatus()
			c.change(s)
			must.Equal(t, passes(s, c.strict), false)
			err := whyNot(s, c.strict)
			must.Fail(t, fmt.Errorf("%s: %w", cli.CodeOf(err, nil), err), c.want)
		})
	}
}
