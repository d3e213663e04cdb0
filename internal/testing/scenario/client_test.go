package scenario

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

const object = "config"

var (
	applianceID = pki.Identity{Role: pki.Client, Name: "appliance", Write: []string{object}, Rollouts: true}
	adminID     = pki.Identity{Role: pki.Admin, Name: "admin"}
)

// client is the library in a process of its own.
type client struct {
	*ledgerlock.Client
	*machine.Machine
	cluster *cluster
	process *machine.Process
	disk    *machine.Disk
}

// newClient returns a client that has proof of nothing, so only the cluster can protect it.
func (c *cluster) newClient() *client { return c.newClientOn(applianceID, c.NewDisk("state")) }

func (c *cluster) newClientOn(id pki.Identity, disk *machine.Disk) *client {
	return c.newClientOf([]string{"a", "b", "c"}, id, disk)
}

func (c *cluster) newClientOf(addresses []string, id pki.Identity, disk *machine.Disk) *client {
	k := &client{Machine: c.NewMachine(id.Name), cluster: c, disk: disk}
	k.process = k.Start(id, func(p *machine.Process) { p.NewSignal().Wait(p.Context(), time.Hour) })
	k.Client = must.Get(ledgerlock.New(&ledgerlock.Profile{Credentials: c.issue(id), Addresses: addresses}, c.compression,
		func(s *setup.Client) { s.Runtime, s.Network, s.Dir = k.process, k.process, k.process.Dir(disk) }))
	return k
}

func (c *cluster) compression(s *setup.Client) {
	if s.Compressed = c.compresses; c.onlyTLS {
		s.DialUDP = nil
	}
}

// overTLS is for a script whose subject is connections, or what they are told. Its clients then ask for no tickets,
// so it also suits one that needs the map to stay as it is: the first ticket's key changes that.
func (c *cluster) overTLS() *cluster {
	c.onlyTLS = true
	return c
}

// bothWays is for a script that connections and datagrams must each get through, by rules of their own.
func bothWays(t *testing.T, script func(*testing.T)) {
	given := *keepToTLS
	defer func() { *keepToTLS = given }()
	*keepToTLS = false
	t.Run("by datagram", script)
	*keepToTLS = true
	t.Run("over TLS", script)
}

// pending is a call of the library that is under way.
type pending[T any] struct {
	client *client
	done   bool
	result T
	err    error
}

func begin[T any](k *client, call func(context.Context) (T, error)) *pending[T] {
	p := &pending[T]{client: k}
	k.process.Go(func() {
		ctx, cancel := k.process.WithTimeout(patience)
		defer cancel()
		p.result, p.err = call(ctx)
		p.done = true
	})
	return p
}

func (p *pending[T]) wait() (T, error) {
	c := p.client.cluster
	if !c.RunUntil(2*patience, func() bool { return p.done }) {
		c.t.Fatal("a call outlived its context")
	}
	return p.result, p.err
}

// get makes a call that must succeed.
func get[T any](k *client, call func(context.Context) (T, error)) T {
	k.cluster.t.Helper()
	result, err := begin(k, call).wait()
	if err != nil {
		k.cluster.t.Fatal(err)
	}
	return result
}

type write = *pending[ledgerlock.Verdict]

func (k *client) put(contents string, options ...ledgerlock.WriteOption) write {
	return begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return k.Put(ctx, object, []byte(contents), options...)
	})
}

func (k *client) resolve(id ledgerlock.ID) write {
	return begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Resolve(ctx, object, id) })
}

func (k *client) open() *ledgerlock.Session {
	return get(k, func(ctx context.Context) (*ledgerlock.Session, error) { return k.Open(ctx, object) })
}

func (k *client) commit(s *ledgerlock.Session, contents string, options ...ledgerlock.WriteOption) write {
	return begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return s.Commit(ctx, s.Head(), []byte(contents), options...)
	})
}

// ends checks how a write ends: "v3", "closed fenced", "reused" or "unknown".
func (c *cluster) ends(w write, want string) ledgerlock.Verdict {
	c.t.Helper()
	v, _ := w.wait()
	got := v.Outcome.String()
	switch v.Outcome {
	case ledgerlock.Committed:
		got = fmt.Sprint("v", v.Receipt.Version)
	case ledgerlock.Closed:
		got = fmt.Sprint("closed ", v.Closure.Reason)
	}
	if got != want {
		c.t.Fatalf("the write ended %s (%v), want %s", got, v.Cause, want)
	}
	return v
}

// fill commits the versions from first to last. The contents of each are its name.
func (c *cluster) fill(first, last int) {
	c.t.Helper()
	k := c.newClient()
	for version := first; version <= last; version++ {
		name := fmt.Sprint("v", version)
		c.ends(k.put(name), name)
	}
	k.process.Kill()
}

// holds checks that the object has exactly so many versions, each with its name as its contents.
func (c *cluster) holds(versions int) {
	c.t.Helper()
	k := c.newClient()
	must.Equal(c.t, int(get(k, func(ctx context.Context) (ledgerlock.Head, error) { return k.Head(ctx, object) }).Version), versions)
	for version := range ledgerlock.Version(versions) {
		value := get(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, object, version+1) })
		must.Equal(c.t, string(value.Contents), fmt.Sprint("v", version+1))
	}
	k.process.Kill()
}

