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
}

func (n *expiring) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, role, timeout)
	if err == nil && n.expired {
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
