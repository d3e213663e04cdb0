// Package access knows who is connected to a node, and decides what each may do.
//
// A call must be permitted by its caller's certificate (permit.go), pass the revocations (revoked.go), and fit its name's
// share of the node (quota.go). Only admins learn what has halted a shard (alarm.go). Connected clients are told
// of new keys (rotations.go) and nodes (notices.go), and those of other nodes may be invited to this one (invite.go).
// A slow node sends its clients away (slow.go). One with more than its share asks some to move (spread.go).
// New clients give way to those that are connected (strain.go). Names that the register lacks are recorded as they connect (connected.go).
//
// A node has one Clients, which any goroutine may use. A Client's Admit and Replying run on its event loop.
package access

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/server/watch"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Listener says how much room a node has for connections. It is a part of transport.Listener.
type Listener interface {
	ClientSlots() int
	ReserveFiles(files int) (enough bool)
	SpareHandshakes() int
	GiveWay(strain func() transport.Strain)
	Handshakes() transport.Handshakes
}

// Clients is all the connections that a node has accepted, from clients, admins and other nodes.
type Clients struct {
	*nodeenv.Env
	// Router must be set before the first call.
	Router Router

	listener     Listener
	rounds       *host.Pace // This says whether the node is busy.
	quotas       quotas
	invitations  invitations
	unregistered unregistered
	lateness     lateness
	followers    followerCalls
	draining     atomic.Bool  // The node is about to stop.
	peersCrowded atomic.Bool  // Most of the nodes in its groups are crowded.
	crowdEndsAt  atomic.Int64 // Until then it keeps its clients, even if it is slow.
	refillAt     atomic.Int64 // Until then it asks its peers for none of their clients.
	reserved     atomic.Int64 // This many files are set aside for the disk.
	served       atomic.Int64 // This many connections are with the event loops.

	generation atomic.Uint64 // This is the newest key generation that any reply has named.
	rotation   atomic.Pointer[rotation]
	lossFloor  atomic.Int64
	rotated    host.Signal // This says that generation has risen.
}

// New returns an empty set.
func New(env *nodeenv.Env, listener Listener, rounds *host.Pace) *Clients {
	s := &Clients{Env: env, listener: listener, rounds: rounds, rotated: env.Runtime.NewSignal()}
	s.unregistered.added, s.unregistered.names = env.Runtime.NewSignal(), map[string]bool{}
	listener.GiveWay(s.strain)
	return s
}

// Client is one accepted connection.
type Client struct {
	Who pki.Identity
	// Untimed says that the node's Hello had no time.
	Untimed bool
	// Watches belongs to the node's watch.Hub.
	Watches watch.Conn
	// AskedForProofs belongs to the node's resume.Service, on the connection's event loop.
	AskedForProofs uint64
	// HeldUp is set by the router whenever it parks one of this connection's calls.
	HeldUp atomic.Pointer[HoldUp]

	all     *Clients
	conn    *transport.Conn               // Once the Hellos are exchanged, this is only for closing.
	served  atomic.Pointer[frontend.Conn] // This is nil until an event loop has the connection.
	release func()
	quota   *quota // This is shared by the connections of its name.
	keys    keyNotices
	edition atomic.Uint64 // This is the edition of the last list of nodes that it was sent.
	heard   atomic.Int64  // This is when its last request came.
	passed  pass          // This names the last view that had not revoked it. It belongs to the loop.
	// askAgainAt is when it may next be asked to move. It belongs to Spread.
	askAgainAt time.Duration
	// Origin, and the feature level of the caller's release, are set before an event loop has the connection.
	Origin *Origin
	level  uint32
}

// HoldUp says when a call last waited for a leader, and for which shard's.
type HoldUp struct {
	Shard uint32
	At    time.Duration
}

// Of returns the connection that a call came on, or nil for a call of the node's own.
func Of(c *frontend.Call) *Client {
	if c.Conn == nil {
		return nil
	}
	return c.Conn.Owner.(*Client)
}

// Add counts a connection that has been greeted with hello. The caller must Release it in the end.
func (s *Clients) Add(conn *transport.Conn, who pki.Identity, hello *pb.Hello) *Client {
	c := &Client{all: s, conn: conn, Who: who, Untimed: hello.TimeMs == 0}
	s.noteName(&who)
	c.edition.Store(hello.Nodes.GetEdition())
	forget, leave := s.Conns.Add(conn, c), s.enter(c)
	c.release = func() {
		leave()
		forget()
	}
	return c
}

// Release closes and forgets a connection.
func (c *Client) Release() {
	if c.served.Load() != nil {
		c.all.served.Add(-1)
	}
	c.release()
}

