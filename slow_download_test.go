package ledgerlock

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// thin is a network that brings 4 kB a second. As with TLS, a read returns only once its record of up to 16 KiB is whole.
type thin struct {
	transport.Network
	stage *stage
}

func (n thin) Dial(ctx context.Context, address string, role pki.Role, timeout time.Duration) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, role, timeout)
	return &thinStream{Stream: stream, stage: n.stage, onBytes: func() {}}, err
}

type thinStream struct {
	transport.Stream
	stage   *stage
	onBytes func()
}

func (s *thinStream) OnBytes(fn func()) { s.onBytes = fn }

func (s *thinStream) Read(p []byte) (int, error) {
	n, err := s.Stream.Read(p[:min(len(p), 16<<10)])
	for range n / 1000 {
		s.stage.sleep(time.Second / 4)
		s.onBytes()
	}
	return n, err
}

func TestARecordThatIsStillArrivingIsNotSilence(t *testing.T) {
	play(t, func(s *stage) {
		s.put(s.client(), strings.Repeat("x", 50_000))
		s.network, s.dials, s.requests = thin{s.network, s}, 0, nil
		_, err := s.client().Get(s.within(15*time.Second), object)
		s.is(err, nil)
		reads := 0
		for _, request := range s.requests {
			if request.GetRead() != nil {
				reads++
			}
		}
		if s.dials != 1 || reads != 1 {
			s.Fatalf("it took %d dials and %d reads", s.dials, reads)
		}
	})
}
