package shard

import (
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/cluster"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// unacknowledged is all that a client of the previous release can show of the notice.
const unacknowledged = `an admin has accepted a loss that may have taken versions of any object. ` +
	`This name is served again once it has run "ledgerlock acknowledge", or an admin has for it`

// passesNotice reports whether a call's name is known to have been told of the shard's last loss. If not, it has taken the call over.
// Evidence always passes, since its answer says exactly what was lost.
//
// The epoch is the one in which the call will be decided, which a new shard's ledger may not have entered yet.
func (g *Shard) passesNotice(c *call.Call) bool {
	s, l := g.set, g.ledger.Load()
	if g.Id == control.Group || l == nil || c.Request.GetEvidence() != nil || c.Request.GetReadRecords() != nil { // A page reports a loss itself.
		return true
	}
	epoch := max(l.Epoch(), s.Map().EpochOf(g.Info()))
	if s.Names.Passes(c.Request, epoch) {
		return true
	}
	s.Names.Check(c, epoch, func(passes bool) {
		if !passes {
			s.reads.add(c, func() { g.tell(c) })
			return
		}
		var b Batch
		s.Router.Route(c, &b)
		b.Flush()
	})
	return false
}

// tell answers a call with the signed notice of a loss, and decides nothing.
func (g *Shard) tell(c *call.Call) {
	s, l := g.set, g.ledger.Load()
	if cluster.AwaitsDate(s.Map().Settings, l.Epoch(), c.Request) { // Its client would acknowledge an epoch that is about to rise, and be told again.
		c.Unavailable(cluster.DatePending)
		return
	}
	if err := l.Notice(c.Request, s.Clock.Now().UnixMilli(), &c.Result); err != nil {
		g.ReadFailed(c, err)
		return
	} else if c.Result.Readmit {
		s.Router.Park(c)
		return
	}
	if s.replyTo(c); c.Reply.Status == pb.Reply_UNACKNOWLEDGED {
		c.Reply.Detail = unacknowledged
		c.AddStatement(s.Cluster)
	}
	c.Attest()
}

// acknowledge applies a node's call to the control group, and answers it unless it is nil.
func (m *machine) acknowledge(call *pb.Acknowledgements, c *call.Call) error {
	answer, err := control.Acknowledge(m.store, m.control.Load().GetMap(), call)
	if err == nil && c != nil {
		c.Answer(&pb.Reply{Acknowledged: answer})
	}
	return err
}
