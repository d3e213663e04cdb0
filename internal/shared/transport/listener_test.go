package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/bubble"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// porch is a listener with one slot for handshakes.
type porch struct {
	*tlsListener
	issuer   *pki.Issuer
	answered atomic.Int32              // hellos
	strained atomic.Int32              // a Strain
	now      atomic.Pointer[time.Time] // by which certificates expire
	renewed  atomic.Pointer[pki.Credentials]
	last     atomic.Pointer[pki.Identity] // who was let in last
}

func holder(issuer *pki.Issuer, role pki.Role) TLS {
	return TLS{Credentials: must.Get(issuer.Issue(pki.Identity{Role: role, Name: "a"}, time.Now()))}
}

func oneSlot() *limiter {
	return &limiter{slots: make(chan struct{}, 1), entrance: make(chan struct{}, 1)}
}

// queues reports whether a new handshake waits for the slot.
func (p *porch) queues() bool { return len(p.limiter.entrance) > 0 }

// take begins a handshake.
func take(l *limiter) *turn {
	t := new(turn)
	t.begin(l, func() bool { return true })
	return t
}

func newPorch(t *testing.T, options ...func(Listener)) *porch {
	p := &porch{issuer: must.Get(pki.NewIssuer(time.Now()))}
	node := holder(p.issuer, pki.Node)
	node.Credentials.Renewed = p.renewed.Load
	p.tlsListener = must.Get(node.Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))).(*tlsListener)
	t.Cleanup(func() { _ = p.Close() })
	p.limiter = oneSlot()
	p.now.Store(new(time.Now()))
	p.JudgeExpiry(func(notAfter time.Time) bool { return p.now.Load().After(notAfter) })
	p.GiveWay(func() Strain { return Strain(p.strained.Load()) })
	for _, option := range options {
		option(p.tlsListener)
	}
	certificate := p.config.GetCertificate
	p.config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		p.answered.Add(1)
		return certificate(hello)
	}
	go func() {
		_ = p.Serve(func(s Stream) {
			p.last.Store(new(s.Peer()))
			_, _ = s.Write([]byte{1})
			_ = s.Close()
		})
	}()
	return p
}

// visit returns once the listener has let the dialer in.
func (p *porch) visit(ctx context.Context, as TLS) error {
	s, err := as.Dial(ctx, p.Addr().String(), pki.Node, time.Minute)
	if err == nil {
		defer s.Close()
		_, err = s.Read(make([]byte, 1))
	}
	return err
}

func await(condition func() bool) {
	for !condition() {
		time.Sleep(time.Millisecond)
	}
}

func TestNodesGetInWhileClientsQueueForHandshakes(t *testing.T) {
	p := newPorch(t)
	ahead, client := take(p.limiter), make(chan error)
	go func() { client <- p.visit(t.Context(), holder(p.issuer, pki.Client)) }()
	await(p.queues)
	must.Do(p.visit(t.Context(), holder(p.issuer, pki.Node)))
	must.Do(p.visit(t.Context(), holder(p.issuer, pki.Admin)))
	if n := p.answered.Load(); n != 2 {
		t.Fatalf("%d hellos were answered while the slot was taken", n)
	}
	ahead.end()
	must.Do(<-client)
}

func TestClientThatStoppedWaitingCostsNoHandshake(t *testing.T) {
	for name, linger := range map[string]int{"closed": -1, "reset": 0} {
		t.Run(name, func(t *testing.T) {
			p := newPorch(t)
			ahead, impatient := take(p.limiter), holder(p.issuer, pki.Client)
			impatient.DialFunc = func(ctx context.Context, address string) (net.Conn, error) {
				conn := must.Get(DialFunc(nil).Dial(ctx, address))
				return conn, conn.(*net.TCPConn).SetLinger(linger)
			}
			ctx, giveUp := context.WithCancel(t.Context())
			go func() {
				await(p.queues)
				giveUp()
			}()
			must.Fail(t, p.visit(ctx, impatient), "canceled")
			must.Do(p.visit(t.Context(), holder(p.issuer, pki.Node))) // the hang-up arrives meanwhile
			ahead.end()
			must.Do(p.visit(t.Context(), holder(p.issuer, pki.Client)))
			if n := p.answered.Load(); n != 2 {
				t.Errorf("%d hellos were answered for 2 who stayed", n)
			}
		})
	}
}

