package access

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Origin is where a connection comes from, and when it was opened. It lies apart from its Client, since no call reads it.
type Origin struct {
	Arrival
	noticed, silence atomic.Int64
	// Overlaps is as in a pb.Sighting. It belongs to the node's contact.Book, whose lock guards it.
	Overlaps []uint64
}

// Arrival is the part of an Origin that never changes.
type Arrival struct {
	// Machine and Process are those of the client's pb.Place.
	Machine, Process uint64
	Address          net.Addr // This is nil if the network has no addresses.
	Opened           time.Duration
}

func originOf(stream transport.Stream, hello *pb.Hello, now time.Duration) *Origin {
	o := &Origin{Arrival: Arrival{Machine: hello.Place.GetMachine(), Process: hello.Place.GetProcess(), Opened: now}}
	if conn, ok := stream.(net.Conn); ok {
		o.Address = conn.RemoteAddr()
	}
	return o
}

// Noticed returns when the connection was last sent a notice, for which a client puts its next heartbeat off.
// It also returns the longest time without a notice between the client's last request before that one, and that one.
func (o *Origin) Noticed() (at, silence time.Duration) {
	return time.Duration(o.noticed.Load()), time.Duration(o.silence.Load())
}

func (c *Client) noteNotice() {
	now := c.all.Runtime.Elapsed()
	since, silence := c.Origin.Noticed()
	if heard := c.Heard(); heard > since {
		since, silence = heard, 0
	}
	c.Origin.silence.Store(int64(max(silence, now-since)))
	c.Origin.noticed.Store(int64(now))
}

// Heard is when the connection's last request came. A heartbeat is a request too.
func (c *Client) Heard() time.Duration { return time.Duration(c.heard.Load()) }

// Named returns the connections that carry requests for a name, and that were not revoked when they were opened.
func (s *Clients) Named(name string) (found []*Client) {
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
