package ledgerlock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

const (
	object = "site/7"
	period = 10 * time.Minute
)

// stage is a scripted cluster on simulated time. Its nodes share one real ledger, with no log under it,
// and a test decides what becomes of each request and reply.
type stage struct {
	*testing.T
	*machine.World
	app   *machine.Process // runs the test and its clients
	ctx   context.Context
	nodes map[string]*machine.Process

	// script answers in a node's place, if set. decide gives the honest reply. A nil reply is lost.
	script func(node string, request *pb.Request, decide func() *pb.Reply) *pb.Reply
	// requests are all that the nodes have received, pings included.
	requests  []*pb.Request
	callerAt  map[string]string // A node takes its callers for this name, or else for "app".
	dials     int
	advertise []string
	network   transport.Network // of new clients

	issuer  *pki.Issuer
	signer  *pki.Credentials
	roots   seal.RootKeys
	keyring *pb.Keyring
	store   *store.Store
	ledger  *ledger.Ledger
	index   uint64
	conns   []*transport.Conn
}

// play runs a test as a task of the simulated application.
func play(t *testing.T, test func(s *stage)) { playAt(t, pb.Level, test) }

// playAt is play with the shard at a feature level.
func playAt(t *testing.T, level uint32, test func(s *stage)) {
	s := &stage{T: t, World: machine.NewWorld(t, 1), nodes: map[string]*machine.Process{}, roots: seal.RootKeys{seal.NewRootKey()}}
	s.Latency, s.SlowChance = 250*time.Microsecond, 0
	s.OnConnect = func(*machine.Pipe) { s.dials++ }
	s.issuer = must.Get(pki.NewIssuer(machine.Epoch))
	s.signer = s.issue(pki.Identity{Role: pki.Signer, Name: "node-1"})
	s.keyring = control.Rotation(nil, s.roots, false).Rotate.To
	s.keyring.Level = level
	s.wipe()
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		s.nodes[name] = s.NewMachine(name).Start(pki.Identity{Role: pki.Node, Name: name}, func(p *machine.Process) {
			_ = p.Listen(name).Serve(func(stream transport.Stream) { s.serve(p, stream) })
		})
	}
	done := false
	s.app = s.NewMachine("app").Start(pki.Identity{Role: pki.Client, Name: "app"}, func(p *machine.Process) {
		s.ctx, s.network = p.Context(), p
		s.sleep(time.Millisecond)
		test(s)
		done = true
	})
	if !s.RunUntil(24*time.Hour, func() bool { return done }) {
		t.Fatalf("the test did not end: %v", s.Err())
	}
}

func (s *stage) issue(id pki.Identity) *pki.Credentials {
	return must.Get(s.issuer.Issue(id, machine.Epoch))
}

// wipe rolls the shard back to nothing but its keys.
func (s *stage) wipe() {
	st := must.Get(store.Open(store.Config{FS: vfs.NewMem(), Dir: "store", Elapsed: s.Now, Logger: slog.New(slog.DiscardHandler)}))
	s.Cleanup(func() { _ = st.Close() })
	s.store, s.ledger = st, must.Get(ledger.Open(&pb.ShardInfo{Id: 1, Last: 1<<64 - 1}, st, s.roots))
	s.apply(&pb.Request{Call: &pb.Request_InstallKeys{InstallKeys: s.keyring}})
}

// rotate moves to the next key generation, and tells every connection.
func (s *stage) rotate(emergency bool) {
	s.keyring = control.Rotation(s.keyring, s.roots, emergency).Rotate.To
	s.apply(&pb.Request{Call: &pb.Request_InstallKeys{InstallKeys: s.keyring}})
	for _, c := range s.conns {
		c.Send(&pb.Reply{KeyGeneration: s.keyring.Active})
	}
}

func (s *stage) now() time.Time { return machine.Epoch.Add(s.Now()) }

func (s *stage) apply(request *pb.Request) (result ledger.Result) {
	s.index++
	s.store.Begin(store.Point{Index: s.index, Term: 1})
	if err := s.ledger.Apply(request, must.Get(request.MarshalVT()), ledger.Position{Index: s.index, TimeMillis: s.now().UnixMilli()}, &result); err != nil {
		panic(err)
	}
	return result
}

func (s *stage) serve(p *machine.Process, stream transport.Stream) {
	c := transport.NewConn(p, stream, &pb.Hello{TimeMs: s.now().UnixMilli(), Nodes: &pb.NodeList{Addresses: s.advertise}})
	s.conns = append(s.conns, c)
	for _, err := c.ReceiveHello(); err == nil; {
		request := new(pb.Request)
		if err = c.Receive(request, transport.MaxRequest); err != nil {
			break
		}
		if request.GetTicket() != nil { // These nodes serve no datagrams.
			c.Send(&pb.Reply{Tag: request.Tag})
			continue
		}
		request.Caller = cmp.Or(s.callerAt[p.Identity.Name], "app")
		s.requests = append(s.requests, request)
		p.Go(func() {
			var reply *pb.Reply
			if decide := func() *pb.Reply { return s.decide(request) }; s.script == nil {
				reply = decide()
			} else {
				reply = s.script(p.Identity.Name, request, decide)
			}
			if reply != nil {
				reply.Tag = request.Tag
				c.Send(reply)
			}
		})
	}
	c.Close()
}

