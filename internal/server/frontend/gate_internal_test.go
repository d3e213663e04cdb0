package frontend

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// calledSocket counts the notices that a queue has ended.
type calledSocket struct {
	transport.Socket
	calls int
}

func (s *calledSocket) Write(frame []byte) (int, error) {
	notice := new(pb.Reply)
	if must.Do(notice.UnmarshalVT(frame[transport.FrameHeader:])); notice.QueueEnded {
		s.calls++
	}
	return 0, nil
}

// askWith gives the loop a new connection with one request, and returns the queue that its reply names.
func (l *loop) askWith(role pki.Role, patienceMs uint32) (*Conn, uint32) {
	if l.Server == nil {
		l.Server = &Server{budget: budget{Limits: DefaultLimits}}
	}
	c := &Conn{socket: new(calledSocket), caller: caller{loop: l, payer: payer{budget: &l.budget, account: l.budget.open(pki.Identity{Role: role})}}}
	l.shed(receivedOn(c, &pb.Request{PatienceMs: patienceMs}))
	reply := &pb.Reply{QueueMs: 1} // This is from the leader's node.
	l.markBusy(c, reply)
	return c, reply.QueueMs
}

func TestAQueueIsNamedOnlyToImpatientClients(t *testing.T) {
	for name, test := range map[string]struct {
		rotation       time.Duration
		role           pki.Role
		patience, want uint32
	}{
		"an impatient client": {200 * time.Millisecond, pki.Client, 1000, 200},
		"a patient one":       {200 * time.Millisecond, pki.Client, 2000, 0},
		"no deadline":         {200 * time.Millisecond, pki.Client, 0, 0},
		"an admin":            {200 * time.Millisecond, pki.Admin, 1000, 0},
		"a node":              {200 * time.Millisecond, pki.Node, 1000, 0},
		"a short queue":       {50 * time.Millisecond, pki.Client, 100, 0},
	} {
		l := serving(time.Millisecond, 1)
		l.rotation = test.rotation
		if _, queue := l.askWith(test.role, test.patience); queue != test.want {
			t.Errorf("%s: the reply names %d ms, want %d", name, queue, test.want)
		}
	}
}

func TestClientsAreCalledBackInTurnOnceTheLoopHasCaughtUp(t *testing.T) {
	l := serving(time.Millisecond, 1)
	l.rotation, l.behind = 200*time.Millisecond, true
	var conns []*Conn
	for range 2*callsBack + 1 {
		c, _ := l.askWith(pki.Client, 1000)
		l.markBusy(c, new(pb.Reply))
		conns = append(conns, c)
	}
	expectCalled := func(upTo int) {
		t.Helper()
		l.now += callBackEvery
		l.callBack()
		l.callBack()
		for i, c := range conns {
			if calls := c.socket.(*calledSocket).calls; calls > 1 || (calls == 1) != (i > 0 && i <= upTo) {
				t.Fatalf("client %d has been called %d times, when those from 1 to %d should have been", i, calls, upTo)
			}
		}
	}
	expectCalled(0)
	l.rotation, l.behind = 0, false
	l.markBusy(conns[0], new(pb.Reply)) // This tells it as much.
	expectCalled(callsBack)
	expectCalled(2 * callsBack)
	must.Equal(t, len(l.told), 0)
}
