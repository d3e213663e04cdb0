package session

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Source is where a connection comes from, and when it was opened. It lies apart from its Session, since no call reads it.
type Source struct {
	Arrival
	noticed, silence atomic.Int64
	// Overlaps is as in a pb.Sighting. It belongs to the node's contact.Book, whose lock guards it.
	Overlaps []uint64
}

// Arrival is the part of an Source that never changes.
type Arrival struct {
	// Machine and Process are those of the client's pb.Place.
	Machine, Process uint64
	Address          net.Addr // This is nil if the network has no addresses.
	Opened           time.Duration
	// Level is the feature level of the client's build.
	Level uint32
}

func sourceOf(stream transport.Stream, hello *pb.Hello, now time.Duration) *Source {
	o := &Source{Arrival: Arrival{Machine: hello.Place.GetMachine(), Process: hello.Place.GetProcess(), Opened: now, Level: hello.Level}}
	if conn, ok := stream.(net.Conn); ok {
		o.Address = conn.RemoteAddr()
	}
	return o
}

// Noticed returns when the connection was last sent a notice, for which a client puts its next heartbeat off.
// It also returns the longest time without a notice between the client's last request before that one, and that one.
func (o *Source) Noticed() (at, silence time.Duration) {
	return time.Duration(o.noticed.Load()), time.Duration(o.silence.Load())
}

func (c *Session) noteNotice() {
	now := c.all.Runtime.Elapsed()
	since, silence := c.Source.Noticed()
	if heard := c.Heard(); heard > since {
		since, silence = heard, 0
	}
	c.Source.silence.Store(int64(max(silence, now-since)))
	c.Source.noticed.Store(int64(now))
}

// Heard is when the connection's last request came. A heartbeat is a request too.
func (c *Session) Heard() time.Duration { return time.Duration(c.heard.Load()) }

// Named returns the connections that carry requests for a name, and that were not revoked when they were opened.
func (s *Set) Named(name string) (found []*Session) {
	s.quotas.mu.Lock()
	defer s.quotas.mu.Unlock()
	for _, role := range []pki.Role{pki.Client, pki.Admin} {
		if q := s.quotas.byName[quotaKey{role: role, name: name}]; q != nil {
			for _, c := range q.clients {
				if c.served.Load() != nil {
					found = append(found, c)
				}
			}
		}
	}
	return found
}
