package adminapi

import (
	"cmp"
	"context"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// startsLevel2 reports whether a change would put the level in use from which anchors must remember.
func startsLevel2(m *pb.ClusterMap, change *pb.MapChange) bool {
	return m.LevelInUse() < pb.LivesLevel && (&pb.ClusterMap{Values: change.GetValues()}).LevelInUse() >= pb.LivesLevel
}

// startLevel2 makes such a change, once every anchor is ready for it. A refusal for an anchor's sake comes without the map.
func (a *API) startLevel2(c *frontend.Call, change *pb.MapChange) {
	await := func(change *pb.MapChange) (reply *pb.Reply) {
		answered := a.Runtime.NewSignal()
		a.change(c, &pb.ControlCall{Change: change}, func(r *pb.Reply) { reply = r; answered.Notify() })
		answered.Wait(context.Background(), host.Forever)
		return reply
	}
	current := await(new(pb.MapChange))
	if current.Status != pb.Reply_OK {
		c.Answer(current)
		return
	}
	m, anchors := current.Control.GetMap(), anchoradmin.Caller{Runtime: a.Runtime, Network: a.Dialer, Timeout: 4 * a.Timeout()}
	if change = change.CloneVT(); change.IfVersion == nil { // No anchor may be added or replaced meanwhile.
		change.IfVersion = &m.Version
	}
	if *change.IfVersion == m.Version && startsLevel2(m, change) {
		if err := anchors.PrepareUpgrade(a.Ctx, m); a.Ctx.Err() != nil {
			c.Fail(pb.Reply_UNAVAILABLE, "the node is stopping")
			return
		} else if err != nil {
			c.Fail(pb.Reply_INVALID, "every anchor must first run this release, and be ok: %v", err)
			return
		}
	}
	reply := await(change)
	if m = cmp.Or(reply.Control.GetMap(), a.Map()); m.LevelInUse() >= pb.LivesLevel {
		if err := anchors.FinishUpgrade(a.Ctx, m); err != nil {
			a.Logger.Warn("an anchor has yet to hear of feature level 2, and will from its nodes or its peers", "error", err)
		}
	}
	c.Answer(reply)
}
