package transport

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/bubble"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

type writeCounter struct {
	net.Conn
	writes int
}

func (c *writeCounter) Write(p []byte) (int, error) {
	c.writes++
	return c.Conn.Write(p)
}

func TestTheEndOfAHandshakeSharesTheFirstWrite(t *testing.T) {
	p, counter := newPorch(t), new(writeCounter)
	client := holder(p.issuer, pki.Client)
	client.SpeaksFirst = true
	client.DialFunc = func(ctx context.Context, address string) (_ net.Conn, err error) {
		counter.Conn, err = DialFunc(nil).Dial(ctx, address)
		return counter, err
	}
	s := must.Get(client.Dial(t.Context(), p.Addr().String(), pki.Node, time.Minute))
	defer s.Close()
	must.Get(s.Write([]byte{1}))
	await(func() bool { return p.Handshakes().Full == 1 })
	must.Equal(t, counter.writes, 2)
}

func TestALongWaitTakesOneWriteOfSigns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const wait = 7 * time.Second
		node, client := net.Pipe()
		counter, end := &writeCounter{Conn: node}, time.Now().Add(wait)
		stop := sendSigns(counter, end.Sub, func() bool { return true })
		time.AfterFunc(wait, func() {
			stop()
			_ = node.Close()
		})
		var overdue time.Time
		must.Get(io.ReadAll(&handshakeConn{Conn: client, onSign: func(patience time.Duration) { overdue = time.Now().Add(patience) }}))
		must.Equal(t, overdue.After(end), true)
		must.Equal(t, counter.writes, 1)
	})
}

func TestTheExpectedWaitFollowsTheSpeedOfTheLine(t *testing.T) {
	var l line
	l.joined.Store(4000)
	now := time.Now()
	place := l.join(now, 2)
	must.Equal(t, place.expectedWait(now), 2*time.Second)
	l.left.Store(400)
	must.Equal(t, place.expectedWait(now.Add(time.Second)), 9*time.Second)
}

func TestAFullNodeSpendsNoHandshakeOnAClient(t *testing.T) {
	p := newPorch(t, func(l Listener) { l.(*tlsListener).sockets.slots = 0 })
	err := p.visit(t.Context(), holder(p.issuer, pki.Client))
	must.Equal(t, err != nil && !IsRefusal(err), true)
	must.Equal(t, p.answered.Load(), 0)
	must.Do(p.visit(t.Context(), holder(p.issuer, pki.Admin)))
	applicant := Applicant{Key: holder(p.issuer, pki.Client).Credentials.Key}
	must.Do(must.Get(applicant.Dial(t.Context(), p.Addr().String(), pki.Node, time.Minute)).Close())
}
