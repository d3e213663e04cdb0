package node

import (
	"hash/crc32"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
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
		if watch := c.Request.GetRead().GetStandsFor(); watch != nil {
			h.agents.NotePoll(&from.Who, watch)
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
		c.Reply.NodesStamp, c.Reply.WantsProofs = h.greetingStamp(), h.resume.Waits()
	}
}

// stamp sums up what a view of the access log gives a greeting.
type stamp struct {
	of    *accesslog.View
	value uint32
}

// greetingStamp changes when a greeting has other nodes, or may ask its client to renew. It is never 0.
func (h *handler) greetingStamp() uint32 {
	if v := h.Access.View(); v != h.stamp.of {
		nodes := session.NodesStamp(h.Map())
		h.stamp = stamp{v, max(crc32.Update(uint32(nodes^nodes>>32), crc32.IEEETable, []byte(h.issuer.Edition())), 1)}
	}
	return h.stamp.value
}

func (n *node) describeDatagrams(m *pb.NodeFigures) {
	m.Datagrams = &pb.DatagramFigures{Off: n.tickets.Unserved(), Tickets: n.tickets.Given()}
	n.frontend.DescribeDatagrams(m.Datagrams)
	m.ConnectionCalls = n.frontend.ConnectionCalls()
}
