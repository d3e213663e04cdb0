package node

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// steer does the work of the control group's leader, whenever this node is that.
func (n *node) steer(ctx context.Context) {
	for g := n.group(control.Group); host.Sleep(ctx, n.Runtime, n.election/4); {
		if g.leadingControl().GetMap() == nil {
			continue
		}
		for _, p := range n.peers() {
			p.tend()
		}
	}
}

// reportSettled tells the control group that this one's log has the members that a version of the shard asks for.
func (g *group) reportSettled(version uint64) {
	if !g.reporting.Swap(true) {
		g.node.changeMap(&pb.MapChange{Settle: &pb.MapChange_Settle{Shard: g.Id, Version: version}}, func(*pb.Reply) { g.reporting.Store(false) })
	}
}
