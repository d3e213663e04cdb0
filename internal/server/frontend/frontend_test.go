package frontend_test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// rig is a Server behind a real TLS listener. Its handler passes every call to the test.
type rig struct {
	*frontend.Server
	t        *testing.T
	issuer   *pki.Issuer
	signer   *pki.Credentials
	address  string
	calls    chan *call.Call
	accepted chan *frontend.Conn
	closed   atomic.Int64
	progress atomic.Bool  // New connections want to hear of it.
	hold     sync.RWMutex // While this is locked, a loop stops after it has passed on a call.
}

var small = frontend.Limits{Conn: 64 << 10, Name: 96 << 10, Node: 256 << 10, Floor: 4 << 10, Stall: time.Hour}

// eachDriver runs a test on both pollers.
func eachDriver(t *testing.T, limits frontend.Limits, test func(*testing.T, *rig)) {
	for name, poller := range map[string]transport.NewPoller{"system": transport.NewSystemPoller, "tasks": transport.NewGoroutinePoller} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newRig(t, poller, limits))
		})
	}
}

func newRig(t *testing.T, poller transport.NewPoller, limits frontend.Limits) *rig {
	return newPacedRig(t, host.Real, host.NewPace(host.Real, host.PaceConfig{}), poller, limits)
}

func newPacedRig(t *testing.T, rt host.Runtime, pace *host.Pace, poller transport.NewPoller, limits frontend.Limits) *rig {
	r := &rig{t: t, issuer: must.Get(pki.NewIssuer(time.Now())), calls: make(chan *call.Call, 1<<16), accepted: make(chan *frontend.Conn, 64)}
	r.signer = r.holder(pki.Signer, "node").Credentials
	ctx, stop := context.WithCancel(context.Background())
	tasks := host.NewGroup(host.Real)
	r.Server = must.Get(frontend.Start(ctx, tasks, frontend.Config{
		Runtime: rt, NewPoller: poller, Loops: 2, Limits: limits, Pace: pace, Poison: true,
		NewHandler: func() frontend.Handler { return r },
		Signer:     func() *pki.Credentials { return r.signer }, Certificate: func(uint64) []byte { return r.signer.Certificate.Raw },
	}))
	listener := must.Get(r.holder(pki.Node, "node").Listen("127.0.0.1:0", slog.New(slog.DiscardHandler)))
	r.address = listener.(net.Listener).Addr().String()
	go func() {
		_ = listener.Serve(func(stream transport.Stream) {
			hellos := transport.NewConn(host.Real, stream, new(pb.Hello))
			if _, err := hellos.ReceiveHello(); err == nil && hellos.Drain(ctx, 0) == nil {
				conn := r.NewConn(stream, stream)
				conn.WantsProgress = r.progress.Load()
				conn.Serve()
				r.accepted <- conn
			}
		})
	}()
	t.Cleanup(func() {
		_ = listener.Close()
		stop()
		tasks.Wait()
	})
	return r
}

func (r *rig) Handle(_ *frontend.Conn, c *call.Call) {
	held := !r.hold.TryRLock()
	if r.calls <- c; held {
		r.hold.RLock()
	}
	r.hold.RUnlock()
}

func (r *rig) HandleDatagram(_ *access.Sender, c *call.Call) { r.Handle(nil, c) }
func (r *rig) ReplyingByDatagram(*call.Call)                 {}

func (r *rig) Flush()                              {}
func (r *rig) Replying(*frontend.Conn, *call.Call) {}
func (r *rig) Closed(*frontend.Conn)               { r.closed.Add(1) }

func (r *rig) Complete(c *call.Call) bool {
	c.NewReply()
	c.AddStatement(r.issuer.CA.Cluster)
	return true
}

func (r *rig) Broken(c *frontend.Conn, err error) {
	c.Push(&pb.Reply{Status: pb.Reply_INVALID, Detail: err.Error()}, nil)
}

