package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// porch is a listener with one slot for handshakes.
type porch struct {
	*tlsListener
	issuer   *pki.Issuer
	answered atomic.Int32 // hellos
}

func holder(issuer *pki.Issuer, role pki.Role) TLS {
	return TLS{Credentials: must.Get(issuer.Issue(pki.Identity{Role: role, Name: "a"}, time.Now()))}
}

func newPorch(t *testing.T) *porch {
	p := &porch{issuer: must.Get(pki.NewIssuer(time.Now()))}
	p.tlsListener = must.Get(holder(p.issuer, pki.Node).Listen("127.0.0.1:0", slog.New(slog.DiscardHandler))).(*tlsListener)
	t.Cleanup(func() { _ = p.Close() })
	p.gate.slots = make(chan struct{}, 1)
	certificate := p.config.GetCertificate
	p.config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		p.answered.Add(1)
		return certificate(hello)
	}
	go func() { _ = p.Serve(func(s Stream) { _, _ = s.Write([]byte{1}); _ = s.Close() }) }()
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
	ahead, client := p.gate.enter(), make(chan error)
	go func() { client <- p.visit(t.Context(), holder(p.issuer, pki.Client)) }()
	await(func() bool { return len(p.gate.door) == 1 })
	must.Do(p.visit(t.Context(), holder(p.issuer, pki.Node)))
	must.Do(p.visit(t.Context(), holder(p.issuer, pki.Admin)))
	if n := p.answered.Load(); n != 2 {
		t.Fatalf("%d hellos were answered while the slot was taken", n)
	}
	ahead.pause()
	must.Do(<-client)
}

func TestClientThatStoppedWaitingCostsNoHandshake(t *testing.T) {
	for name, linger := range map[string]int{"closed": -1, "reset": 0} {
		t.Run(name, func(t *testing.T) {
			p := newPorch(t)
			ahead, impatient := p.gate.enter(), holder(p.issuer, pki.Client)
			impatient.DialFunc = func(ctx context.Context, address string) (net.Conn, error) {
				conn := must.Get(DialFunc(nil).Dial(ctx, address))
				return conn, conn.(*net.TCPConn).SetLinger(linger)
			}
			ctx, giveUp := context.WithCancel(t.Context())
			go func() {
				await(func() bool { return len(p.gate.door) == 1 })
				giveUp()
			}()
			must.Fail(t, p.visit(ctx, impatient), "canceled")
			must.Do(p.visit(t.Context(), holder(p.issuer, pki.Node))) // the hang-up arrives meanwhile
			ahead.pause()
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
	synctest.Test(t, func(t *testing.T) {
		g := &gate{slots: make(chan struct{}, 1), door: make(chan struct{}, 1), busy: func() bool { return false }}
		begun := g.enter()
		begun.pause()
		ahead, entered := g.enter(), 0
		for range 10 {
			go func() {
				p := g.enter()
				entered++
				p.pause()
			}()
		}
		synctest.Wait()
		go func() {
			if begun.resume(); entered > 1 {
				t.Errorf("it waited for %d new ones", entered)
			}
			begun.pause()
		}()
		synctest.Wait()
		ahead.pause()
	})
}

func TestBusyNodeDelaysACrowdByASecondInAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { // on a fake clock
		g := &gate{slots: make(chan struct{}, 1), door: make(chan struct{}, 1), busy: func() bool { return true }}
		const crowd = 2000
		start, done := time.Now(), make(chan time.Duration)
		for range crowd {
			go func() {
				p := g.enter()
				p.pause()
				p.resume()
				p.pause()
				done <- time.Since(start)
			}()
		}
		first, last := <-done, time.Duration(0)
		for range crowd - 1 {
			last = <-done
		}
		if first < 2*maxYield || first > 3*maxYield || last != maxPolite {
			t.Errorf("the first was in after %v, and the last after %v", first, last)
		}
	})
}

func TestQueuedClientHearsFromTheNodeAtOnce(t *testing.T) {
	p := newPorch(t)
	ahead, first, second := p.gate.enter(), make(chan error), make(chan error)
	go func() { first <- p.visit(t.Context(), holder(p.issuer, pki.Client)) }()
	await(p.gate.queues)
	heard := make(chan struct{})
	go func() {
		second <- p.visit(OnAnswer(t.Context(), func() { close(heard) }), holder(p.issuer, pki.Client))
	}()
	select {
	case <-heard:
	case err := <-second:
		t.Fatal(err)
	}
	must.Equal(t, p.answered.Load(), 0)
	ahead.pause()
	must.Do(<-first)
	must.Do(<-second)
}
