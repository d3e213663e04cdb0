package node

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/proof"
	"github.com/ledgerlock/ledgerlock/internal/seal"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

const (
	// maxUnread is how far a connection may fall behind with reading its replies before its requests wait.
	maxUnread = 8 << 20
	// maxEnvelope bounds all of a request but its contents. The largest is evidence, at about half of this.
	maxEnvelope = 4 << 10
	// maxChange bounds an admin's change of the map, such as a few thousand revocations.
	maxChange = 128 << 10
	// maxAddresses is the number of other nodes that a client is told of.
	maxAddresses = 8
)

// accept serves one connection.
func (n *node) accept(stream wire.Stream) {
	who := stream.Peer()
	if who.Role != pki.Node && who.Role != pki.Client && who.Role != pki.Admin {
		wire.Refuse(n.ctx, n.Runtime, stream, fmt.Sprintf("this node does not serve %s", who))
		return
	}
	conn := wire.NewConn(n.Runtime, stream, &pb.Hello{TimeMs: n.Runtime.Now().UnixMilli(), EarliestMs: n.earliest.Load(), Addresses: n.otherAddresses()})
	c := &client{node: n, conn: conn, who: who}
	defer n.conns.Add(conn, c)()
	hello, err := conn.ReceiveHello()
	from := n.peerWho(who)
	switch {
	case err != nil:
	case hello.Purpose == pb.Hello_MAP && who.Role == pki.Node:
		err = n.serveMap(conn)
	case who.Role == pki.Node && from == nil, n.peer(n.ID) == nil: // one of the two was removed, or lacks the newest map
	case hello.Purpose == pb.Hello_REQUESTS:
		err = c.serve()
	case hello.Purpose == pb.Hello_RAFT && from != nil:
		err = from.receiveRaft(conn)
	case hello.Purpose == pb.Hello_TRANSFER && (from != nil || who.Role == pki.Admin):
		err = n.serveTransfer(conn)
	case hello.Purpose == pb.Hello_SEED && who.Role == pki.Admin:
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

func (n *node) otherAddresses() (addresses []string) {
	peers := n.peers()
	start := int(host.Random() % uint64(len(peers)))
	for i := 0; i < len(peers) && len(addresses) < maxAddresses; i++ {
		if p := peers[(start+i)%len(peers)]; p.Id != n.ID {
			addresses = append(addresses, p.Address)
		}
	}
	return addresses
}

// client is a connection that carries requests, from a client, an admin or a node that forwards.
type client struct {
	node    *node
	conn    *wire.Conn
	who     pki.Identity
	told    atomic.Uint64 // the last key generation that a reply named, or 0 after a notice
	serving atomic.Bool   // its Hello has asked for that

	watches map[uint64]*watcher // by tag; guarded by the node's watches
	checked uint64              // what its requests are vouched for with

	mu      sync.Mutex // keeps a certificate ahead of the replies that need it
	signers []uint64   // whose certificates it has been sent
}

func (c *client) serve() error {
	n := c.node
	c.serving.Store(true)
	n.clients.Add(1)
	defer n.clients.Add(-1)
	defer n.watches.unwatchAll(c)
	for next := new(arrival); ; *next = (arrival{}) {
		if err := c.conn.Receive(next, wire.MaxRequest); err != nil {
			return err
		}
		call, request := next.call, next.request
		if call.from = c; c.who.Role != pki.Node {
			call.deadline = n.Runtime.Elapsed() + n.patience()
		}
		if status, err := permit(c.who, request); err != nil {
			call.fail(status, "%v", err)
		} else if err := checkSize(request, c.conn.Received()); err != nil {
			call.fail(pb.Reply_INVALID, "%v", err)
		} else if c.vouch(call) {
			n.dispatch(call)
		}
		if c.conn.Backlog() > maxUnread {
			if err := c.conn.Drain(n.ctx, maxUnread); err != nil {
				return err
			}
		}
	}
}

// permit checks that the holder of a certificate may make a request.
func permit(who pki.Identity, request *pb.Request) (pb.Reply_Status, error) {
	var allowed bool
	var act string
	switch request.Call.(type) {
	case *pb.Request_Ping, *pb.Request_Unwatch:
		return pb.Reply_OK, nil
	case *pb.Request_List:
		return permitList(who, request)
	case *pb.Request_Commit, *pb.Request_Open, *pb.Request_Resolve:
		allowed, act = who.CanWrite(request.Object), "write"
	case *pb.Request_Prepare, *pb.Request_Read, *pb.Request_Lookup, *pb.Request_Evidence, *pb.Request_Watch:
		allowed, act = who.CanRead(request.Object), "read"
	case *pb.Request_ClusterStatus, *pb.Request_RotateKeys, *pb.Request_ChangeMap, *pb.Request_UseRoot:
		allowed = who.Role == pki.Admin
	case *pb.Request_NodeStatus, *pb.Request_InstallKeys, *pb.Request_Control, *pb.Request_Probe, *pb.Request_Split,
		*pb.Request_Retain, *pb.Request_Release, *pb.Request_Follow:
		allowed = who.Role == pki.Node
	default:
		return pb.Reply_INVALID, errors.New("this release does not know the call")
	}
	if act == "" {
		if request.Object = ""; !allowed {
			return pb.Reply_DENIED, fmt.Errorf("%s may not administer the cluster", who)
		}
		return pb.Reply_OK, nil
	}
	if err := proof.CheckObject(request.Object); err != nil {
		return pb.Reply_INVALID, err
	}
	if !allowed {
		return pb.Reply_DENIED, fmt.Errorf("%s may not %s %q", who, act, request.Object)
	}
	return pb.Reply_OK, nil
}

// checkSize keeps a request near the weight that queues give it, and within a frame once it is forwarded.
func checkSize(request *pb.Request, frame int) error {
	switch contents := len(request.GetCommit().GetCiphertext()); {
	case frame <= maxChange && (request.GetChangeMap() != nil || request.GetControl() != nil):
	case contents > proof.MaxContents+seal.Overhead:
		return fmt.Errorf("the contents are over the limit of %d bytes", proof.MaxContents)
	case request.GetFollow() != nil: // only nodes send it
	case frame-contents > maxEnvelope:
		return fmt.Errorf("the request has %d bytes beside any contents, which is over the limit of %d", frame-contents, maxEnvelope)
	}
	return nil
}

// dispatch answers the calls that are for this node, and routes the rest.
func (n *node) dispatch(c *call) {
	switch request := c.request.Call.(type) {
	case *pb.Request_Ping:
		if c.deadline != 0 && n.cutOff() {
			c.fail(pb.Reply_UNAVAILABLE, "this node knows of no leader")
		} else {
			c.answer(new(pb.Reply))
		}
	case *pb.Request_NodeStatus:
		c.answer(&pb.Reply{NodeStatus: n.status()})
	case *pb.Request_ClusterStatus:
		n.Runtime.Go(func() { c.answer(&pb.Reply{ClusterStatus: n.clusterStatus()}) })
	case *pb.Request_Watch:
		n.watch(c, request.Watch)
	case *pb.Request_Unwatch:
		n.watches.unwatch(c.from.(*client), c.request.Tag)
	case *pb.Request_List:
		c.group = n.shardAt(request.List.GetFirst())
		n.route(c)
	case *pb.Request_RotateKeys:
		n.rotateKeys(c, request.RotateKeys)
	case *pb.Request_UseRoot:
		n.useRoot(c, request.UseRoot)
	case *pb.Request_ChangeMap:
		n.changeMap(request.ChangeMap, c.answer)
	default:
		if c.request.Object != "" {
			c.group = n.owner(c.request.Object)
		} else if c.group = n.group(c.request.Shard); c.group == nil {
			c.wait("node %d knows of no shard %d", n.ID, c.request.Shard)
			return
		}
		n.route(c)
	}
}

func (c *client) backlog() int { return c.conn.Backlog() }

func (c *client) answer(call *call, reply *pb.Reply) {
	n := c.node
	reply.Tag = call.request.Tag
	n.answered(call, reply)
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

func (n *node) noteGeneration(generation uint64) {
	if known := n.generation.Load(); generation > known && n.generation.CompareAndSwap(known, generation) {
		n.rotated.Notify()
	}
}

// announceRotations tells clients that their keys are no longer the newest, so that they fetch new
// ones before they seal. An idle client is told once, and then left alone.
func (n *node) announceRotations() {
	const burst, pause = 64, 2 * time.Millisecond
	for n.rotated.Wait(n.ctx, host.Forever) && n.ctx.Err() == nil {
		sent := 0
		for _, owner := range n.conns.Owners() {
			c, generation := owner.(*client), n.generation.Load()
			if told := c.told.Load(); told == 0 || told >= generation || !c.told.CompareAndSwap(told, 0) {
				continue
			}
			c.conn.Send(&pb.Reply{KeyGeneration: generation})
			if sent++; sent%burst == 0 {
				host.Sleep(n.ctx, n.Runtime, pause)
			}
		}
	}
}