func (s *stage) decide(request *pb.Request) *pb.Reply {
	if request.GetPing() != nil {
		return &pb.Reply{}
	}
	var result ledger.Result
	var err error
	if request.GetPrepare() != nil {
		err = s.ledger.Hint(request, &result)
	} else {
		var logged *pb.Request
		logged, err = s.ledger.Admit(request, &ledger.AdmitEnv{Cluster: s.issuer.CA.Cluster, Verifier: proof.NewVerifier(s.issuer.CA), LatestID: func() int64 { return proof.LatestID(s.now().UnixMilli(), 0) }})
		if logged == nil {
			logged = request
		}
		if err == nil {
			result = s.apply(logged)
		}
	}
	if err != nil {
		return &pb.Reply{Status: pb.Reply_INVALID, Detail: err.Error()}
	}
	reply := &pb.Reply{Status: result.Status, Detail: result.Detail, KeyGeneration: s.keyring.Active}
	if request.KeyGeneration != s.keyring.Active {
		reply.Keys = s.ledger.Keys(request.Object, s.now())
		reply.Keys.PeriodMs = period.Milliseconds()
	}
	if !result.Committed {
		reply.Head, reply.Fence = result.Object.Head.Message(), result.Object.Fence.Message()
	}
	if result.LastOpen.Number != 0 {
		reply.LastOpen = result.LastOpen.Message()
	}
	if result.Statement.Kind == 0 {
		return reply
	}
	reply.Proofs = []*pb.Proof{{Statement: result.Statement.Encode(s.issuer.CA.Cluster)}}
	if read := request.GetRead(); read != nil {
		if err := s.ledger.History(s.issuer.CA.Cluster, request.Object, read, result.Object.Head.Version, reply); err != nil {
			panic(err)
		}
	}
	return attest(s.signer, reply)
}

func attest(signer *pki.Credentials, reply *pb.Reply) *pb.Reply {
	proof.Attest(signer, reply.Proofs)
	reply.Certificates = [][]byte{signer.Certificate.Raw}
	return reply
}

// restate changes one statement of a reply, and signs it properly.
func (s *stage) restate(reply *pb.Reply, i int, change func(*proof.Statement)) *pb.Reply {
	statement := must.Get(proof.Parse(reply.Proofs[i].Statement, s.issuer.CA.Cluster))
	change(&statement)
	reply.Proofs[i].Statement = statement.Encode(s.issuer.CA.Cluster)
	return attest(s.signer, reply)
}

// onCommit scripts the commits alone.
func (s *stage) onCommit(script func(t *pb.Transaction, decide func() *pb.Reply) *pb.Reply) {
	s.script = func(_ string, request *pb.Request, decide func() *pb.Reply) *pb.Reply {
		if t := request.GetCommit(); t != nil {
			return script(t, decide)
		}
		return decide()
	}
}

// clientOn returns a client with its state on a disk.
func (s *stage) clientOn(disk *machine.Disk, addresses ...string) *Client {
	return s.clientWith(addresses, func(c *setup.Client) { c.Dir = s.app.Dir(disk) })
}

func (s *stage) clientWith(addresses []string, state Option) *Client {
	if addresses == nil {
		addresses = []string{"node-1", "node-2", "node-3"}
	}
	credentials := s.issue(pki.Identity{Role: pki.Client, Name: "app", Write: []string{"site/"}, Read: []string{"shared/"}})
	return must.Get(New(&Profile{Credentials: credentials, Addresses: addresses}, state, func(c *setup.Client) {
		c.Runtime, c.Network = s.app, s.network
	}))
}

func (s *stage) client(addresses ...string) *Client {
	return s.clientOn(s.NewDisk("state"), addresses...)
}

func (s *stage) sleep(d time.Duration) { host.Sleep(s.ctx, s.app, d) }

func (s *stage) within(d time.Duration) context.Context {
	ctx, _ := s.app.WithTimeout(d)
	return ctx
}

// put commits text, and expects that to work.
func (s *stage) put(c *Client, text string, opts ...WriteOption) Verdict {
	s.Helper()
	return s.expect(Committed)(c.Put(s.within(time.Minute), object, []byte(text), opts...))
}

// doubt leaves a Put without a verdict: its request reaches the ledger or not, and no reply comes back.
func (s *stage) doubt(c *Client, text string, arrives bool) ID {
	s.Helper()
	s.onCommit(func(_ *pb.Transaction, decide func() *pb.Reply) *pb.Reply {
		if arrives {
			decide()
		}
		return nil
	})
	defer func() { s.script = nil }()
	return s.expect(Unknown)(c.Put(s.within(time.Second), object, []byte(text))).ID
}

func (s *stage) expect(outcome Outcome) func(Verdict, error) Verdict {
	return func(v Verdict, err error) Verdict {
		s.Helper()
		if err != nil || v.Outcome != outcome {
			s.Fatalf("got %v and the error %v, want %s", v, err, outcome)
		}
		return v
	}
}

func (s *stage) is(err, want error) {
	s.Helper()
	if !errors.Is(err, want) {
		s.Fatalf("got the error %v, want %v", err, want)
	}
}

func (s *stage) equal(what string, got, want any) {
	s.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		s.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

// calls returns the kinds of the requests since it was last called, pings aside.
func (s *stage) calls() (kinds []string) {
	for _, r := range s.requests {
		if r.GetPing() == nil {
			kinds = append(kinds, fmt.Sprintf("%T", r.Call)[len("*pb.Request_"):])
		}
	}
	s.requests = nil
	return kinds
}