func (r *rig) holder(role pki.Role, name string) transport.TLS {
	return transport.TLS{Credentials: must.Get(r.issuer.Issue(pki.Identity{Role: role, Name: name}, time.Now()))}
}

// client is one connection, from both ends.
type client struct {
	*transport.Conn
	stream transport.Stream
	served *frontend.Conn
}

func (r *rig) dial(role pki.Role, name string) client {
	stream := must.Get(r.holder(role, name).Dial(r.t.Context(), r.address, pki.Node, time.Minute))
	conn := transport.NewConn(host.Real, stream, new(pb.Hello))
	r.t.Cleanup(conn.Close)
	must.Get(conn.ReceiveHello())
	return client{conn, stream, <-r.accepted}
}

func (c client) receive() *pb.Reply {
	reply := new(pb.Reply)
	must.Do(c.Receive(reply, transport.MaxFrame))
	return reply
}

func commit(tag uint64, size int) *pb.Request {
	t := &pb.Transaction{Id: []byte("id"), Ciphertext: bytes.Repeat([]byte{byte(tag)}, size)}
	return &pb.Request{Tag: tag, Object: "o", Call: &pb.Request_Commit{Commit: t}}
}

func get(tag uint64) *pb.Request {
	return &pb.Request{Tag: tag, Object: "o", Call: &pb.Request_Read{Read: &pb.Read{Limit: 1, Contents: true}}}
}

func contents(size int) *pb.Reply {
	return &pb.Reply{Contents: []*pb.Sealed{{Key: bytes.Repeat([]byte{7}, size)}}}
}

