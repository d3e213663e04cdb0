package node

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/register"
)

// Named admins and operators can be revoked, but most of their calls pass no shard, whose fence would catch a node
// with an old map. So a node fetches the control group's map for each such call, and then checks the caller again.

// vouchStaff takes over a call that passes no shard, and reports whether it has.
func (c *client) vouchStaff(call *call) bool {
	n := c.node
	switch request := call.Request; {
	case request.Object != "" || request.GetList() != nil || request.GetPing() != nil || request.GetUnwatch() != nil:
		return false
	case request.GetClusterStatus() != nil:
		n.Runtime.Go(func() { c.answerStatus(call) })
	default:
		c.recheck(func(reply *pb.Reply) {
			if reply.Status == pb.Reply_OK {
				n.dispatchAlone(call)
			} else {
				call.Answer(reply)
			}
		})
	}
	return true
}

// recheck answers OK only if the control group's present map has not revoked the caller.
func (c *client) recheck(done func(*pb.Reply)) {
	c.node.changeMap(nil, func(reply *pb.Reply) {
		if reply.Status == pb.Reply_OK && revoked(c.node.Map(), &c.who) {
			reply = c.denial()
		}
		done(statusOnly(reply))
	})
}

// mayCopy reports whether the peer is an admin who may take or send a backup. For a named admin it waits for the control group.
func (c *client) mayCopy() bool {
	if !c.who.Named {
		return c.who.Role == pki.Admin
	}
	replies := host.NewMailbox[*pb.Reply](c.node.Runtime)
	c.recheck(func(reply *pb.Reply) { replies.Put(reply) })
	return replies.Wait(c.node.ctx, host.Forever) && replies.Take()[0].Status == pb.Reply_OK
}

// answerStatus works without the control group, since that is when a status is needed most.
// The caller is then checked against the newest map that any node in reach has.
func (c *client) answerStatus(call *call) {
	status := c.node.clusterStatus()
	m := c.node.Map()
	switch {
	case revoked(m, &c.who):
		call.Answer(c.denial())
	case status.Keyring == nil && slices.ContainsFunc(status.Nodes, func(other *pb.NodeStatus) bool { return other.MapVersion > m.Version }):
		call.Busy("this node has not heard of the latest map")
	default:
		if c.who.Role == pki.Operator {
			status.Map = status.Map.CloneVT()
			status.Map.Values = slices.DeleteFunc(status.Map.Values, register.Owns)
		}
		call.Answer(&pb.Reply{ClusterStatus: hideAlarms(call, status)})
	}
}
