package node

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

// maxUnread is how far a connection may fall behind with reading its replies before its requests wait.
const maxUnread = 8 << 20

// accept serves one connection.
func (n *node) accept(stream wire.Stream) {
	who := stream.Peer()
	if who.Role != pki.Node && who.Role != pki.Client && who.Role != pki.Admin && who.Role != pki.Operator {
		wire.Refuse(n.ctx, n.Runtime, stream, fmt.Sprintf("this node does not serve %s", who))
		return
	}
	now, nodes := n.timeFor(&who), n.nodeList()
	conn := wire.NewConn(n.Runtime, stream, &pb.Hello{TimeMs: now, EarliestMs: n.earliest.Load(), Nodes: nodes})
	c := &client{node: n, conn: conn, who: who, untimed: now == 0}
	c.edition.Store(nodes.Edition)
	defer n.conns.Add(conn, c)()
	defer n.enter(c)()
	hello, err := conn.ReceiveHello()
	from := n.peerWho(who)
	switch {
	case err != nil:
	case hello.Purpose == pb.Hello_MAP && who.Role == pki.Node:
		err = n.serveMap(conn)
	case who.Role == pki.Node && from == nil, n.peer(n.ID) == nil: // one of the two was removed, or lacks the newest map
	case who.Role == pki.Node && hello.Level < n.Map().LevelInUse(): // it has been put back to an older release
	case hello.Purpose == pb.Hello_REQUESTS:
		err = c.serve()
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
}

// client is a connection that carries requests, from a client, an admin or a node that forwards.
type client struct {
	node    *node
	conn    *wire.Conn
	who     pki.Identity
	untimed bool          // its Hello had no time
	told    atomic.Uint64 // the last key generation that a reply named, or 0 after a notice
	edition atomic.Uint64 // of the last list of nodes that it was sent
	serving atomic.Bool   // its Hello has asked for that
	heldUp  atomic.Pointer[holdUp]
	heard   atomic.Int64 // when its last request came
	quota   *quota       // of its name

	watches     map[uint64]*watcher // by tag; guarded by the node's watches
	mostWatches int                 // that the map has had
	checked     uint64              // what its requests are vouched for with

	mu      sync.Mutex // keeps a certificate ahead of the replies that need it
	signers []uint64   // whose certificates it has been sent
}

func (c *client) serve() error {
	n := c.node
	c.serving.Store(true)
	c.tellNodes() // if they changed during the greeting
	n.clients.Add(1)
	defer n.clients.Add(-1)
	defer n.watches.unwatchAll(c)
	for next := new(arrival); ; *next = (arrival{}) {
		if err := c.conn.Receive(next, wire.MaxRequest); err != nil {
			return err
		}
		call, request := next.call, next.request
		if call.from = c; c.who.Role != pki.Node {
			now := n.Runtime.Elapsed()
			c.heard.Store(int64(now))
			call.deadline = now + n.patience()
		}
		if status, err := permit(c.who, request); err != nil {
			call.fail(status, "%v", err)
		} else if err := checkSize(request, c.conn.Received()); err != nil {
			call.fail(pb.Reply_INVALID, "%v", err)
		} else if c.vouch(call) && c.admitList(call) {
			n.dispatch(call)
		}
		if c.conn.Backlog() > maxUnread {
			if err := c.conn.Drain(n.ctx, maxUnread); err != nil {
				return err
			}
		}
	}
}

func (c *client) backlog() int { return c.conn.Backlog() }

func (c *client) answer(call *call, reply *pb.Reply) {
	n := c.node
	reply.Tag = call.request.Tag
	if n.answered(call, reply); call.listing {
		c.quota.lists.Add(-1)
	}
	if generation := reply.KeyGeneration; generation != 0 && call.deadline != 0 {
		c.told.Store(generation)
		n.noteGeneration(generation)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.introduce(reply, reply.Proofs)
	c.conn.Send(reply)
}

// introduce adds the certificates that proofs need, and that the connection has not carried. The caller holds the lock.
func (c *client) introduce(reply *pb.Reply, proofs []*pb.Proof) {
	for _, p := range proofs {
		if !slices.Contains(c.signers, p.Signer) {
			c.signers = append(c.signers, p.Signer)
			reply.Certificates = append(reply.Certificates, c.node.gate.Verifier.Certificate(p.Signer))
		}
	}
}