func TestFailedHandshakesGiveTheirSlotBack(t *testing.T) {
	p := newPorch(t)
	other := must.Get(pki.NewIssuer(time.Now()))
	must.Fail(t, p.visit(t.Context(), holder(other, pki.Client)), "wrong certificate")
	foreign := holder(other, pki.Client)
	foreign.Credentials.CA = p.issuer.CA
	must.Fail(t, p.visit(t.Context(), foreign), "bad certificate")
	must.Do(p.visit(t.Context(), holder(p.issuer, pki.Client)))
}

func TestHandshakeThatHasBegunGoesAheadOfNewOnes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l := oneSlot()
		begun := take(l)
		begun.pause()
		ahead, entered := take(l), 0
		for range 10 {
			go func() {
				next := take(l)
				entered++
				next.end()
			}()
		}
		bubble.Wait()
		go func() {
			if begun.resume(); entered > 1 {
				t.Errorf("it waited for %d new ones", entered)
			}
			begun.end()
		}()
		bubble.Wait()
		ahead.end()
	})
}

// stalledConn is a connection whose peer reads nothing.
type stalledConn struct {
	net.Conn
	writing *atomic.Int32
}

func (c stalledConn) Write(p []byte) (int, error) {
	c.writing.Add(1)
	return c.Conn.Write(p)
}

func TestDialsThatWaitForTheNetworkHoldUpNoOther(t *testing.T) {
	p := newPorch(t)
	ctx, giveUp := context.WithCancel(t.Context())
	var writing atomic.Int32
	var dials sync.WaitGroup
	crowd := 2 * cap(dialLimiter().slots)
	for range crowd {
		stalled := holder(p.issuer, pki.Client)
		stalled.DialFunc = func(context.Context, string) (net.Conn, error) {
			near, _ := net.Pipe()
			return stalledConn{near, &writing}, nil
		}
		dials.Go(func() { must.Fail(t, p.visit(ctx, stalled), "canceled") })
	}
	await(func() bool { return int(writing.Load()) == crowd })
	must.Do(p.visit(t.Context(), holder(p.issuer, pki.Client)))
	giveUp()
	dials.Wait()
	must.Equal(t, len(dialLimiter().slots), 0)
}

func TestTrimDropsWhatTheHandshakeLeft(t *testing.T) {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	l := must.Get(holder(issuer, pki.Node).Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))).(*tlsListener)
	defer l.Close()
	accepted := make(chan Stream)
	go func() { _ = l.Serve(func(s Stream) { accepted <- s }) }()
	dialed := must.Get(holder(issuer, pki.Client).Dial(t.Context(), l.Addr().String(), pki.Node, time.Minute))
	defer dialed.Close()
	s := (<-accepted).(*tlsStream)
	defer s.Close()
	must.Equal(t, handshakeBuffer(s.Conn).Cap(), 0)
	must.Equal(t, s.ConnectionState().PeerCertificates[0] == noCertificate, true)
	must.Equal(t, s.Peer().Name, "a")

	must.Get(dialed.Write([]byte("x")))
	got := make([]byte, 1)
	must.Get(s.Read(got))
	must.Equal(t, string(got), "x")
}

func TestADialBesideProbesStandsByOnlyWhileDatagramsAreUnheard(t *testing.T) {
	p := newPorch(t)
	client := holder(p.issuer, pki.Client)
	p.standing <- struct{}{} // Another dial is first.
	p.strained.Store(int32(Overloaded))
	must.Do(p.visit(BesideProbes(t.Context()), client))

	p.strained.Store(int32(Unheard))
	var signed atomic.Bool
	ended := make(chan error, 1)
	go func() {
		ended <- p.visit(WhileQueued(BesideProbes(t.Context()), func(time.Duration) { signed.Store(true) }), client)
	}()
	await(func() bool { return signed.Load() || len(ended) > 0 })
	must.Do(p.visit(t.Context(), client)) // This one has no other way.
	must.Equal(t, p.answered.Load(), 2)
	<-p.standing
	must.Do(<-ended)
}

// Otherwise each would still take its turn in a line.
func TestASocketThatHasMadeWayCountsAsHungUp(t *testing.T) {
	listener := must.Get(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialed := must.Get(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer dialed.Close()
	accepted := must.Get(newSockets()).add(must.Get(listener.Accept()))
	must.Equal(t, accepted.hungUp(), false)
	must.Do(accepted.Close())
	must.Equal(t, accepted.hungUp(), true)
}