func (r *rig) await(what string, happened func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); !happened(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// takeAll returns the calls that the loops pass on, once no more are coming.
func (r *rig) takeAll() []*call.Call {
	calls := []*call.Call{<-r.calls}
	for {
		select {
		case c := <-r.calls:
			calls = append(calls, c)
		case <-time.After(200 * time.Millisecond):
			return calls
		}
	}
}

func weightOf(calls []*call.Call) (total int) {
	for _, c := range calls {
		total += c.Weight()
	}
	return total
}

// echo answers each commit with its own contents, until the test ends.
func (r *rig) echo() {
	go func() {
		for {
			select {
			case c := <-r.calls:
				c.Answer(&pb.Reply{Detail: string(c.Request.GetCommit().GetCiphertext())})
			case <-r.t.Context().Done():
				return
			}
		}
	}()
}

// The limits are smaller than the larger requests, so every kind of pause is met on the way.
func TestRequestsOfEverySizeAreAnsweredAndAllCreditReturns(t *testing.T) {
	eachDriver(t, small, func(t *testing.T, r *rig) {
		r.echo()
		sizes := []int{0, 1, 100, 1000, 5000, 16 << 10, 33 << 10, 70 << 10, 300 << 10, 1 << 20}
		var clients sync.WaitGroup
		for _, name := range []string{"a", "a", "a", "b", "c", "d", "e"} {
			c := r.dial(pki.Client, name)
			clients.Go(func() {
				const each = 100
				for tag := range uint64(each) {
					c.Send(commit(tag, sizes[tag*7%10]))
				}
				for tag := range uint64(each) {
					reply := c.receive()
					if reply.Tag != tag || reply.Detail != string(commit(tag, sizes[tag*7%10]).GetCommit().Ciphertext) {
						t.Errorf("the reply to request %d has tag %d and %d bytes", tag, reply.Tag, len(reply.Detail))
					}
				}
			})
		}
		clients.Wait()
		r.await("nothing is held", func() bool { return r.Held() == 0 })
	})
}

func TestFramesMayArriveAByteAtATime(t *testing.T) {
	eachDriver(t, small, func(t *testing.T, r *rig) {
		r.echo()
		c := r.dial(pki.Client, "a")
		must.Do(c.Drain(t.Context(), 0))
		for _, b := range transport.AppendFrame(transport.AppendFrame(nil, commit('x', 50), 0), commit('y', 3), 0) {
			must.Get(c.stream.Write([]byte{b}))
			runtime.Gosched()
		}
		must.Equal(t, len(c.receive().Detail), 50)
		must.Equal(t, c.receive().Detail, "yyy")
	})
}

func TestANameIsHeldToItsLimitAcrossConnectionsAndReconnects(t *testing.T) {
	eachDriver(t, small, func(t *testing.T, r *rig) {
		flood := func() client {
			c := r.dial(pki.Client, "flood")
			for tag := range uint64(500) {
				c.Send(commit(tag, 100))
			}
			return c
		}
		first := flood()
		calls := r.takeAll()
		must.Equal(t, weightOf(calls) <= small.Conn, true)
		must.Do(first.served.Owner.(transport.Stream).Close())
		for range 4 {
			flood()
		}
		r.dial(pki.Client, "other").Send(commit(9999, 100))
		for served := false; !served; {
			for _, c := range r.takeAll() {
				if c.Request.Tag == 9999 {
					served = true
				} else {
					calls = append(calls, c)
				}
			}
		}
		// The two loops may each use the last of the credit.
		if held := weightOf(calls); held > small.Conn+2*(small.Name-small.Conn) {
			t.Errorf("one name has calls of %d bytes under way", held)
		}
	})
}

func TestSmallCallsPeersAndAdminsGetThroughWhenTheNodesBudgetIsSpent(t *testing.T) {
	eachDriver(t, small, func(t *testing.T, r *rig) {
		for _, name := range []string{"a", "b", "c", "d"} {
			r.dial(pki.Client, name).Send(commit(1, small.Conn-2200))
			<-r.calls
		}
		r.await("the budget is spent", func() bool { return r.Held() > small.Node-small.Floor })
		r.dial(pki.Client, "large").Send(commit(2, 30<<10))
		r.dial(pki.Client, "small").Send(commit(3, 1000))
		r.dial(pki.Admin, "admin").Send(commit(4, 30<<10))
		r.dial(pki.Node, "peer").Send(commit(5, 30<<10))
		for _, c := range append([]*call.Call{<-r.calls, <-r.calls}, r.takeAll()...) {
			must.Equal(t, c.Request.Tag != 2, true)
		}
	})
}

func TestUnreadRepliesAreRefusedAndTheirConnectionIsClosed(t *testing.T) {
	limits := frontend.DefaultLimits
	limits.Stall = 3 * time.Second
	eachDriver(t, limits, func(t *testing.T, r *rig) {
		c, large := r.dial(pki.Client, "a"), contents(1<<20)
		for tag := range uint64(200) {
			c.Send(get(tag))
		}
		most := 0
		r.await("the connection is closed", func() bool {
			for c.Send(get(0)); len(r.calls) > 0; { // The kernel has room for several replies.
				(<-r.calls).Answer(&pb.Reply{Contents: large.Contents})
			}
			most = max(most, r.Held())
			return r.closed.Load() == 1
		})
		must.Equal(t, most <= limits.Conn+1<<20, true)
		r.await("nothing is held", func() bool { return r.Held() == 0 })
	})
}

func TestHalfARequestIsGivenUpButAnIdleConnectionStays(t *testing.T) {
	limits := small
	limits.Stall = 300 * time.Millisecond
	eachDriver(t, limits, func(t *testing.T, r *rig) {
		r.echo()
		idle, stuck := r.dial(pki.Client, "idle"), r.dial(pki.Client, "stuck")
		must.Do(stuck.Drain(t.Context(), 0))
		must.Get(stuck.stream.Write(transport.AppendFrame(nil, commit(1, 40<<10), 0)[:10<<10]))
		r.await("it is closed", func() bool { return r.closed.Load() == 1 && r.Held() == 0 })
		idle.Send(commit('z', 1))
		must.Equal(t, idle.receive().Detail, "z")
	})
}

func TestABrokenFrameIsExplainedBeforeTheConnectionEnds(t *testing.T) {
	eachDriver(t, frontend.DefaultLimits, func(t *testing.T, r *rig) {
		for cause, data := range map[string][]byte{"over the limit": []byte("GET "), "malformed frame": {0, 0, 0, 1, 0xff}} {
			c := r.dial(pki.Client, "a")
			must.Do(c.Drain(t.Context(), 0))
			must.Get(c.stream.Write(data))
			must.Equal(t, bytes.Contains([]byte(c.receive().Detail), []byte(cause)), true)
			must.Equal(t, c.Receive(new(pb.Reply), transport.MaxFrame) != nil, true)
		}
	})
}

func TestDecidedCallsShareASignatureAndTheCertificateIsSentOnce(t *testing.T) {
	eachDriver(t, frontend.DefaultLimits, func(t *testing.T, r *rig) {
		const count = 20
		c, calls := r.dial(pki.Client, "a"), []*call.Call{}
		for tag := range uint64(count) {
			c.Send(commit(tag, 10))
			call := <-r.calls
			call.Result.Statement = proof.Statement{Kind: proof.State, Object: "o", Index: tag}
			calls = append(calls, call)
		}
		call.EndDecided(calls)
		verifier := proof.NewVerifier(r.issuer.CA)
		for tag := range uint64(count) {
			reply := c.receive()
			must.Equal(t, len(reply.Certificates) == 1, tag == 0)
			for _, certificate := range reply.Certificates {
				must.Do(verifier.Learn(certificate))
			}
			must.Equal(t, must.Get(verifier.Verify(reply.Proofs[0])).Index, reply.Tag)
			must.Equal(t, reply.Proofs[0].Leaves, count)
		}
	})
}

func TestLargeNewsIsHeldOnceForManySlowReaders(t *testing.T) {
	eachDriver(t, frontend.DefaultLimits, func(t *testing.T, r *rig) {
		const size = 12 << 20 // This is more than the kernel takes for a connection.
		var clients []client
		news := frontend.NewNews(contents(size))
		for _, name := range []string{"a", "b", "c", "d", "e", "f"} {
			c := r.dial(pki.Client, name)
			c.served.Push(&pb.Reply{Tag: 1}, news)
			c.served.Push(&pb.Reply{Tag: 2}, nil)
			clients = append(clients, c)
		}
		r.await("it is held", func() bool { return r.Held() >= size })
		for _, c := range clients {
			must.Equal(t, r.Held() < 2*size, true)
			reply := c.receive()
			must.Equal(t, reply.Tag == 1 && bytes.Equal(reply.Contents[0].Key, contents(size).Contents[0].Key), true)
			must.Equal(t, c.receive().Tag, 2)
		}
		r.await("nothing is held", func() bool { return r.Held() == 0 })
	})
}

func TestAnAnsweredRequestIsPoisoned(t *testing.T) {
	eachDriver(t, small, func(t *testing.T, r *rig) {
		c := r.dial(pki.Client, "a")
		c.Send(commit(1, 20<<10)) // It is too large to be reused, so nothing else writes to it.
		call := <-r.calls
		kept := call.Request.GetCommit().Ciphertext
		call.Answer(new(pb.Reply))
		r.await("it has been released", func() bool { return r.Held() == 0 })
		c.Send(commit(2, 1)) // The loop releases a call just before it poisons it, and reads this one afterwards.
		defer (<-r.calls).Answer(new(pb.Reply))
		must.Equal(t, kept[0] != 1, true)
	})
}

func TestCallsThatEndDoubtAreShedLast(t *testing.T) {
	sized := func(size int) *call.Call { return &call.Call{Request: commit(1, size), Size: size} }
	large, small, resolve := sized(1<<20), sized(1<<10), &call.Call{Request: &pb.Request{Call: &pb.Request_Resolve{}}}
	for queued, want := range map[int][3]bool{0: {true, true, true}, 60: {false, true, true}, 100: {false, false, true}, 200: {}} {
		must.Equal(t, [3]bool{large.Fits(queued, 100), small.Fits(queued, 100), resolve.Fits(queued, 100)}, want)
	}
}
