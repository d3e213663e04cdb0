package node

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/session"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// openPorts returns a port for each event loop, or else says why the node serves no datagrams.
func (c *Config) openPorts() (ports []transport.Port, off string) {
	switch {
	case c.NoDatagrams:
		return nil, "they are turned off"
	case c.ReadOnly:
		return nil, "its disk is read-only"
	}
	ports, err := c.Listener.OpenPorts(c.Loops)
	if err != nil {
		c.Logger.Warn("serving no datagrams, so every client needs a connection", "error", err)
		return nil, err.Error()
	}
	return ports, ""
}

func (h *handler) giveTicket(from *session.Session, c *call.Call) { h.tickets.Give(c, from.Exporter()) }

// HandleDatagram is Handle for a call that has come with a ticket.
func (h *handler) HandleDatagram(from *access.Sender, c *call.Call) {
	switch {
	case !h.admit(kindOf(c.Request), from, pb.Level4, c):
	case c.Request.GetPing() != nil:
		h.greetByDatagram(from, c)
	default:
		if watch := c.Request.GetRead().GetStandsFor(); watch != nil && watch.Lease == 0 { // This is a poll of release 0.6.
			h.agents.NotePoll(&from.Who, c.Request)
		}
		h.router.Route(c, &h.batch)
	}
}

// greetByDatagram answers a ping, with what a connection's Hello would say.
func (h *handler) greetByDatagram(from *access.Sender, c *call.Call) {
	reply := h.pongFor(from, c)
	if reply.Status == pb.Reply_OK {
		reply.Hello = h.greeting(&from.Who)
		reply.Hello.WireFormat, reply.Hello.Level = pb.WireFormat, pb.Level
		if len(c.Request.GetPing().About) > 0 && !c.Request.GetPing().WantsPadding { // The pong of a small probe must be small too.
			reply.Hello.Nodes = nil
		}
		if h.time.KnowsTime() {
			reply.Hello.TimeMs = h.Clock.Now().UnixMilli()
		}
	}
	c.Answer(reply)
}

// ReplyingByDatagram is Replying for such a call.
func (h *handler) ReplyingByDatagram(c *call.Call) {
	if h.finish(c); c.Reply != nil {
		h.clients.ReplyingByDatagram(c)
		h.leaseWatch(c)
		h.stampReply(c)
		c.Reply.WantsProofs = h.resume.Waits()
	}
}

// leaseWatch serves the watch that a call stands in for. Its client is asked to connect, or else has a lease.
// Only the second counts as an agent's contact, since a node can't tell when an agent with a lease has been switched off.
func (h *handler) leaseWatch(c *call.Call) {
	from, watch := c.Caller.Sender(), c.Request.StandIn()
	if watch.GetLease() == 0 || from == nil || c.Reply.Status != pb.Reply_OK {
		return
	}
	if watch.WouldConnect && h.clients.Welcome(from.Who.Name, watch.Lease) {
		c.Reply.Leased = &pb.Leased{Connect: true}
		return
	}
	h.agents.NotePoll(&from.Who, c.Request)
	c.Reply.Leased = &pb.Leased{Held: h.watches.Lease(c, watch)}
}

// stampReply states the gap and the depth, and sums up the greeting that a reply's caller would get.
// A client that meets a new stamp asks for that (link/news.go).
func (h *handler) stampReply(c *call.Call) {
	from, reply := c.Caller.Sender(), c.Reply
	if m := h.Map(); m != h.stamp.of {
		h.stamp = stamp{m, session.NodesStamp(m), m.Tries(), m.Capacity().RedialWithin()}
	}
	reply.GapMs, reply.Depth = h.stamp.tries.GapMs, h.stamp.tries.Depth
	if reply.Hello != nil || reply.Leased != nil {
		reply.RedialWithinMs = uint32(h.stamp.redialWithin.Milliseconds())
	}
	switch hello := reply.Hello; {
	case hello != nil && hello.Nodes != nil: // A client keeps a pong's stamp, so that must be no newer than its greeting.
		reply.NodesStamp = greetingStamp(session.ListStamp(hello.Nodes), hello.Renews, hello.Renew)
	case from != nil:
		renews, outdated := h.issuer.Advise(from)
		reply.Renew, reply.NodesStamp = outdated, greetingStamp(h.stamp.nodes, renews, outdated)
	}
}

// stamp is what replies say of a map.
type stamp struct {
	of           *pb.ClusterMap
	nodes        uint64
	tries        pb.Tries
	redialWithin time.Duration
}

// greetingStamp covers all of a greeting but the node's own address and the times, which come with keys too. It is never 0.
func greetingStamp(nodes uint64, renews, renew bool) uint32 {
	sum := uint32(nodes^nodes>>32)<<3 | 1
	if renews {
		sum |= 2
	}
	if renew {
		sum |= 4
	}
	return sum
}

func (n *node) describeDatagrams(m *pb.NodeFigures) {
	m.Datagrams = &pb.DatagramFigures{Off: n.tickets.Unserved(), Tickets: n.tickets.Given()}
	tries := n.Map().Tries()
	m.GapMs, m.Depth = tries.GapMs, tries.Depth
	n.frontend.DescribeDatagrams(m.Datagrams)
	m.ConnectionCalls = n.frontend.ConnectionCalls()
	m.HoldBacks = n.frontend.HoldBacks()
}
