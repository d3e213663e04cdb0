package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

func TestADeadNodeWithNoReplicaIsNotTakenForAReplacement(t *testing.T) {
	text := DescribeReplacements(&admin.Status{
		Zones:  []admin.ZoneLoss{{Zone: "a"}},
		Nodes:  []admin.NodeStatus{{Name: "node-1", Zone: "a", Silent: true}, {Name: "node-4", Zone: "a", Silent: true}},
		Shards: []admin.ShardStatus{{Serving: true, Replicas: []admin.ReplicaStatus{{Node: "node-1"}}}},
	}, "admin.toml")
	var broken error
	if !strings.Contains(text, "node add") || !strings.Contains(text, "remove node-4") {
		broken = errors.New(text)
	}
	known.Issue(t, "dead-spare-hides-from-site-commands", broken)
}
