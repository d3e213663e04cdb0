package node

import (
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// listening is a set of anchors that the node takes relays from.
type listening struct {
	set  *pb.AnchorSet
	stop context.CancelFunc
}

// listenForRelays makes those sets the ones that a map calls for. A set that has changed gets new connections.
func (n *node) listenForRelays(m *pb.ClusterMap) {
	wanted := relayingSets(m, n.ID)
	n.listenings = slices.DeleteFunc(n.listenings, func(l listening) bool {
		i := slices.IndexFunc(wanted, l.set.EqualVT)
		if i < 0 {
			l.stop()
		} else {
			wanted = slices.Delete(wanted, i, i+1)
		}
		return i < 0
	})
	for _, set := range wanted {
		ctx, stop := context.WithCancel(n.Ctx)
		n.listenings = append(n.listenings, listening{set, stop})
		anchor.Listen(ctx, n.Goroutines, anchor.ListenConfig{
			Runtime: n.Runtime, Network: n.Dialer, Set: set, Addresses: n.Addresses, Timeout: 4 * n.Election,
			Relayed: func(from string, relay *pb.Relay) { n.takeRelay(set, from, relay) },
		})
	}
}

// relayingSets lists the sets of a node's group mates.
func relayingSets(m *pb.ClusterMap, id uint32) (sets []*pb.AnchorSet) {
	for _, mate := range m.GroupMates(id) {
		if set := pb.NewAnchorSet(m.AnchorsOf(m.Node(mate)), 0); !slices.ContainsFunc(sets, set.EqualVT) {
			sets = append(sets, set)
		}
	}
	return sets
}

// takeRelay gives a replica a message that has come through a set. It must be the sender's own, and a node that was removed is not heard.
func (n *node) takeRelay(set *pb.AnchorSet, sender string, relay *pb.Relay) {
	from, r := n.router.PeerWho(pki.Identity{Role: pki.Node, Name: sender}), n.shards.ReplicaOf(relay.Shard)
	if from != nil && set.Place(from.Anchors[0]) >= 0 && r != nil && !n.removed() {
		r.StepRelayed(from.Id, relay)
	}
}
