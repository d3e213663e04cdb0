package node

import (
	"errors"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/session"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// accept serves one connection.
func (n *node) accept(stream transport.Stream) {
	who := stream.Peer()
	if who.Role == pki.Applicant {
		n.issuer.Serve(stream)
		return
	}
	if who.Role != pki.Node && who.Role != pki.Admin && !who.Revocable() {
		transport.Refuse(n.Ctx, n.Runtime, stream, fmt.Sprintf("this node does not serve %s", who))
		return
	}
	if n.onlySalvaged() && !who.FirstAdmin() { // It hears of no more revocations.
		_ = stream.Close()
		return
	}
	greeting := n.greeting(&who)
	greeting.TimeMs, greeting.ReportsProgress, greeting.Connection = n.time.TimeFor(&who), true, &pb.ConnectionID{Node: n.ID, Number: host.Random() | 1}
	conn := transport.NewConn(n.Runtime, stream, greeting)
	c := n.clients.Add(conn, who, greeting)
	hello, err := conn.ReceiveHelloWithin(transport.MaxDial)
	from := n.router.PeerWho(who)
	switch {
	case err != nil:
	case hello.Purpose == pb.Hello_MAP && who.Role == pki.Node:
		err = n.cluster.ServeMap(conn)
	case hello.Purpose == pb.Hello_TRANSFER && n.onlySalvaged() && who.FirstAdmin():
		err = n.hosting.ServeTransfer(conn)
	case who.Role == pki.Node && from == nil, n.removed(): // One of the two was removed, or lacks the newest map.
	case who.Role == pki.Node && hello.Level < n.Map().LevelInUse(): // It has been put back to an older release.
	case hello.Purpose == pb.Hello_RAFT && from != nil && !n.cluster.LearnLevel(from.Id):
	case hello.Purpose == pb.Hello_REQUESTS:
		if err = c.Serve(n.frontend, stream, hello); err == nil {
			return
		}
	case hello.Purpose.IsRaft() && from != nil:
		err = from.ReceiveRaft(conn, n.shards.ReplicaOf)
	case hello.Purpose == pb.Hello_TRANSFER && (from != nil || n.admin.MayCopy(&c.Sender)):
		err = n.hosting.ServeTransfer(conn)
	case hello.Purpose == pb.Hello_SEED && n.admin.MayCopy(&c.Sender):
		err = n.hosting.ReceiveSeed(conn)
	default:
		err = fmt.Errorf("%w: %s may not open a %s connection to a node", transport.ErrProtocol, who, hello.Purpose)
	}
	if errors.Is(err, transport.ErrProtocol) {
		n.Logger.Warn("closing a connection", "peer", who.Name, "error", err)
		conn.Send(&pb.Reply{Status: pb.Reply_INVALID, Detail: err.Error()})
		conn.Linger(n.Ctx)
	}
	c.Release()
}

// greeting is what a Hello says of the cluster, apart from the time.
func (n *node) greeting(who *pki.Identity) *pb.Hello {
	tries := n.Map().Tries()
	return &pb.Hello{
		EarliestMs: n.shards.Earliest(), Nodes: n.clients.NodeList(), Address: n.Map().Node(n.ID).GetAddress(),
		Renews: n.issuer.Renews(who), Renew: n.issuer.Outdated(who), GapMs: tries.GapMs, Depth: tries.Depth,
	}
}

func (n *node) removed() bool { return n.router.Peer(n.ID) == nil }

// onlySalvaged reports whether this node has been removed, and was started to offer its disk. It goes on listening for that alone.
func (n *node) onlySalvaged() bool { return n.config.ReadOnly && n.removed() }

// dismissRemoved closes the connections from nodes that have been removed. If this is one of them, it closes all
// and stops listening, so that clients and load balancers treat it as switched off.
// When the level in use rises, every node has to connect again, so that accept can turn away those below it.
func (n *node) dismissRemoved(old *pb.ClusterMap) {
	if n.Map().LevelInUse() > old.LevelInUse() {
		n.clients.CloseIf(func(c *session.Session) bool { return c.Who.Role == pki.Node })
	}
	for _, was := range old.GetNodes() {
		if n.router.Peer(was.Id) != nil {
			continue
		}
		if was.Id == n.ID && !n.onlySalvaged() {
			_ = n.config.Listener.Close()
			n.dismissed.Store(true)
		}
		n.clients.CloseIf(func(c *session.Session) bool {
			return was.Id == n.ID || c.Who.Role == pki.Node && c.Who.Name == was.Name
		})
	}
}
