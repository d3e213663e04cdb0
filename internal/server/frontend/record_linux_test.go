package frontend_test

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// cutShort relays one connection. Once cut is set, it passes on only one more byte from the client.
func cutShort(t *testing.T, to string, cut *atomic.Bool) (address string) {
	listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	go func() {
		defer listener.Close()
		in, out := must.Get(listener.Accept()), must.Get(new(net.Dialer).DialContext(t.Context(), "tcp", to))
		defer in.Close()
		defer out.Close()
		go func() { _, _ = io.Copy(in, out) }()
		for buffer, last := make([]byte, 32<<10), false; !last; {
			n, err := in.Read(buffer)
			if last = err != nil || cut.Load(); last {
				n = min(n, 1)
			}
			_, _ = out.Write(buffer[:n])
		}
		<-t.Context().Done()
	}()
	return listener.Addr().String()
}

func TestHalfATLSRecordIsGivenUp(t *testing.T) {
	giveUpHalfARecord(t, transport.NewSystemPoller)
	giveUpHalfARecord(t, transport.NewGoroutinePoller)
}

func giveUpHalfARecord(t *testing.T, poller transport.NewPoller) {
	limits := small
	limits.Stall = 300 * time.Millisecond
	r := newRig(t, poller, limits)
	var cut atomic.Bool
	r.address = cutShort(t, r.address, &cut)
	stuck := r.dial(pki.Client, "stuck")
	cut.Store(true)
	stuck.Send(commit(1, 100))
	r.await("it is closed", func() bool { return r.closed.Load() == 1 })
}
