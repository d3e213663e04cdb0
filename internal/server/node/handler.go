package node

import (
	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/cluster"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/shard"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// handler is the node as one of its event loops sees it. It implements frontend.Handler.
type handler struct {
	*node
	batch shard.Batch
}

// Handle admits a call, and passes it to the part that serves it.
func (h *handler) Handle(c *frontend.Call) {
	from := access.Of(c)
	if from.Who.Role != pki.Node {
		c.Deadline = c.Arrived + h.RouteTimeout()
	}
	if !from.Admit(c) {
		return
	}
	h.resume.AskForProofs(from, c)
	switch c.Request.Call.(type) {
	case *pb.Request_Ping:
		h.pong(from, c)
	case *pb.Request_NodeStatus:
		h.Runtime.Go(func() { c.Answer(h.cluster.AnswerStatus(c.Request.GetNodeStatus())) })
	case *pb.Request_ClusterStatus, *pb.Request_RotateKeys, *pb.Request_UseRoot, *pb.Request_ChangeMap, *pb.Request_Access:
		h.admin.Serve(from, c)
	case *pb.Request_Resume, *pb.Request_NodeEvidence, *pb.Request_ShowProof:
		h.resume.Serve(from, c)
	case *pb.Request_ReadControl:
		h.shards.ServeControlPage(c)
	case *pb.Request_Watch:
		h.agents.NoteWatch(from, c.Request)
		h.watch(from, c)
	case *pb.Request_Contacts:
		h.admin.UnlessRevoked(from, c, h.contacts.Serve)
	case *pb.Request_Acknowledge:
		if len(c.Request.GetAcknowledge().GetNames()) == 0 {
			h.names.Acknowledge(c)
		} else {
			h.admin.UnlessRevoked(from, c, h.names.Acknowledge)
		}
	case *pb.Request_Unwatch:
		h.watches.Unwatch(&from.Watches, c.Request.Tag)
		c.Answer(nil)
	default:
		h.router.Route(c, &h.batch)
	}
}

// watch holds a watch for a name that has been told of its shard's last loss. The node makes its reads in its own name, so no leader checks that.
func (h *handler) watch(from *access.Client, c *frontend.Call) {
	m := h.Map()
	if epoch := m.EpochOf(m.Shard(h.router.ShardAt(proof.Locate(c.Request.Object)))); h.names.AdmitWatch(c, epoch) {
		h.watches.Watch(&from.Watches, c, max(epoch, h.names.Excused()))
	}
}

// Flush proposes what has been admitted.
func (h *handler) Flush() { h.batch.Flush() }

// Complete makes the reply for a result.
func (h *handler) Complete(c *frontend.Call) bool { return h.shards.Complete(c) }

// Replying counts a reply to a client.
func (h *handler) Replying(c *frontend.Call) {
	if c.Reply != nil && c.Deadline != 0 {
		h.countReply(c)
		h.names.NoteRead(c)
	}
	access.Of(c).Replying(c)
}

// Broken tells the peer what it did wrong.
func (h *handler) Broken(conn *frontend.Conn, err error) {
	h.Logger.Warn("closing a connection", "peer", conn.Owner.(*access.Client).Who.Name, "error", err)
	conn.Push(&pb.Reply{Status: pb.Reply_INVALID, Detail: err.Error()}, nil)
}

// Closed forgets a connection.
func (h *handler) Closed(conn *frontend.Conn) {
	c := conn.Owner.(*access.Client)
	h.watches.UnwatchAll(&c.Watches)
	h.agents.NoteClosed(c)
	c.Release()
}

// pong answers a ping. A client that was greeted without the time is sent that, or else sent on to another node.
func (n *node) pong(from *access.Client, c *frontend.Call) {
	if c.Deadline != 0 && n.router.CutOff() {
		c.Fail(pb.Reply_UNAVAILABLE, "this node knows of no leader")
		return
	}
	reply := &pb.Reply{Detail: n.router.HoldingUp(from), EarliestMs: n.clients.LossFloor()}
	if c.Request.GetPing().GetWantsPadding() && from.Who.Role == pki.Node {
		reply.Padding = make([]byte, pb.PingPadding)
	}
	reply.LevelInUse = n.Map().LevelInUse()
	if reply.Detail != "" && n.resume.Waits() {
		reply.Detail = "the anchors have lost their memory, and wait for an admin to run ledgerlock resume"
	}
	if from.Untimed {
		if reply.Keys = (&pb.Keys{TimeMs: n.time.TimeFor(&from.Who)}); reply.Keys.TimeMs == 0 {
			c.Fail(pb.Reply_UNAVAILABLE, cluster.UnknownTime)
			return
		}
	}
	c.Answer(reply)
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
