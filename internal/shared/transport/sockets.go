package transport

import (
	"container/list"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// sockets keeps accepted connections from using up the file descriptors that the disk needs,
// and keeps clients and unauthenticated connections from shutting out peers and admins.
type sockets struct {
	files int // This is the process's limit.

	mu           sync.Mutex
	limit, slots int // These bound all the sockets, and those of clients.
	open         int
	clients      int
	turnedAway   int64
	// Each socket is in one of these lists, which have the oldest first.
	unauthenticated list.List // These have shown no certificate, and are in no line.
	queued          list.List // These have joined the line of clients' handshakes.
	admitted        list.List
	warned          time.Time
}

type socket struct {
	net.Conn
	owner  *sockets
	entry  *list.Element // This is its place in one of the owner's lists.
	client bool
	closed bool
	polled polledSocket // This ends the connection in place of Conn, once a poller has it.

	// These are set when it is admitted. The issuer is the key of the CA by which its peer counts.
	role   pki.Role
	name   string
	issuer ed25519.PublicKey
	key    pki.ClientKey
}

type polledSocket interface {
	shutdown()
	delivery(silence time.Duration) Delivery
}

func newSockets() (*sockets, error) {
	const maxFiles = 1 << 24
	files, err := fileLimit()
	s := &sockets{files: int(min(files, maxFiles))}
	s.reserve(0)
	return s, err
}

// However many files the disk needs, there is room for the sockets of a few peers and admins, and for a few clients.
const leastForPeers, leastForClients = 32, 16

// reserve sets so many files aside, or the usual number if that is more. It closes the newest clients that no longer have room,
// and reports whether the process's limit is high enough.
func (s *sockets) reserve(files int) (enough bool) {
	const usual = 1024
	s.mu.Lock()
	s.limit = s.files - min(s.files/2, usual)
	s.slots = s.limit / 8 * 7
	if left := max(s.files-files, leastForPeers+leastForClients); left < s.limit {
		s.limit, s.slots = left, min(left/8*7, left-leastForPeers)
	}
	enough = s.limit+files <= s.files
	var surplus []*socket
	for e := s.admitted.Back(); e != nil && s.clients-len(surplus) > s.slots; e = e.Prev() {
		if c := e.Value.(*socket); c.client {
			surplus = append(surplus, c)
		}
	}
	s.mu.Unlock()
	for _, c := range surplus {
		_ = c.Close()
	}
	return enough
}

func (s *sockets) clientSlots() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.slots
}

// add counts a new connection. At the limit, one that has not shown a certificate makes way. That is the last in the line
// of clients if they are the more numerous, so that a crowd breaks off no handshake of a peer or an admin. Otherwise it is the oldest.
func (s *sockets) add(conn net.Conn) *socket {
	c := &socket{Conn: conn, owner: s}
	s.mu.Lock()
	c.entry = s.unauthenticated.PushBack(c)
	s.open++
	surplus, full := s.unauthenticated.Front(), s.open > s.limit
	if s.queued.Len() >= s.unauthenticated.Len() {
		surplus = s.queued.Back()
	}
	s.mu.Unlock()
	if full {
		_ = surplus.Value.(*socket).Close()
	}
	return c
}

func (s *sockets) turnsClientsAway(log *slog.Logger) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.full(log)
}

// full reports whether another client has to be turned away, and counts it. The caller holds the lock.
func (s *sockets) full(log *slog.Logger) bool {
	full := s.left() <= 0
	if full {
		s.turnedAway++
	}
	if full && time.Since(s.warned) > time.Minute {
		s.warned = time.Now()
		log.Warn("turning clients away: raise the limit on open files, or add nodes", "clients", s.clients)
	}
	return full
}

// left is how many more clients have room. Tools with an admin's profile may have many connections too, and those
// together with the clients must not shut out a peer, or an admin who asks for the status. The caller holds the lock.
func (s *sockets) left() int {
	return min(s.slots-s.clients, s.limit-leastForPeers/2-s.admitted.Len())
}

func (s *sockets) room() Room {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Room{Left: s.left(), TurnedAway: s.turnedAway}
}

// unlist takes the socket out of whichever list has it. The caller holds the lock.
func (c *socket) unlist() {
	c.owner.unauthenticated.Remove(c.entry)
	c.owner.queued.Remove(c.entry)
	c.owner.admitted.Remove(c.entry)
}

// noteQueued says that the socket has joined the line of clients' handshakes.
func (c *socket) noteQueued() {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	if !c.closed {
		c.unlist()
		c.entry = c.owner.queued.PushBack(c)
	}
}

// Delivery is for DeliveryOn.
func (s *tlsStream) Delivery(silence time.Duration) Delivery {
	c, accepted := s.raw.Conn.(*socket)
	if !accepted {
		return Delivered
	}
	c.owner.mu.Lock()
	polled, conn := c.polled, c.Conn
	c.owner.mu.Unlock()
	if polled != nil {
		return polled.delivery(silence)
	}
	return deliveryOn(conn, silence)
}

func (c *socket) isClosed() bool {
	c.owner.mu.Lock()
	defer c.owner.mu.Unlock()
	return c.closed
}

// admit reports whether there is room for a connection that has shown its role.
func (c *socket) admit(peer pki.Identity, issuer ed25519.PublicKey, key pki.ClientKey, log *slog.Logger) bool {
	s, role := c.owner, peer.Role
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.closed {
		return false
	}
	if role == pki.Client && s.full(log) {
		return false
	}
	c.unlist()
	c.entry, c.role, c.name, c.issuer, c.key = s.admitted.PushBack(c), role, peer.Name, issuer, key
	if c.client = role == pki.Client; c.client {
		s.clients++
	}
	return true
}

func (c *socket) Close() error {
	s := c.owner
	s.mu.Lock()
	if !c.closed {
		c.closed = true
		c.unlist()
		if s.open--; c.client {
			s.clients--
		}
	}
	polled := c.polled
	s.mu.Unlock()
	if polled != nil {
		polled.shutdown()
		return nil
	}
	return c.Conn.Close()
}

// handOver closes Go's descriptor of the connection, which a poller has duplicated. It fails if the socket was closed meanwhile.
func (c *socket) handOver(polled polledSocket) error {
	c.owner.mu.Lock()
	c.polled = polled
	closed, conn := c.closed, c.Conn
	if !closed {
		c.Conn = nil // Nothing uses it from now on, and a fleet's would add up.
	}
	c.owner.mu.Unlock()
	if closed {
		return net.ErrClosed
	}
	return conn.Close()
}
