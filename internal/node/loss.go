package node

import (
	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// release returns the call that lets a new epoch serve, if this node leads it and the map allows it.
func (g *group) release() *pb.Request {
	if l := g.ledger.Load(); l != nil && g.leads() && l.Held() {
		if release := control.ReleaseOf(g.node.Map(), g.Id); release != nil && uint64(l.Generation()) >= release.KeyGeneration {
			return &pb.Request{Shard: g.Id, Call: &pb.Request_Release{Release: release}}
		}
	}
	return nil
}
