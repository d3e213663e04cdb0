package cluster

import (
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A restored cluster takes its date once, when its control group first serves. That needs warm anchors, so it follows
// the admin's word that no other copy of the cluster will serve again. The date gives every shard its epoch, its floor and
// its key generation (see ledger.Dated), and no shard serves before it has logged them.

// DatePending is why a call is turned away after AwaitsDate.
const DatePending = "the restored cluster is taking its date, which needs the control group, and clocks that are not behind its backup"

// AwaitsDate reports whether a request has to wait for the cluster's date, in a shard that is in that epoch.
func AwaitsDate(settings *pb.Settings, epoch uint32, request *pb.Request) bool {
	if !settings.Provisional && epoch >= settings.FirstEpoch {
		return false
	}
	switch request.Call.(type) {
	case *pb.Request_InstallKeys, *pb.Request_Release, *pb.Request_Retain, *pb.Request_Split:
		return false
	}
	return true
}

// TakeDate runs until the cluster has its date, which is from the cluster's time, so that no single clock decides it.
// Every node tries, and the first change that is logged wins.
func (c *Cluster) TakeDate(t *Timekeeper) {
	for warned := false; c.Ctx.Err() == nil && c.Map().Settings.Provisional; c.Sleep(c.Election) {
		if !c.changeMapAndWait(nil) || !t.surveyed() || !t.KnowsTime() {
			continue
		}
		m := c.Map()
		latest, _ := control.LatestLoss(m)
		switch epoch := ledger.EpochAt(c.Clock.Now().UnixMilli()); {
		case epoch <= latest: // A later restore could not get its floor past the IDs that were decided under a date in the future.
			if !warned {
				c.Logger.Warn("the restored cluster waits, because its time is behind its backup: set the clocks, or restore again on a machine whose clock is right")
			}
			warned = true
		case c.Sleep(ledger.Spacing) && c.Map().Settings.Provisional:
			// After another change of the map, the new date might be ignored, and the old one made final.
			c.changeMapAndWait(&pb.MapChange{IfVersion: new(m.Version), Redate: ledger.Dated(epoch), FinalDate: true})
		}
	}
}

// changeMapAndWait reports whether the control group has made a change, which may be nil.
func (c *Cluster) changeMapAndWait(change *pb.MapChange) bool {
	replies := host.NewMailbox[*pb.Reply](c.Runtime)
	c.ChangeMap(change, func(reply *pb.Reply) { replies.Put(reply) })
	return replies.Wait(c.Ctx, host.Forever) && replies.Take()[0].Status == pb.Reply_OK
}
