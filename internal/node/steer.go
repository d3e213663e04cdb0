package node

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// goneAfter is in election time-outs, since a node last said that it can anchor its writes.
const goneAfter = 40

// steer does the work of the control group's leader, whenever this node is that.
// It plans again only when the map or a node's health has changed.
func (n *node) steer(ctx context.Context) {
	var since time.Duration // this node has led
	var idle *pb.ClusterMap // for which there was nothing to do,
	var was []control.Health
	for g := n.group(control.Group); host.Sleep(ctx, n.Runtime, n.election/8); {
		now, l := n.Runtime.Elapsed(), n.layout.Load()
		if g.leadingControl().GetMap() == nil {
			since = now
			continue
		}
		var healths []control.Health
		for _, p := range l.peers {
			p.tend()
			healths = append(healths, p.health(now, since))
		}
		n.recordLevel(ctx, l)
		if now-since < n.election || l.ClusterMap == idle && slices.Equal(healths, was) {
			continue
		}
		change := control.Plan(l.ClusterMap, func(id uint32) control.Health { return l.peerByID[id].health(now, since) })
		if change == nil {
			idle, was = l.ClusterMap, healths
			continue
		}
		answered := n.Runtime.NewSignal()
		n.changeMap(change, func(reply *pb.Reply) {
			n.Logger.Debug("planned", "change", change, "status", reply.Status, "detail", reply.Detail)
			answered.Notify()
		})
		answered.Wait(ctx, host.Forever)
	}
}

func (p *peer) health(now, leadingSince time.Duration) control.Health {
	switch usable := time.Duration(p.usable.Load()); {
	case usable != 0 && now-usable < 2*p.node.tendEvery():
		return control.Alive
	case now-max(usable, leadingSince) < goneAfter*p.node.election:
		return control.Silent
	}
	return control.Gone
}

// reportSettled tells the control group that this one's log has the members that a version of the shard asks for.
func (g *group) reportSettled(version uint64) {
	if !g.reporting.Swap(true) {
		g.node.changeMap(&pb.MapChange{Settle: &pb.MapChange_Settle{Shard: g.Id, Version: version}}, func(*pb.Reply) { g.reporting.Store(false) })
	}
}
