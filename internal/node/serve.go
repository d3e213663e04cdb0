package node

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/frontend"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

// accept serves one connection.
func (n *node) accept(stream wire.Stream) {
	who := stream.Peer()
	if who.Role != pki.Node && who.Role != pki.Client && who.Role != pki.Admin && who.Role != pki.Operator {
		wire.Refuse(n.ctx, n.Runtime, stream, fmt.Sprintf("this node does not serve %s", who))
		return
	}
	now, nodes := n.timeFor(&who), n.nodeList()
	conn := wire.NewConn(n.Runtime, stream, &pb.Hello{TimeMs: now, EarliestMs: n.earliest.Load(), Nodes: nodes, Address: n.Map().Node(n.ID).GetAddress()})
	c := &client{node: n, conn: conn, who: who, untimed: now == 0}
	c.edition.Store(nodes.Edition)
	forget, leave := n.conns.Add(conn, c), n.enter(c)
	c.release = func() {
		leave()
		forget()
	}
	hello, err := conn.ReceiveHello()
	from := n.peerWho(who)
	switch {
	case err != nil:
	case hello.Purpose == pb.Hello_MAP && who.Role == pki.Node:
		err = n.serveMap(conn)
	case who.Role == pki.Node && from == nil, n.peer(n.ID) == nil: // one of the two was removed, or lacks the newest map
	case who.Role == pki.Node && hello.Level < n.Map().LevelInUse(): // it has been put back to an older release
	case hello.Purpose == pb.Hello_REQUESTS:
		if err = c.serve(stream); err == nil {
			return
		}
	case (hello.Purpose == pb.Hello_RAFT || hello.Purpose == pb.Hello_LEVELED_RAFT) && from != nil:
		err = from.receiveRaft(conn)
	case hello.Purpose == pb.Hello_TRANSFER && (from != nil || c.mayCopy()):
		err = n.serveTransfer(conn)
	case hello.Purpose == pb.Hello_SEED && c.mayCopy():
		err = n.receiveSeed(conn)
	default:
		err = fmt.Errorf("%w: %s may not open a %s connection to a node", wire.ErrProtocol, who, hello.Purpose)
	}
	if errors.Is(err, wire.ErrProtocol) {
		n.Logger.Warn("closing a connection", "peer", who.Name, "error", err)
		conn.Send(&pb.Reply{Status: pb.Reply_INVALID, Detail: err.Error()})
		conn.Linger(n.ctx)
	}
	c.release()
}

// client is a connection that carries requests, from a client, an admin or a node that forwards.
type client struct {
	node    *node
	conn    *wire.Conn                    // Once the Hellos are exchanged, this is only for closing.
	served  atomic.Pointer[frontend.Conn] // This is nil until an event loop has the connection.
	release func()
	who     pki.Identity
	untimed bool          // its Hello had no time
	told    atomic.Uint64 // the last key generation that a reply named, or 0 after a notice
	edition atomic.Uint64 // of the last list of nodes that it was sent
	heldUp  atomic.Pointer[holdUp]
	heard   atomic.Int64 // when its last request came
	quota   *quota       // of its name

	watches     map[uint64]*watcher // by tag; guarded by the node's watches
	mostWatches int                 // that the map has had
	checked     uint64              // what its requests are vouched for with
}

// serve hands the connection to an event loop, which releases it in the end.
func (c *client) serve(stream wire.Stream) error {
	n := c.node
	if err := c.conn.Drain(n.ctx, 0); err != nil {
		return err
	}
	n.clients.Add(1)
	served := n.frontend.NewConn(stream, c)
	c.served.Store(served)
	served.Serve()
	c.tellNodes() // They may have changed during the greeting.
	return nil
}

// push sends a reply that answers no call.
func (c *client) push(reply *pb.Reply, news *frontend.News) { c.served.Load().Push(reply, news) }
