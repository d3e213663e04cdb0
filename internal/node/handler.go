package node

import (
	"github.com/ledgerlock/ledgerlock/internal/frontend"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
)

// handler is the node as one of its event loops sees it. It implements frontend.Handler.
type handler struct {
	*node
	batch batch
}

// Handle authorizes a call, and routes it.
func (h *handler) Handle(c *call) {
	from := clientOf(c)
	if from.who.Role != pki.Node {
		from.heard.Store(int64(c.Arrived))
		c.Deadline = c.Arrived + h.patience()
	}
	if status, err := permit(from.who, c.Request); err != nil {
		c.Fail(status, "%v", err)
	} else if err := checkSize(c.Request, c.Size); err != nil {
		c.Fail(pb.Reply_INVALID, "%v", err)
	} else if from.vouch(c) && from.admitList(c) {
		h.dispatch(c, &h.batch)
	}
}

// Flush proposes what has been admitted.
func (h *handler) Flush() { h.batch.flush() }

// Complete makes the reply for a result. A read of history that is not in memory goes to the disk's readers first.
func (h *handler) Complete(c *call) bool {
	h.replyTo(c)
	return c.Reply.Status != pb.Reply_OK || c.Request.GetRead().GetLimit() == 0 || h.reads.addHistory(c)
}

// Replying counts a reply, and notes which keys its client now knows of.
func (h *handler) Replying(c *call) {
	from := clientOf(c)
	if c.Listing {
		from.quota.lists.Add(-1)
	}
	if h.invite(c); c.Reply == nil || c.Deadline == 0 {
		return
	}
	h.countReply(c)
	if generation := c.Reply.KeyGeneration; generation != 0 {
		from.told.Store(generation)
		h.noteGeneration(generation)
	}
}

// Broken tells the peer what it did wrong.
func (h *handler) Broken(conn *frontend.Conn, err error) {
	h.Logger.Warn("closing a connection", "peer", conn.Owner.(*client).who.Name, "error", err)
	conn.Push(&pb.Reply{Status: pb.Reply_INVALID, Detail: err.Error()}, nil)
}

// Closed forgets a connection.
func (h *handler) Closed(conn *frontend.Conn) {
	c := conn.Owner.(*client)
	h.watches.unwatchAll(c)
	h.clients.Add(-1)
	c.release()
}

// replyTo makes the reply for a call's result, with its statement still to be signed.
func (n *node) replyTo(c *call) {
	request, result := c.Request, &c.Result
	served := request.Object != "" && result.Status == pb.Reply_OK
	reply := c.NewReply()
	reply.Status, reply.Detail, reply.KeyGeneration = result.Status, result.Detail, uint64(result.Shard.Generation())
	hideAlarm(c, reply)
	lacksKeys := request.KeyGeneration != reply.KeyGeneration
	if result.Status == pb.Reply_TOO_OLD || lacksKeys {
		reply.EarliestMs = result.Shard.Earliest()
	}
	if !served {
		return
	}
	if result.Statement.Kind != 0 {
		c.AddStatement(n.gate.Cluster)
	}
	if !result.Committed {
		reply.Head, reply.Fence = result.Object.Head.Message(), result.Object.Fence.Message()
	}
	if lacksKeys {
		reply.Keys = result.Shard.Keys(request.Object, n.clock.Now())
		reply.Keys.PeriodMs = n.Map().Settings.RotateEveryMs
	}
}

// signer returns what to sign with. A renewed certificate is learned first, since replies take it from the verifier.
func (n *node) signer() *pki.Credentials {
	current := n.Signer.Current()
	if current != n.knownSigner.Load() {
		if err := n.gate.Verifier.Learn(current.Certificate.Raw); err != nil {
			n.stop(err)
		}
		n.knownSigner.Store(current)
	}
	return current
}
