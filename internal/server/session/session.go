// Package session knows who is connected to a node, and tells them what they have not asked for.
//
// All that relies on a lasting connection is here. Connected clients are told of new keys (rotations.go) and nodes (notices.go),
// and those of other nodes may be invited to this one (invite.go). A slow node sends its clients away (slow.go). One with more
// than its share asks some to move (spread.go). New clients give way to those that are connected (strain.go), and a name gets
// only a share of the connections (names.go). Dead connections make way for live ones (dead.go).
//
// A node has one Set, which any goroutine may use. A Session's Calling and Replying run on its event loop.
package session

import (
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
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
	Room() transport.Room
	ReserveFiles(files int) (enough bool)
	SpareHandshakes() int
	GiveWay(strain func() transport.Strain)
	Handshakes() transport.Handshakes
}

// Set is all the connections that a node has accepted, from clients, admins and other nodes.
type Set struct {
	*nodeenv.Env
	// TellNode passes a call on to another node's EndReplaced. It may wait, and must be set before the first connection.
	TellNode func(node uint32, call *pb.SightingsCall)

	guard        *access.Guard
	listener     Listener
	rounds       *host.Pace // This says whether the node is busy.
	quotas       quotas
	invitations  invitations
	appointments appointments
	welcomes     welcomes
	expiring     atomic.Pointer[expiring]
	lateness     lateness
	untold       untold
	shortage     shortage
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
func New(env *nodeenv.Env, guard *access.Guard, listener Listener, rounds *host.Pace) *Set {
	s := &Set{Env: env, guard: guard, listener: listener, rounds: rounds, rotated: env.Runtime.NewSignal()}
	listener.GiveWay(s.strain)
	return s
}

// Session is one accepted connection.
type Session struct {
	access.Sender
	// Untimed says that the node's Hello had no time.
	Untimed bool
	// Watches belongs to the node's watch.Hub.
	Watches watch.Conn
	// AskedForProofs belongs to the node's resume.Service, on the connection's event loop.
	AskedForProofs uint64

	all        *Set
	conn       *transport.Conn               // Once the Hellos are exchanged, this is only for closing.
	served     atomic.Pointer[frontend.Conn] // This is nil until an event loop has the connection.
	release    func()
	quota      *quota // This is shared by the connections of its name.
	keys       keyNotices
	nodesStamp atomic.Uint64 // This is the stamp of the last list of nodes that it was sent.
	heard      atomic.Int64  // This is when its last request came.
	// askAgainAt is when it may next be asked to move. It belongs to Spread.
	askAgainAt time.Duration
	// These are for dead.go. TestedAt belongs to TestQuietConnections.
	number         uint64
	stream         transport.Stream
	pingsWhenAsked bool
	testedAt       time.Duration
	dismissed      atomic.Bool
	replacedAt     atomic.Int64
	// Source, and the feature level of the client's release, are set before an event loop has the connection.
	Source *Source
	Level  uint32
}

// Add counts a connection that has been greeted with hello. The caller must Release it in the end.
func (s *Set) Add(conn *transport.Conn, who pki.Identity, hello *pb.Hello) *Session {
	c := &Session{all: s, conn: conn, Sender: s.guard.NewSender(who, conn), Untimed: hello.TimeMs == 0, number: hello.Connection.GetNumber()}
	c.nodesStamp.Store(ListStamp(hello.Nodes))
	forget, leave := s.Conns.Add(conn, c), s.enter(c)
	c.release = func() {
		leave()
		forget()
	}
	return c
}

// Release closes and forgets a connection.
func (c *Session) Release() {
	if c.served.Load() != nil {
		c.all.served.Add(-1)
	}
	c.release()
}

// Serve hands the connection to an event loop, whose handler releases it in the end.
func (c *Session) Serve(loops *frontend.Server, stream transport.Stream, hello *pb.Hello) error {
	if err := c.conn.Drain(c.all.Ctx, 0); err != nil {
		return err
	}
	c.all.served.Add(1)
	if c.Who.Role == pki.Client {
		c.all.shortage.arrivals.Add(1)
		c.all.appointments.arrive()
		c.all.welcomes.arrive(c.Who.Name)
	}
	c.stream, c.pingsWhenAsked = stream, hello.PingsWhenAsked
	c.all.noteArrival(hello)
	c.Source = sourceOf(stream, hello, c.all.Runtime.Elapsed())
	c.Level, c.keys.warnsTwice = hello.Level, hello.Level > 0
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

// Calling sees each call that comes on the connection.
func (c *Session) Calling(received *call.Call) {
	if received.Origin == call.Client {
		c.heard.Store(int64(received.Arrived))
	}
}

// Replying adds the node's news to a reply, such as an invitation, and notes which keys the client now knows of.
func (c *Session) Replying(answered *call.Call) {
	c.all.timeCommit(answered)
	c.all.invite(answered)
	c.all.warnIfSlow(answered)
	if answered.Reply.GetKeys().GetActive() != 0 {
		c.all.describeRotation(answered.Reply)
	}
	if generation := answered.Reply.GetKeyGeneration(); generation != 0 && answered.Origin == call.Client {
		c.keys.replied.Store(generation)
		c.all.noteGeneration(generation)
	}
}

// String implements watch.Client.
func (c *Session) String() string { return c.Who.String() }

// Deliver implements watch.Client. A client that has been revoked since it asked gets a denial in place of the news.
func (c *Session) Deliver(tag uint64, news *frontend.News) {
	switch {
	case c.Revoked():
		reply := c.Denial()
		reply.Tag = tag
		c.push(reply, nil)
	case c.Expired(c.all.Clock.Now()):
		c.conn.Close()
	default:
		c.push(&pb.Reply{Tag: tag}, news)
	}
}

// Notify sends a reply that answers no call, while one of the client's calls is being read.
func (c *Session) Notify(reply *pb.Reply) { c.served.Load().Push(reply, nil) }

// push sends a reply that answers no call.
func (c *Session) push(reply *pb.Reply, news *frontend.News) {
	if reply.Tag == 0 {
		c.noteNotice()
	}
	c.served.Load().Push(reply, news)
}

// CloseIf closes the connections for which a condition holds.
func (s *Set) CloseIf(condition func(*Session) bool) {
	for _, owner := range s.Conns.Owners() {
		if c := owner.(*Session); condition(c) {
			c.conn.Close()
		}
	}
}

// Served is the number of connections that carry requests.
func (s *Set) Served() int { return int(s.served.Load()) }

// DescribeExpiry names the connected client whose certificate ends first, of those that may need an admin.
func (s *Set) DescribeExpiry(status *pb.NodeIdentity) {
	if first := s.expiring.Load(); first != nil && s.Runtime.Elapsed()-first.heard < heardFor {
		status.ClientExpiresMs, status.Client = first.expires.UnixMilli(), first.name
	}
	for _, owner := range s.Conns.Owners() {
		who := &owner.(*Session).Who
		if s.renewsInTime(who) {
			continue
		}
		if at := who.Expires.UnixMilli(); who.Role != pki.Node && at > 0 && (status.ClientExpiresMs == 0 || at < status.ClientExpiresMs) {
			status.ClientExpiresMs, status.Client = at, who.Name
		}
	}
}