// recordCommits has the shard commit one more entry, which tells the disks that all before it are committed.
func (c *cluster) recordCommits() {
	k := c.newClient()
	id := get(k, k.NewID)
	get(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Lookup(ctx, object, id) })
	k.process.Kill()
}

// leadsWith is holds, with every answer from one node: it must not find its store wanting, and leave them to another.
func (c *cluster) leadsWith(s *server, versions int) {
	c.t.Helper()
	c.awaitLeader(s)
	term := s.replica().Term
	c.holds(versions)
	must.Equal(c.t, s.replica().GetLeader() && s.replica().GetTerm() == term, true)
}

func (c *cluster) newID() ledgerlock.ID { return proof.NewID(machine.Epoch.Add(c.Now())) }

// rotate returns the new generation once the old one is retired.
func (c *cluster) rotate(emergency bool) ledgerlock.KeyGeneration {
	k := c.newClientOn(adminID, c.NewDisk("state"))
	return get(k, func(ctx context.Context) (ledgerlock.KeyGeneration, error) {
		return k.Admin().RotateKeys(ctx, emergency)
	})
}

// holdPipes keeps back what is sent on some of the open connections.
func (c *cluster) holdPipes(which func(*machine.Pipe) bool) (release func()) {
	var releases []func()
	for _, pipe := range c.Pipes() {
		if which(pipe) {
			releases = append(releases, pipe.Hold())
		}
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

func (k *client) holdRequests() (release func()) {
	return k.hold(false, func(p *machine.Pipe) bool { return p.From == k.process })
}

func (k *client) holdReplies() (release func()) {
	return k.hold(true, func(p *machine.Pipe) bool { return p.To == k.process })
}

// hold keeps back one direction of the client's open connections, and of its datagrams.
func (k *client) hold(answers bool, pipes func(*machine.Pipe) bool) (release func()) {
	c, process, released := k.cluster, k.process, false
	var held []*machine.Datagram
	releasePipes, watcher := c.holdPipes(pipes), c.OnDatagram
	c.OnDatagram = func(d *machine.Datagram) {
		if watcher != nil {
			watcher(d)
		}
		if !released && !d.Drop && d.Answer == answers && d.Flow != nil && d.Flow.From == process {
			d.Drop, held = true, append(held, d)
		}
	}
	return func() {
		releasePipes()
		for _, d := range held {
			if d.Answer {
				d.Flow.Inject(d.Payload)
			} else if d.Node != nil {
				d.Node.Inject(d.Payload, d.Source)
			}
		}
		released, held = true, nil
	}
}

// exchange is one request to one node, without the library and its retries.
type exchange struct {
	cluster *cluster
	process *machine.Process
	reply   *pb.Reply // nil if none came
}

func (c *cluster) send(as pki.Identity, to *server, request *pb.Request) *exchange {
	return c.sendAfter(0, as, to, request)
}

// sendAfter connects at once, and sends the request later.
func (c *cluster) sendAfter(delay time.Duration, as pki.Identity, to *server, request *pb.Request) *exchange {
	e := &exchange{cluster: c}
	e.process = c.NewMachine("caller").Start(as, func(p *machine.Process) {
		conn, err := transport.DialMachine(p.Context(), p, p, to.address(), to.identity, pb.Hello_REQUESTS, time.Second)
		if err != nil {
			return
		}
		p.NewSignal().Wait(p.Context(), delay)
		tagged := request.CloneVT()
		tagged.Tag = max(tagged.Tag, 1)
		conn.Send(tagged)
		if _, err := conn.ReceiveHello(); err != nil {
			return
		}
		for reply := new(pb.Reply); e.reply == nil && conn.Receive(reply, transport.MaxFrame) == nil; reply = new(pb.Reply) {
			if reply.Tag != 0 || reply.Status != pb.Reply_OK { // A notice may come first.
				e.reply = reply
			}
		}
	})
	return e
}

func (e *exchange) ended() bool { return !e.process.Alive() }

func (e *exchange) wait() *pb.Reply {
	e.cluster.RunUntil(patience, e.ended)
	return e.reply
}

// statement is what the node has signed, or the zero statement.
func (e *exchange) statement() proof.Statement {
	if proofs := e.wait().GetProofs(); len(proofs) > 0 {
		return must.Get(proof.Parse(proofs[0].Statement, e.cluster.issuer.CA.Cluster))
	}
	return proof.Statement{}
}

func readRequest() *pb.Request {
	return &pb.Request{Object: object, Call: &pb.Request_Read{Read: &pb.Read{Nonce: make([]byte, 16)}}}
}

func resolveRequest(id ledgerlock.ID) *pb.Request {
	return &pb.Request{Object: object, Call: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: id[:]}}}
}

// refuses checks that no node signs anything, although it has had time to recover.
func (c *cluster) refuses() {
	c.t.Helper()
	c.RunFor(patience)
	var all []*exchange
	for _, s := range c.nodes {
		all = append(all, c.send(applianceID, s, readRequest()), c.send(applianceID, s, resolveRequest(c.newID())))
	}
	if i := slices.IndexFunc(all, func(e *exchange) bool { return e.statement().Kind != 0 }); i >= 0 {
		c.t.Fatalf("a node has signed %+v", all[i].statement())
	}
}
