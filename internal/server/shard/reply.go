package shard

import (
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Complete makes the reply for a call's result, and returns false if it has taken the call over instead.
// A read of history that is not in memory goes to the disk's readers first.
func (s *Set) Complete(c *call.Call) bool {
	s.replyTo(c)
	return c.Reply.Status != pb.Reply_OK || c.Request.GetRead().GetLimit() == 0 || s.reads.addHistory(c)
}

// replyTo makes the reply for a call's result, with its statement still to be signed.
func (s *Set) replyTo(c *call.Call) {
	request, result := c.Request, &c.Result
	served := request.Object != "" && result.Status == pb.Reply_OK
	reply := c.NewReply()
	reply.Status, reply.Detail, reply.KeyGeneration = result.Status, result.Detail, uint64(result.Shard.Generation())
	c.Caller.HideAlarm(reply)
	lacksKeys := request.KeyGeneration != reply.KeyGeneration
	if result.Status == pb.Reply_TOO_OLD || lacksKeys {
		reply.EarliestMs = result.Shard.Earliest()
	}
	if !served {
		return
	}
	if result.Statement.Kind != 0 {
		c.AddStatement(s.Cluster)
		reply.WantsAcknowledgement = result.Statement.IsLoss() && !s.Names.Passes(request, result.Statement.Epoch)
	}
	if !result.Committed {
		reply.Head, reply.Fence = result.Object.Head.Message(), result.Object.Fence.Message()
		reply.Tenure = result.Shard.Tenure()
	}
	if result.LastOpen.Number != 0 {
		reply.LastOpen = result.LastOpen.Message()
	}
	reply.Turn = (result.Statement.Kind == proof.Refusal || request.TurnToken != 0) && s.turns.HasLine(request.Object)
	if lacksKeys {
		reply.Keys = result.Shard.Keys(request.Object, s.Clock.Now())
		reply.Keys.PeriodMs = s.Map().Settings.RotateEveryMs
	}
}
