package cluster

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

const maxStatus = 1 << 20

// inquiry keeps the connection on which a node was last asked for its status. Without it each status
// would cost the asking node a handshake with every other, and admins' commands ask many times a second.
type inquiry struct{ idle atomic.Pointer[statusLink] }

type statusLink struct {
	conn    *transport.Conn
	release func()
	greeted bool
}

// keep replaces the idle connection. It may be nil.
func (i *inquiry) keep(l *statusLink) {
	if old := i.idle.Swap(l); old != nil {
		old.release()
	}
}

// askStatus asks a node about itself, on a connection that no request holds up.
func (p *member) askStatus(timeout time.Duration) *pb.Reply {
	c := p.cluster
	if p.Id == c.ID {
		return &pb.Reply{NodeStatus: c.local.Status()}
	}
	if l := p.inquiry.idle.Swap(nil); l != nil {
		// It may have died since, which says nothing about the node.
		if reply := p.askOn(l, timeout/2); reply.NodeStatus != nil {
			return reply
		}
	}
	conn, release, err := c.DialNode(p.NodeInfo, pb.Hello_REQUESTS)
	if err != nil {
		return &pb.Reply{Detail: err.Error()}
	}
	return p.askOn(&statusLink{conn: conn, release: release}, timeout)
}

// askOn keeps the connection if it brings an answer.
func (p *member) askOn(l *statusLink, timeout time.Duration) *pb.Reply {
	_, stop := transport.Watch(p.cluster.Ctx, p.cluster.Runtime, l.conn, timeout)
	defer stop()
	l.conn.Send(&pb.Request{Tag: 1, Call: &pb.Request_NodeStatus{NodeStatus: new(pb.NodeStatusCall)}})
	var err error
	if !l.greeted {
		_, err = l.conn.ReceiveHello()
	}
	reply := new(pb.Reply)
	if err != nil || l.conn.Receive(reply, maxStatus) != nil {
		l.release()
		if errors.Is(err, transport.ErrCertificate) {
			return &pb.Reply{Detail: err.Error()}
		}
		return new(pb.Reply)
	}
	l.greeted = true
	p.inquiry.keep(l)
	return reply
}

// StatusOf asks a node about itself. It returns nil if the map lacks that node, or it does not answer in time.
func (c *Cluster) StatusOf(id uint32, timeout time.Duration) *pb.NodeStatus {
	if p := c.member(id); p != nil {
		return p.askStatus(timeout).NodeStatus
	}
	return nil
}
