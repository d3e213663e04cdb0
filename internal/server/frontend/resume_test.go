package frontend_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// spendCredit has one call hold all the credit of a name, and returns the way to end that.
func (r *rig) spendCredit(name string) (release func()) {
	r.dial(pki.Client, name).Send(commit(1, small.Name))
	call := <-r.calls
	r.await("the credit is spent", func() bool { return r.Held() > small.Name })
	return func() { call.Answer(new(pb.Reply)) }
}

// settle gives the loops time to act on what has arrived. A test that they are too slow for only proves less.
func settle() { time.Sleep(100 * time.Millisecond) }

// TLS has then taken the request from the socket, together with the Hello, so no event announces it.
func TestARequestThatCameWithTheHelloIsServedOnceThereIsCredit(t *testing.T) {
	eachDriver(t, small, func(t *testing.T, r *rig) {
		release := r.spendCredit("a")
		stream := must.Get(r.holder(pki.Client, "a").Dial(t.Context(), r.address, pki.Node, time.Minute))
		defer stream.Close()
		must.Get(stream.Write(transport.AppendFrame(transport.AppendFrame(nil, &pb.Hello{WireFormat: transport.Format}, 0), commit(2, 10), 0)))
		<-r.accepted
		settle()
		must.Equal(t, len(r.calls), 0)
		release()
		r.await("the request is served", func() bool { return len(r.calls) == 1 })
	})
}

func TestAConnectionThatEndsWhileItsNameHasNoCreditIsClosed(t *testing.T) {
	eachDriver(t, small, func(t *testing.T, r *rig) {
		idle := r.dial(pki.Client, "a")
		settle()
		release := r.spendCredit("a")
		idle.Close()
		settle()
		release()
		r.await("it is closed", func() bool { return r.closed.Load() == 1 })
	})
}

// answering is a poller whose socket has answered a key update of TLS by itself, and had no room for that.
// Like epoll, it reports an event for as long as there is room and nobody sends those bytes on.
type answering struct {
	transport.Poller
	unsent bool
	sent   *atomic.Bool
}

func (a *answering) Add(stream transport.Stream, token uint32) (transport.Socket, error) {
	socket, err := a.Poller.Add(stream, token)
	a.unsent = true
	return answeringSocket{socket, a}, err
}

func (a *answering) Poll(events []transport.Event) []transport.Event {
	if a.unsent {
		return append(events, transport.Event{})
	}
	return a.Poller.Poll(events)
}

type answeringSocket struct {
	transport.Socket
	poller *answering
}

func (s answeringSocket) Write(p []byte) (int, error) {
	s.poller.unsent = false
	s.poller.sent.Store(true)
	return s.Socket.Write(p)
}

func TestBytesThatTLSWroteByItselfAreSentOn(t *testing.T) {
	sent := new(atomic.Bool)
	r := newRig(t, func(rt host.Runtime, wake host.Signal) (transport.Poller, error) {
		return &answering{Poller: must.Get(transport.NewGoroutinePoller(rt, wake)), sent: sent}, nil
	}, small)
	r.dial(pki.Client, "a")
	r.await("they are sent", sent.Load)
}

// stopped is a runtime whose clock stands still, so a loop that waits for its next round never reads again.
type stopped struct{ host.Runtime }

func (stopped) Elapsed() time.Duration { return time.Second }

func TestALargeFrameIsNotReadOnePieceInEachRound(t *testing.T) {
	rt := stopped{host.Real}
	pace := host.NewPace(rt, host.PaceConfig{IdleCores: func() float64 { return 0 }})
	pace.Count(1000, 0)
	must.Equal(t, pace.Round() > 0, true)
	r := newPacedRig(t, rt, pace, transport.NewGoroutinePoller, frontend.DefaultLimits)
	r.dial(pki.Node, "peer").Send(commit(1, 1<<20))
	r.await("it has been read", func() bool { return len(r.calls) == 1 })
}