// Serve hands the connection to an event loop, whose handler releases it in the end.
func (c *Client) Serve(loops *frontend.Server, stream transport.Stream, hello *pb.Hello) error {
	if err := c.conn.Drain(c.all.Ctx, 0); err != nil {
		return err
	}
	c.all.served.Add(1)
	c.all.noteArrival(hello)
	c.Origin = originOf(stream, hello, c.all.Runtime.Elapsed())
	c.level, c.keys.warnsTwice = hello.Level, hello.Level > 0
	served := loops.NewConn(stream, c)
	served.WantsProgress = hello.ReportsProgress
	c.describeFootprint(served)
	c.served.Store(served)
	c.keys.replied.Store(hello.KeyGeneration) // A client that has moved here may have missed a rotation meanwhile.
	served.Serve()
	c.tellRotation()
	c.tellNodes() // They may have changed during the greeting.
	return nil
}

// Admit reports whether the client may make a call, and has room for it. If not, it has answered the call.
func (c *Client) Admit(call *frontend.Call) bool {
	if c.Who.Role != pki.Node {
		c.heard.Store(int64(call.Arrived))
		call.Request.Caller = c.Who.Name
		call.Request.Told = max(call.Request.Told, c.newAfter(), c.acknowledgedIn(call.Request))
	}
	if err := cmp.Or(call.Refusal, checkLogOnly(call.Request)); err != nil {
		call.Fail(pb.Reply_INVALID, "%v", err)
		return false
	}
	if status, err := permit(c.Who, call.Request); err != nil {
		call.Fail(status, "%v", err)
		return false
	}
	if err := checkSize(call.Request, sizeAsSent(c.Who, call)); err != nil {
		call.Fail(pb.Reply_INVALID, "%v", err)
		return false
	}
	return c.checkLevel(call) && c.checkExpiry(call) && c.checkRevocation(call) && c.admitPlan(call) && c.admitList(call) && c.admitFollower(call)
}

// newAfter is the epoch of the last loss that came before the client's name, if this cluster has said so in its certificate.
func (c *Client) newAfter() uint32 {
	if loss := c.Who.NewAfter; loss.Epoch != 0 && loss.Restore == c.all.Map().RestoreTag() {
		return loss.Epoch
	}
	return 0
}

// acknowledgedIn is the epoch of the last loss of this cluster that the request's machine has acknowledged.
func (c *Client) acknowledgedIn(request *pb.Request) uint32 {
	if own := request.OwnAcknowledgement; own != nil && own.Restore == c.all.Map().RestoreTag() {
		return own.Epoch
	}
	return 0
}

// Replying returns what a call held of its name's quota, and notes which keys the client now knows of.
// It may add an invitation to the reply.
func (c *Client) Replying(call *frontend.Call) {
	if call.Listing {
		c.quota.lists.Add(-1)
	} else if call.Following {
		c.countFollower(call, -1)
	}
	c.hideRoot(call)
	c.all.timeCommit(call)
	c.all.invite(call)
	c.all.warnIfSlow(call)
	if call.Reply.GetKeys().GetActive() != 0 {
		c.all.describeRotation(call.Reply)
	}
	if generation := call.Reply.GetKeyGeneration(); generation != 0 && call.Deadline != 0 {
		c.keys.replied.Store(generation)
		c.all.noteGeneration(generation)
	}
}

// String implements watch.Client.
func (c *Client) String() string { return c.Who.String() }

// Deliver implements watch.Client. A client that has been revoked since it asked gets a denial in place of the news.
func (c *Client) Deliver(tag uint64, news *frontend.News) {
	switch {
	case c.Revoked():
		reply := c.Denial()
		reply.Tag = tag
		c.push(reply, nil)
	case c.expired(c.all.Clock.Now()):
		c.conn.Close()
	default:
		c.push(&pb.Reply{Tag: tag}, news)
	}
}

// push sends a reply that answers no call.
func (c *Client) push(reply *pb.Reply, news *frontend.News) {
	if reply.Tag == 0 {
		c.noteNotice()
	}
	c.served.Load().Push(reply, news)
}

// CloseIf closes the connections for which a condition holds.
func (s *Clients) CloseIf(condition func(*Client) bool) {
	for _, owner := range s.Conns.Owners() {
		if c := owner.(*Client); condition(c) {
			c.conn.Close()
		}
	}
}

// Served is the number of connections that carry requests.
func (s *Clients) Served() int { return int(s.served.Load()) }

// DescribeExpiry names the connected client whose certificate ends first, of those that may need an admin.
func (s *Clients) DescribeExpiry(status *pb.NodeIdentity) {
	for _, owner := range s.Conns.Owners() {
		who := &owner.(*Client).Who
		if s.renewsInTime(who) {
			continue
		}
		if at := who.Expires.UnixMilli(); who.Role != pki.Node && at > 0 && (status.ClientExpiresMs == 0 || at < status.ClientExpiresMs) {
			status.ClientExpiresMs, status.Client = at, who.Name
		}
	}
}
