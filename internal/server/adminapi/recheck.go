package adminapi

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// Named admins and operators can be revoked, but most of their calls pass no shard, whose fence would catch a node
// with an old map. So a node fetches the control group's map for each such call, and then checks the caller again.

// recheck answers OK only if the control group's present revocations leave the caller alone.
func (a *API) recheck(c *access.Sender, done func(*pb.Reply)) {
	a.cluster.Change(new(pb.ControlCall), func(reply *pb.Reply) {
		if reply.Status != pb.Reply_OK {
			done(call.StatusOnly(reply))
			return
		}
		m := reply.Control.Map
		a.Runtime.Go(func() {
			switch current := a.Await(func() bool { return a.Access.View().Map.Version >= m.Version }); {
			case c.Revoked():
				done(c.Denial())
			case !current:
				done(&pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: access.OldRevocations})
			case m.Access.GetUnconfirmed():
				done(&pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: access.Unconfirmed})
			default:
				done(new(pb.Reply))
			}
		})
	})
}

// UnlessRevoked takes a call over, and has it carried out if its caller can't be revoked, or passes a recheck.
func (a *API) UnlessRevoked(c *call.Call, carryOut func(*call.Call)) {
	from := c.Caller.Sender()
	if !from.Who.Revocable() {
		carryOut(c)
		return
	}
	a.recheck(from, func(reply *pb.Reply) {
		if reply.Status == pb.Reply_OK {
			carryOut(c)
		} else {
			c.Answer(reply)
		}
	})
}

// MayCopy reports whether a client is an admin who may take or send a backup. For a named admin it waits for the control group.
func (a *API) MayCopy(c *access.Sender) bool {
	if !c.Who.Named {
		return c.Who.Role == pki.Admin
	}
	replies := host.NewMailbox[*pb.Reply](a.Runtime)
	a.recheck(c, func(reply *pb.Reply) { replies.Put(reply) })
	return replies.Wait(a.Ctx, host.Forever) && replies.Take()[0].Status == pb.Reply_OK
}

// answerStatus works without the control group, since that is when a status is needed most.
// The caller is then checked against the newest map that any node in reach has.
// A revocation has returned only once every group has it, so those nodes must be a majority of some group.
func (a *API) answerStatus(c *access.Sender, call *call.Call) {
	status := a.cluster.Status(call.Request.GetClusterStatus())
	m, checked := a.Map(), a.Access.View().Map.Version
	switch {
	case c.Revoked():
		call.Answer(c.Denial())
	case checked < m.Version, status.Keyring == nil && slices.ContainsFunc(status.Nodes, func(other *pb.NodeStatus) bool { return other.MapVersion > checked }):
		call.Busy("this node has not heard of the latest map")
	case !reachesAMajority(status):
		call.Unavailable(access.Isolated)
	default:
		if c.Who.Role == pki.Operator {
			status.Map = status.Map.CloneVT()
			status.Map.Values = slices.DeleteFunc(status.Map.Values, register.Owns)
		}
		call.Answer(&pb.Reply{ClusterStatus: call.Caller.HideAlarms(status)})
	}
}

// reachesAMajority reports whether a status has been answered by most of the members of any group.
func reachesAMajority(status *pb.ClusterStatus) bool {
	return slices.ContainsFunc(status.Map.Shards, func(group *pb.ShardInfo) bool {
		answers := 0
		for _, member := range group.Members {
			if pb.ByID(status.Nodes, member.Node).GetClockMs() != 0 {
				answers++
			}
		}
		return answers > len(group.Members)/2
	})
}
