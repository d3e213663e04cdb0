package transport

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/bubble"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestPaceFollowsTheStrain(t *testing.T) {
	var p pace
	now := time.Now()
	inASecond := func(strain Strain) (begun int) {
		for end := now.Add(time.Second); now.Before(end); begun++ {
			now = now.Add(p.next(now, strain, 1))
		}
		return begun
	}
	for _, step := range []struct {
		strain Strain
		rate   int
	}{{Unstrained, maxRate}, {Strained, strainedRate}, {Overloaded, overloadedRate}, {Strained, strainedRate}, {Unstrained, maxRate}} {
		inASecond(step.strain)
		if got := inASecond(step.strain); got < step.rate*9/10 || got > step.rate*11/10 {
			t.Errorf("%d handshakes began in a second of strain %d, want about %d", got, step.strain, step.rate)
		}
	}
	now = now.Add(time.Minute)
	for range paceBurst {
		must.Equal(t, p.next(now, Overloaded, 1), 0)
	}
}

func TestAnOverloadedNodeSpacesOutClientsHandshakes(t *testing.T) {
	t.Parallel()
	const clients = 10
	p, began := newPorch(t), time.Now()
	p.strained.Store(int32(Overloaded))
	new(turn).begin(p.limiter, func() bool {
		p.pace = pace{rate: overloadedRate, filledAt: began} // The crowd has used up its burst.
		return false
	})
	for range clients {
		must.Do(p.visit(t.Context(), holder(p.issuer, pki.Client)))
	}
	if time.Since(began) < clients*time.Second/overloadedRate {
		t.Errorf("%d handshakes took only %v", clients, time.Since(began))
	}
}

func TestClientInTheQueueGetsASignOfLifeAndKeepsItsPlace(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	p := newPorch(t)
	ahead := take(p.limiter)
	var signs atomic.Int32
	ctx := WhileQueued(t.Context(), func(time.Duration) {
		if signs.Add(1) == 1 {
			time.AfterFunc(timeout, ahead.end)
		}
	})
	s := must.Get(holder(p.issuer, pki.Client).Dial(ctx, p.Addr().String(), pki.Node, timeout))
	defer s.Close()
	must.Get(s.Read(make([]byte, 1)))
}

func TestSlowNodeSendsNoSignOfLife(t *testing.T) {
	t.Parallel()
	p := newPorch(t)
	p.strained.Store(int32(Slow))
	defer take(p.limiter).end()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := holder(p.issuer, pki.Client).Dial(WhileQueued(ctx, func(time.Duration) { cancel() }), p.Addr().String(), pki.Node, time.Second)
	must.Fail(t, err, "deadline exceeded")
}

func TestEachSignComesBeforeThePatienceForItEnds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node, client := net.Pipe()
		stop, overdue := sendSigns(node, func(time.Time) time.Duration { return 0 }, func() bool { return true }), time.Now().Add(850*time.Millisecond)
		time.AfterFunc(MaxDial, func() {
			stop()
			_ = node.Close()
		})
		must.Get(io.ReadAll(&handshakeConn{Conn: client, onSign: func(patience time.Duration) {
			must.Equal(t, time.Until(overdue) > time.Second/2, true)
			overdue = time.Now().Add(patience)
		}}))
		must.Equal(t, time.Until(overdue) > 0, true)
	})
}

type readerConn struct {
	net.Conn
	from io.Reader
}

func (c readerConn) Read(p []byte) (int, error) { return c.from.Read(p) }

func TestOnlyTheSignsBeforeTheAnswerAreSkipped(t *testing.T) {
	answer := append([]byte{22, 3, 3}, signOfLife...)
	sent := slices.Concat(bytes.Repeat(signOfLife, 40), answer)
	for _, from := range []io.Reader{bytes.NewReader(sent), iotest.OneByteReader(bytes.NewReader(sent))} {
		signs := 0
		got := must.Get(io.ReadAll(&handshakeConn{Conn: readerConn{from: from}, onSign: func(time.Duration) { signs++ }}))
		must.Equal(t, string(got), string(answer))
		must.Equal(t, signs, 40)
	}
}

// halfClosing closes its sending direction after its first write, as a proxy may.
type halfClosing struct{ *net.TCPConn }

func (c halfClosing) Write(p []byte) (int, error) {
	n, err := c.TCPConn.Write(p)
	if err == nil {
		err = c.CloseWrite()
	}
	return n, err
}

func TestHandshakeThatWasCutShortIsNoRefusal(t *testing.T) {
	p := newPorch(t)
	client := holder(p.issuer, pki.Client)
	p.limiter.entrance <- struct{}{}
	client.DialFunc = func(ctx context.Context, address string) (net.Conn, error) {
		return halfClosing{must.Get(DialFunc(nil).Dial(ctx, address)).(*net.TCPConn)}, nil
	}
	go func() {
		await(func() bool { return p.line.length() == 1 })
		p.sockets.mu.Lock()
		waiting := p.sockets.queued.Front().Value.(*socket)
		p.sockets.mu.Unlock()
		await(waiting.hungUp)
		<-p.limiter.entrance
	}()
	err := p.visit(t.Context(), client)
	must.Fail(t, err, "remote error: tls: internal error")
	must.Equal(t, IsRefusal(err), false)

	foreign := holder(must.Get(pki.NewIssuer(time.Now())), pki.Client)
	foreign.Credentials.CA = p.issuer.CA
	must.Equal(t, IsRefusal(p.visit(t.Context(), foreign)), true)
}
