package ledgerlock

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// expiring is a network on which the client's certificate expires. As in TLS 1.3, a dial still succeeds, and the first read fails.
type expiring struct {
	transport.Network
	expired bool
	only    string // If this is set, no other node thinks so.
}

func (n *expiring) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, role, timeout)
	if err == nil && n.expired && (n.only == "" || n.only == address) {
		stream = refusedStream{stream}
	}
	return stream, err
}

type refusedStream struct{ transport.Stream }

func (refusedStream) Read([]byte) (int, error) {
	return 0, &net.OpError{Op: "remote error", Err: errors.New("tls: expired certificate")}
}

func TestSilentConnectionHidesNoExpiredCertificate(t *testing.T) {
	play(t, func(s *stage) {
		network := &expiring{Network: s.network}
		s.network = network
		c := s.client()
		s.put(c, "a")
		network.expired = true
		s.script = func(string, *pb.Request, func() *pb.Reply) *pb.Reply { return nil }
		for range 2 {
			_, err := c.Head(s.within(5*time.Second), object)
			s.is(err, transport.ErrCertificate)
		}
	})
}

// One node's clock is wrong, and the others are overloaded for a while.
func TestOneNodesRefusalEndsNoCallOnASilentConnection(t *testing.T) {
	play(t, func(s *stage) {
		network := &expiring{Network: s.network}
		s.network = network
		c := s.client()
		s.put(c, "a")
		s.script = func(node string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
			if network.only = "node-1"; node == network.only {
				network.only = "node-2"
			}
			return decide()
		}
		s.put(c, "b")
		network.expired = true
		until := s.Now() + time.Minute
		s.script = func(_ string, _ *pb.Request, decide func() *pb.Reply) *pb.Reply {
			s.sleep(until - s.Now())
			return decide()
		}
		_, err := c.Head(s.within(45*time.Second), object)
		s.is(err, context.DeadlineExceeded)
		s.is(err, transport.ErrCertificate)
		_, err = c.Head(s.within(time.Minute), object)
		s.is(err, nil)
	})
}
