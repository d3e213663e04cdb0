package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// goneAfter is in election time-outs, since a node last said that it can anchor its writes.
const goneAfter = 40

// Reconcile does the work of the control group's leader, whenever this node is that.
// It plans again only when the map or a node's health has changed, and now and then for the disks' sake.
func (c *Cluster) Reconcile(ctx context.Context) {
	var since time.Duration  // This node has led since then.
	var idle *pb.ClusterMap  // There was nothing to do for this map.
	var was []control.Health // These were the nodes' healths at that time.
	var idleUntil time.Duration
	var fleet census
	outgrown := control.Outgrown{}
	for host.Sleep(ctx, c.Runtime, c.Election/8) {
		now, r := c.Runtime.Elapsed(), c.roster.Load()
		if c.local.LeadingControl().GetMap() == nil {
			since, fleet = now, census{}
			continue
		}
		var healths []control.Health
		spaces := control.Spaces{}
		for _, p := range r.members {
			p.heartbeat()
			healths, spaces[p.Id] = append(healths, p.health(now, since)), p.space.Load()
		}
		if raise := ownRaise(r.ClusterMap); raise != nil && !c.ServesOldLevels {
			c.changeAndWait(ctx, raise)
			continue
		}
		c.recordLevel(ctx, r)
		c.recordCapacity(ctx, r, healths, &fleet)
		if now-since < c.Election || r.ClusterMap == idle && slices.Equal(healths, was) && now < idleUntil {
			continue
		}
		spaces[0] = outgrown.Review(r.ClusterMap, spaces) // No node has that ID.
		health := func(id uint32) control.Health { return r.byID[id].health(now, since) }
		change := control.Plan(r.ClusterMap, health, spaces)
		if change == nil {
			c.cancelSplits(r.ClusterMap, health, spaces)
			idle, was, idleUntil = r.ClusterMap, healths, now+goneAfter*c.Election
			continue
		}
		c.changeAndWait(ctx, change)
	}
}

// changeAndWait tries a change once. The next round sees whether it was made.
func (c *Cluster) changeAndWait(ctx context.Context, change *pb.MapChange) {
	answered := c.Runtime.NewSignal()
	c.ChangeMap(change, func(reply *pb.Reply) {
		c.Logger.Debug("planned", "change", change, "status", reply.Status, "detail", reply.Detail)
		answered.Notify()
	})
	answered.Wait(ctx, host.Forever)
}

// cancelSplits asks the parents of the splits that keep them on full nodes to cancel those.
func (c *Cluster) cancelSplits(m *pb.ClusterMap, health func(uint32) control.Health, spaces control.Spaces) {
	for _, child := range control.SplitsToCancel(m, health, spaces) {
		cancel := &pb.Split{Child: child.Id, CancelFrom: child.First}
		c.router.AskWithin(goneAfter*c.Election, &pb.Request{Shard: child.Parent, Call: &pb.Request_Split{Split: cancel}}, func(*pb.Reply) {})
	}
}

func (p *member) health(now, leadingSince time.Duration) control.Health {
	switch usable := time.Duration(p.usable.Load()); {
	case usable != 0 && now-usable < 2*p.cluster.heartbeatEvery():
		return control.Alive
	case now-max(usable, leadingSince) < goneAfter*p.cluster.Election:
		return control.Silent
	}
	return control.Gone
}
