package transport

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Conns is a process's open connections, so that it can close them when it stops. The zero value is ready.
type Conns struct {
	mu             sync.Mutex
	oldest, newest *Conn // The open ones are linked by their memberships.
	closed         bool
}

// membership is a connection's place in a Conns, whose lock guards it. It is a part of the connection,
// so that a fleet leaves the collector fewer objects to mark.
type membership struct {
	older, newer *Conn
	owner        any
	listed       bool
}

// Add keeps a connection that is in no other Conns, with its owner if that is of interest. The result closes and forgets it.
func (s *Conns) Add(c *Conn, owner any) (remove func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		c.Close()
	}
	if c.member = (membership{older: s.newest, owner: owner, listed: true}); s.newest == nil {
		s.oldest = c
	} else {
		s.newest.member.newer = c
	}
	s.newest = c
	return func() { s.Remove(c) }
}

// Remove is the same as calling the result of Add.
func (s *Conns) Remove(c *Conn) {
	c.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	m := c.member
	if c.member = (membership{}); !m.listed {
		return
	}
	if m.older == nil {
		s.oldest = m.newer
	} else {
		m.older.member.newer = m.newer
	}
	if m.newer == nil {
		s.newest = m.older
	} else {
		m.newer.member.older = m.older
	}
}

// Owners returns the owners that are not nil, oldest first.
func (s *Conns) Owners() (owners []any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := s.oldest; c != nil; c = c.member.newer {
		if c.member.owner != nil {
			owners = append(owners, c.member.owner)
		}
	}
	return owners
}

// Close closes every connection, and any that is added later.
func (s *Conns) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	for c := s.oldest; c != nil; c = c.member.newer {
		c.Close()
	}
}

// DialMachine connects to one named node or anchor, and sends the Hello.
func DialMachine(ctx context.Context, rt host.Runtime, network Network, address string, want pki.Identity,
	purpose pb.Hello_Purpose, timeout time.Duration,
) (*Conn, error) {
	return DialWithHello(ctx, rt, network, address, want, &pb.Hello{Purpose: purpose}, timeout)
}

// DialWithHello is DialMachine for a Hello that says more than its purpose.
func DialWithHello(ctx context.Context, rt host.Runtime, network Network, address string, want pki.Identity,
	hello *pb.Hello, timeout time.Duration,
) (*Conn, error) {
	stream, err := network.Dial(ctx, address, want.Role, timeout)
	if err != nil {
		return nil, err
	}
	if found := stream.Peer(); found.Name != want.Name {
		_ = stream.Close()
		return nil, fmt.Errorf("%w at %s: it is %s, not %s", ErrCertificate, address, found, want)
	}
	return NewConn(rt, stream, hello), nil
}

// Refuse tells a peer why it is not served, and closes the stream.
func Refuse(ctx context.Context, rt host.Runtime, stream Stream, reason string) {
	NewConn(rt, stream, &pb.Hello{Refusal: reason}).Linger(ctx)
}

// Linger closes the connection after a pause in which the peer can read a last message.
// Closing with its frames unread would reset the connection under it.
func (c *Conn) Linger(ctx context.Context) {
	host.Sleep(ctx, c.rt, time.Second)
	c.Close()
}
