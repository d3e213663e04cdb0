package frontend_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestANodeDoesNotWaitBehindEveryClient(t *testing.T) {
	const loops, clientsOfLoop, nodeTag = 2, 270, 9 // That is more than one turn reads.
	r := newRig(t, transport.NewSystemPoller, frontend.DefaultLimits)
	var clients []client
	for i := range loops * clientsOfLoop {
		clients = append(clients, r.dial(pki.Client, fmt.Sprint("client-", i)))
	}
	nodes := []client{r.dial(pki.Node, "a"), r.dial(pki.Node, "b")}
	send := func(all []client, tag uint64) {
		for _, c := range all {
			c.Send(commit(tag, 1))
			must.Do(c.Drain(t.Context(), 0))
		}
	}
	receive := func(count int) {
		for range count {
			<-r.calls
		}
	}
	send(append(clients, nodes...), 1) // The loops have taken on every connection once they have read these.
	receive(len(clients) + len(nodes))

	r.hold.Lock()
	send(clients[:loops], 2)
	receive(loops)
	send(clients, 3)
	send(nodes, nodeTag)
	r.hold.Unlock()
	after := 0
	for range len(clients) + len(nodes) {
		if after++; (<-r.calls).Request.Tag == nodeTag {
			after = 0
		}
	}
	if after < clientsOfLoop/2 {
		t.Errorf("only %d calls of clients were read after the nodes' calls", after)
	}
}

// hurried is a runtime whose clock leaps at each reading, as if the machine were very slow.
type hurried struct {
	host.Runtime
	leap, ahead atomic.Int64
}

func (h *hurried) Elapsed() time.Duration {
	return h.Runtime.Elapsed() + time.Duration(h.ahead.Add(h.leap.Load()))
}

func TestALoopThatIsBehindTellsTheClientsThatWait(t *testing.T) {
	t.Parallel()
	const loops, clientsOfLoop = 2, 600 // That is more than two turns read.
	const readUntold = 1 + 2*256        // So many need no notice, since they have been read by the time that their loop is overloaded.
	rt := &hurried{Runtime: host.Real}
	r := newPacedRig(t, rt, host.NewPace(rt, host.PaceConfig{}), transport.NewSystemPoller, frontend.DefaultLimits)
	var clients []client
	for i := range loops * clientsOfLoop {
		clients = append(clients, r.dial(pki.Client, fmt.Sprint("client-", i)))
	}
	send := func(from, to int) {
		for i := from; i < to; i++ {
			clients[i].Send(commit(uint64(i+1), 1))
			must.Do(clients[i].Drain(t.Context(), 0))
		}
	}
	// answerAll returns how many calls each client's loop has read before its own, and whether it was told to wait.
	answerAll := func() (places []int, told []bool) {
		places, told = make([]int, len(clients)), make([]bool, len(clients))
		var read [loops]int
		for range clients {
			call := <-r.calls
			i := call.Request.Tag - 1
			places[i] = read[i%loops] // The loops get connections in turn.
			read[i%loops]++
			call.Answer(new(pb.Reply))
		}
		for i, c := range clients {
			for reply := c.receive(); reply.Tag == 0; reply = c.receive() {
				must.Equal(t, reply.BusyForMs >= 500, true)
				told[i] = true
			}
		}
		return places, told
	}
	send(0, len(clients))
	answerAll()

	r.hold.Lock()
	send(0, loops)
	held := []*call.Call{<-r.calls, <-r.calls}
	send(loops, len(clients))
	rt.leap.Store(int64(200 * time.Millisecond))
	r.calls <- held[0]
	r.calls <- held[1]
	r.hold.Unlock()
	places, told := answerAll()
	for i, place := range places {
		if !told[i] && place >= readUntold {
			t.Fatalf("client %d waited behind %d others, and was not told", i, place)
		}
	}
}

// stalling is a poller whose sockets stop the loop once they have made a number of writes, until the test ends.
type stalling struct {
	transport.Poller
	writesLeft *atomic.Int64
	end        <-chan struct{}
}

type stallingSocket struct {
	transport.Socket
	poller stalling
}

func (p stalling) Add(stream transport.Stream, token uint32) (transport.Socket, error) {
	socket, err := p.Poller.Add(stream, token)
	return stallingSocket{socket, p}, err
}

func (s stallingSocket) Write(p []byte) (int, error) {
	if len(p) > 0 && s.poller.writesLeft.Add(-1) < 0 {
		<-s.poller.end
	}
	return s.Socket.Write(p)
}

func TestANewConnectionDoesNotWaitBehindNoticesToACrowd(t *testing.T) {
	t.Parallel()
	t.Run("an admin's", func(t *testing.T) { connectBehindNotices(t, pki.Admin) })
	t.Run("a client's", func(t *testing.T) { connectBehindNotices(t, pki.Client) })
}

func connectBehindNotices(t *testing.T, role pki.Role) {
	const notices = 2000
	var writesLeft atomic.Int64
	writesLeft.Store(notices / 2)
	r := newRig(t, func(rt host.Runtime, wake host.Signal) (transport.Poller, error) {
		poller, err := transport.NewSystemPoller(rt, wake)
		return stalling{poller, &writesLeft, t.Context().Done()}, err
	}, frontend.DefaultLimits)
	crowd := r.dial(pki.Client, "a")
	r.dial(pki.Client, "b") // The loops get connections in turn.
	r.hold.Lock()
	crowd.Send(commit(1, 1))
	<-r.calls
	for range notices {
		crowd.served.Push(new(pb.Reply), nil)
	}
	newcomer := r.dial(role, "c")
	newcomer.Send(commit(2, 1))
	must.Do(newcomer.Drain(t.Context(), 0))
	r.hold.Unlock()
	r.await("the new connection is read", func() bool { return len(r.calls) > 0 })
}
