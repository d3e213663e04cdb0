package node

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// takeRelay gives a replica a message that has come through the anchors. A node that was removed is not heard this way either.
func (n *node) takeRelay(sender string, relay *pb.Relay) {
	from, r := n.router.PeerWho(pki.Identity{Role: pki.Node, Name: sender}), n.shards.ReplicaOf(relay.Shard)
	if from != nil && r != nil && !n.removed() {
		r.StepRelayed(from.Id, relay)
	}
}
