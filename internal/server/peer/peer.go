package peer

import (
	"errors"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/server/reach"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Handler is told what becomes of a peer's links and calls. No method runs under the peer's lock.
type Handler interface {
	// Connected says that a link has come up.
	Connected()
	// Answered returns a forwarded call with its reply.
	Answered(*Peer, *call.Call, *pb.Reply)
	// Lost returns a forwarded call whose link has ended.
	Lost(*Peer, *call.Call)
}

// Peer is another node. This node dials it when it first has something to send: once for Raft's
// messages, and once for requests, so that neither waits behind the other.
type Peer struct {
	*pb.NodeInfo
	// Link is the path that both connections take. It is tested whenever one of them fails.
	Link *reach.Link

	env      *nodeenv.Env
	handler  Handler
	verifier *proof.Verifier // This learns the certificates that come with replies.

	mu        sync.Mutex
	raft      link
	early     []raftFrame // These were sent while raft was being dialed.
	requests  link
	forwarded map[uint64]*call.Call // These are keyed by their tags on requests.
	tag       uint64
	doubted   map[uint32]bool // The router has been told of these shards during this silence.
	slowLinks int             // This many links for requests were closed behind a large call, since one was last answered in time.
	answered  time.Duration   // This is the last answer on either link, or 0 if there was none.
}

// New returns a peer that has not been dialed yet.
func New(env *nodeenv.Env, info *pb.NodeInfo, link *reach.Link, handler Handler, verifier *proof.Verifier) *Peer {
	return &Peer{NodeInfo: info, Link: link, env: env, handler: handler, verifier: verifier, forwarded: map[uint64]*call.Call{}, doubted: map[uint32]bool{}}
}

// link is one connection to a peer.
type link struct {
	purpose pb.Hello_Purpose
	conn    *transport.Conn // This is nil unless the link is up.
	dialing bool            // A goroutine is dialing, or reading from conn.
	dialed  time.Duration   // This is when that goroutine began.
	notYet  time.Duration   // No dial starts until then. It is 0 until the first goroutine has ended.
	greeted bool            // The peer's Hello has come back on conn. Only the link for Raft notes that.
	pongs   int             // The peer has yet to answer this many pings on conn. Only the link for Raft counts them.
	wait    waitState
	heard   time.Duration // The peer's silence counts from then.
}

// waitState is what a link waits for. An answer from the peer ends the wait.
type waitState byte

const (
	awaitsNothing waitState = iota
	// awaitsAnswer means that the peer owes one. It is pinged if it stays silent.
	awaitsAnswer
	// awaitsPong means that it has been pinged. The link is given up if it stays silent.
	awaitsPong
)

const (
	redialPause = 20 * time.Millisecond
	maxEarly    = 32
	// maxRaftBacklog is where Raft's messages start to be dropped, which it allows for.
	maxRaftBacklog = 64 << 20
)

var errSilent = errors.New("it does not answer")

// connect brings a link up in the background, unless that is under way. The caller holds the lock.
// Receive reads from the connection until it fails.
func (p *Peer) connect(l *link, purpose pb.Hello_Purpose, receive func(*transport.Conn) error) {
	e := p.env
	if l.dialing || e.Runtime.Elapsed() < l.notYet || e.Ctx.Err() != nil {
		return
	}
	l.dialing, l.dialed, l.purpose = true, e.Runtime.Elapsed(), purpose
	e.Runtime.Go(func() {
		conn, release, err := e.DialNode(p.NodeInfo, purpose)
		if err == nil {
			if e.Crowded { // One write then carries the messages of all shards.
				conn.YieldBeforeWrites()
			}
			p.mu.Lock()
			l.conn = conn
			l.expect(e.Runtime.Elapsed()) // It owes its Hello.
			p.mu.Unlock()
			p.handler.Connected()
			e.Logger.Debug("link closed", "peer", p.Name, "purpose", purpose, "error", receive(conn))
			release()
		}
		p.Link.Doubt()
		p.mu.Lock()
		*l = link{notYet: e.Runtime.Elapsed() + redialPause}
		var orphans []*call.Call
		if l == &p.requests {
			orphans = p.takeForwarded(func(*call.Call) bool { return true })
		} else {
			p.early = nil
		}
		p.mu.Unlock()
		for _, c := range orphans {
			p.handler.Lost(p, c)
		}
	})
}

// Close ends both links, for a node that has been removed.
func (p *Peer) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range []*link{&p.raft, &p.requests} {
		if l.conn != nil {
			l.conn.Close()
		}
	}
}

