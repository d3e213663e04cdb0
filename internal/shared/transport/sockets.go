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

	mu              sync.Mutex
	limit, slots    int // These bound all the sockets, and those of clients.
	open            int
	clients         int
	unauthenticated list.List // These sockets are still in their handshake. The oldest is first.
	admitted        list.List // These are the other sockets.
	warned          time.Time
}

type socket struct {
	net.Conn
	owner  *sockets
	entry  *list.Element // This is its place in one of the owner's two lists.
	client bool
	closed bool
	polled polledSocket // This ends the connection in place of Conn, once a poller has it.

	// These are set when it is admitted. The issuer is the key of the CA by which its peer counts.
	role   pki.Role
	name   string
	issuer ed25519.PublicKey
	key    pki.ClientKey
}

type polledSocket interface{ shutdown() }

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

// add counts a new connection. At the limit, the oldest that has not shown a certificate makes way.
func (s *sockets) add(conn net.Conn) *socket {
	c := &socket{Conn: conn, owner: s}
	s.mu.Lock()
	c.entry = s.unauthenticated.PushBack(c)
	s.open++
	oldest, full := s.unauthenticated.Front().Value.(*socket), s.open > s.limit
	s.mu.Unlock()
	if full {
		_ = oldest.Close()
	}
	return c
}

func (s *sockets) turnsClientsAway(log *slog.Logger) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.full(log)
}

// full reports whether another client has to be turned away. The caller holds the lock.
func (s *sockets) full(log *slog.Logger) bool {
	full := s.clients >= s.slots
	if full && time.Since(s.warned) > time.Minute {
		s.warned = time.Now()
		log.Warn("turning clients away: raise the limit on open files, or add nodes", "clients", s.clients)
	}
	return full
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
	s.unauthenticated.Remove(c.entry)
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
		s.unauthenticated.Remove(c.entry)
		s.admitted.Remove(c.entry)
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
	closed := c.closed
	c.owner.mu.Unlock()
	if closed {
		return net.ErrClosed
	}
	conn := c.Conn
	c.Conn = nil // Nothing uses it from now on, and a fleet's would add up.
	return conn.Close()
}
