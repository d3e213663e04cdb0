package node

import (
	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/cluster"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/session"
	"github.com/ledgerlock/ledgerlock/internal/server/shard"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// handler is the node as one of its event loops sees it. It implements frontend.Handler.
type handler struct {
	*node
	batch shard.Batch
	stamp stamp
}

// Handle admits a call, and passes it to the handler of its kind.
func (h *handler) Handle(conn *frontend.Conn, c *call.Call) {
	from, k := conn.Owner.(*session.Session), kindOf(c.Request)
	from.Calling(c)
	if !h.admit(k, &from.Sender, from.Level, c) {
		return
	}
	if c.Origin == call.Client {
		h.resume.AskForProofs(from)
	}
	switch {
	case k.here != nil:
		k.here(h, from, c)
	case from.NeedsOperatorsService(c.Request):
		h.redactor.Serve(c)
	default:
		h.router.Route(c, &h.batch)
	}
}

// admit reports whether a call may go on, given the feature level of its sender's release. Otherwise it has answered it.
func (h *handler) admit(k kind, from *access.Sender, level uint32, c *call.Call) bool {
	if refusal := k.admit(from, c); refusal != nil {
		c.Answer(refusal)
		return false
	}
	if c.Origin == call.Client {
		inUse := h.Map().LevelInUse()
		if h.ServesOldLevels {
			inUse = max(inUse, pb.PreviousLevel)
		}
		if refusal := k.checkLevels(c.Request, from.Who.Role, inUse, level); refusal != nil {
			h.refuseForLevel(c, refusal)
			return false
		}
		c.Deadline = c.Arrived + h.RouteTimeout()
	}
	return true
}

// refuseForLevel allows for a map that is merely old. The node asks for a newer one, or sends the client on if it can't get any.
func (h *handler) refuseForLevel(c *call.Call, refusal *pb.Reply) {
	h.router.OldMap().Notify()
	if h.router.CutOff() && refusal.Status == pb.Reply_BUSY {
		refusal.Status, refusal.RetryAfterMs = pb.Reply_UNAVAILABLE, 0
	}
	c.Answer(refusal)
}

// Flush proposes what has been admitted.
func (h *handler) Flush() { h.batch.Flush() }

// Complete makes the reply for a result.
func (h *handler) Complete(c *call.Call) bool { return h.shards.Complete(c) }

// Replying completes the reply to a connection's call.
func (h *handler) Replying(conn *frontend.Conn, c *call.Call) {
	h.finish(c)
	conn.Owner.(*session.Session).Replying(c)
}

// finish counts a reply to a client, and takes out of it what that may not see.
func (h *handler) finish(c *call.Call) {
	if c.Reply != nil && c.Origin == call.Client {
		h.countReply(c)
		h.names.NoteRead(c)
	}
	c.Reply = c.Caller.Finish(c.Request, c.Reply)
}

// Broken tells the peer what it did wrong.
func (h *handler) Broken(conn *frontend.Conn, err error) {
	h.Logger.Warn("closing a connection", "peer", conn.Owner.(*session.Session).Who.Name, "error", err)
	conn.Push(&pb.Reply{Status: pb.Reply_INVALID, Detail: err.Error()}, nil)
}

// Closed forgets a connection.
func (h *handler) Closed(conn *frontend.Conn) {
	c := conn.Owner.(*session.Session)
	h.watches.UnwatchAll(&c.Watches)
	h.agents.NoteClosed(c)
	c.Release()
}

func (h *handler) clusterStatus(_ *session.Session, c *call.Call) { h.admin.ClusterStatus(c) }
func (h *handler) changeMap(_ *session.Session, c *call.Call)     { h.admin.ChangeMap(c) }
func (h *handler) serveAccess(_ *session.Session, c *call.Call)   { h.admin.ServeAccess(c) }
func (h *handler) serveLabels(_ *session.Session, c *call.Call)   { h.admin.ServeLabels(c) }
func (h *handler) rotateKeys(_ *session.Session, c *call.Call)    { h.admin.RotateKeys(c) }
func (h *handler) useRoot(_ *session.Session, c *call.Call)       { h.admin.UseRoot(c) }
func (h *handler) inquire(_ *session.Session, c *call.Call) {
	h.admin.UnlessRevoked(c, h.contacts.Serve)
}
func (h *handler) readControl(_ *session.Session, c *call.Call)  { h.shards.ServeControlPage(c) }
func (h *handler) serveResume(_ *session.Session, c *call.Call)  { h.resume.Resume(c) }
func (h *handler) showProof(_ *session.Session, c *call.Call)    { h.resume.ShowProof(c) }
func (h *handler) nodeEvidence(_ *session.Session, c *call.Call) { h.resume.NodeEvidence(c) }

func (h *handler) nodeStatus(_ *session.Session, c *call.Call) {
	h.Runtime.Go(func() { c.Answer(h.cluster.AnswerStatus(c.Request.GetNodeStatus())) })
}

func (h *handler) acknowledge(_ *session.Session, c *call.Call) {
	if len(c.Request.GetAcknowledge().GetNames()) == 0 {
		h.names.Acknowledge(c)
	} else {
		h.admin.UnlessRevoked(c, h.names.Acknowledge)
	}
}

// watch holds a watch for a name that has been told of its shard's last loss. The node makes its reads in its own name, so no leader checks that.
func (h *handler) watch(from *session.Session, c *call.Call) {
	if h.clients.PrefersLease(c.Request.GetWatch()) {
		c.Answer(&pb.Reply{Leased: new(pb.Leased)})
		return
	}
	h.agents.NoteWatch(from, c.Request)
	m := h.Map()
	if epoch := m.EpochOf(m.Shard(h.router.ShardAt(proof.Locate(c.Request.Object)))); h.names.AdmitWatch(c, epoch) {
		h.watches.Watch(&from.Watches, c, max(epoch, h.names.Excused()))
	}
}

func (h *handler) unwatch(from *session.Session, c *call.Call) {
	h.watches.Unwatch(&from.Watches, c.Request.Tag)
	c.Answer(nil)
}

// pong answers a ping. A client that was greeted without the time is sent that, or else sent on to another node.
func (n *node) pong(from *session.Session, c *call.Call) {
	from.Replace(c)
	reply := n.pongFor(&from.Sender, c)
	if from.Untimed && reply.Status == pb.Reply_OK {
		if reply.Keys = (&pb.Keys{TimeMs: n.time.TimeFor(&from.Who)}); reply.Keys.TimeMs == 0 {
			c.Fail(pb.Reply_UNAVAILABLE, cluster.UnknownTime)
			return
		}
	}
	c.Answer(reply)
}

// pongFor returns the answer to a ping, whatever has carried it.
func (n *node) pongFor(from *access.Sender, c *call.Call) *pb.Reply {
	if c.Origin == call.Client && n.router.CutOff() {
		return &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: "this node knows of no leader"}
	}
	reply := &pb.Reply{Detail: n.router.HoldingUp(from), EarliestMs: n.clients.LossFloor()}
	if c.Request.GetPing().GetWantsPadding() && c.Origin == call.Forwarded {
		reply.Padding = make([]byte, pb.PingPadding)
	}
	reply.LevelInUse = n.Map().LevelInUse()
	if reply.Detail != "" && n.resume.Waits() {
		reply.Detail = "the anchors have lost their memory, and wait for an admin to run ledgerlock resume"
	}
	return reply
}

// signer returns what to sign with. A renewed certificate is learned first, since replies take it from the verifier.
func (n *node) signer() *pki.Credentials {
	current := n.config.Signer.Current()
	if current != n.knownSigner.Load() {
		if err := n.verifier.Learn(current.Certificate.Raw); err != nil {
			n.Stop(err)
		}
		n.knownSigner.Store(current)
	}
	return current
}