// AnsweredWithin reports whether the peer has lately answered on either link.
func (p *Peer) AnsweredWithin(d time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.answered != 0 && p.env.Runtime.Elapsed()-p.answered < d
}

func (l *link) expect(now time.Duration) {
	if l.wait == awaitsNothing {
		l.wait, l.heard = awaitsAnswer, now
	}
}

// CheckSilence closes a link whose peer is paused or cut off, or whose connection died without a word.
// It also takes back calls that wait for a silent peer, as recall says.
func (p *Peer) CheckSilence(abandon func(*call.Call) bool) (recalled []*call.Call, doubted []uint32) {
	e := p.env
	now := e.Runtime.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.silent(now) {
		p.Link.Doubt()
	}
	for _, l := range []*link{&p.raft, &p.requests} {
		switch silence := now - l.heard; {
		case l.conn == nil || l.wait == awaitsNothing:
		case silence > e.Timeout()/2 && l.wait == awaitsAnswer:
			// The time-out runs from the ping, so that this node's own pause doesn't count against the peer.
			if l.wait, l.heard = awaitsPong, now; l == &p.raft {
				l.pongs++
				l.conn.SendParts()
			} else {
				l.conn.Send(&pb.Request{Call: &pb.Request_Ping{Ping: new(pb.Ping)}})
			}
		case l.wait == awaitsPong && silence > 3*e.Timeout() && p.givesUp(l, silence, 3*e.Timeout()):
			l.conn.Abandon(errSilent)
		}
	}
	return p.recall(now, abandon)
}

// SendRaft takes over a group's message, and sends it if it can. It never waits.
func (p *Peer) SendRaft(group uint32, m *raftpb.Message) {
	f, err := newRaftFrame(group, m)
	if err != nil {
		p.env.Stop(err)
		return
	}
	p.mu.Lock()
	conn, purpose := p.raft.conn, p.env.Map().RaftPurpose()
	if p.raft.dialing && p.raft.purpose != purpose { // The link is from before the level was in use, so it may lead to an older release.
		if conn != nil {
			conn.Close()
		}
		conn = nil
	} else if conn == nil {
		if p.connect(&p.raft, purpose, p.watchRaft); len(p.early) < maxEarly {
			p.early = append(p.early, f)
		}
	} else {
		p.raft.expect(p.env.Runtime.Elapsed())
	}
	p.mu.Unlock()
	if conn != nil && conn.Backlog() < maxRaftBacklog {
		conn.SendParts(f.parts...)
	}
}

// watchRaft reads the answers to pings, and the receipts for long frames, which is all that comes back on this connection.
func (p *Peer) watchRaft(conn *transport.Conn) error {
	p.mu.Lock()
	for _, f := range p.early {
		conn.SendParts(f.parts...)
	}
	p.early = nil
	p.mu.Unlock()
	_, err := conn.ReceiveHello()
	for err == nil {
		p.raftAnswered(true)
		if err = conn.Receive(new(raftFrame), 0); err == nil {
			p.hearEmptyFrame()
		}
	}
	return err
}

// raftAnswered takes an answer, which came on this node's own connection or on the peer's. The second kind counts only
// after one of the first: if nothing comes back on the connections that this node dials, it can forward no call.
func (p *Peer) raftAnswered(onOwnConn bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.raft.greeted = p.raft.greeted || onOwnConn; p.raft.greeted {
		p.raft.wait, p.answered = awaitsNothing, p.env.Runtime.Elapsed()
	}
}

// ReceiveRaft passes the peer's messages to their replicas. None is ever created for a message.
func (p *Peer) ReceiveRaft(conn *transport.Conn, replicaOf func(group uint32) *replica.Replica) error {
	p.sendReceipts(conn)
	for {
		var f raftFrame
		if err := conn.Receive(&f, transport.MaxFrame); err != nil {
			return err
		}
		if f.message == nil {
			conn.SendParts(f.parts...)
		} else if f.group == HealthGroup {
			if err := p.hearHealth(f.message.Context); err != nil {
				return err
			}
		} else if f.group == DormantGroups {
			if err := p.hearHeartbeats(f.message.Context, replicaOf); err != nil {
				return err
			}
		} else if r := replicaOf(f.group); r != nil {
			r.Step(p.Id, f.message)
		}
	}
}
