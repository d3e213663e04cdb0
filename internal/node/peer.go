package node

import (
	"errors"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

// peer is another node. This node dials it when it first has something to send: once for Raft's
// messages, and once for requests, so that neither waits behind the other.
type peer struct {
	*pb.NodeInfo
	node *node

	mu        sync.Mutex
	raft      link
	early     []raftFrame // sent while raft was being dialed
	requests  link
	forwarded map[uint64]*call // by their tags on requests
	tag       uint64
	scouted   map[*group]bool // by recall, during this silence
	answered  time.Duration   // last, on either link; 0 if never

	tended
	inquiry inquiry
}

// link is one connection to a peer.
type link struct {
	conn    *wire.Conn    // nil unless it is up
	dialing bool          // a task is dialing, or reading from conn
	dialed  time.Duration // when that task began
	notYet  time.Duration // 0 until the first has ended
	// While the peer owes an answer, it is pinged, and given up if it stays silent since heard.
	owed, pinged bool
	heard        time.Duration
}

const (
	redialPause = 20 * time.Millisecond
	maxEarly    = 32
	// maxRaftBacklog is where Raft's messages start to be dropped, which it allows for.
	maxRaftBacklog = 64 << 20
)

var errSilent = errors.New("it does not answer")

func newPeer(n *node, info *pb.NodeInfo) *peer {
	return &peer{NodeInfo: info, node: n, forwarded: map[uint64]*call{}, scouted: map[*group]bool{}, tended: tended{news: n.Runtime.NewSignal()}}
}

func (p *peer) dial(purpose pb.Hello_Purpose) (*wire.Conn, func(), error) {
	n := p.node
	conn, err := wire.DialMachine(n.ctx, n.Runtime, n.Network, p.Address, pki.Identity{Role: pki.Node, Name: p.Name}, purpose, 3*n.timeout())
	if err != nil {
		return nil, nil, err
	}
	return conn, n.conns.Add(conn, nil), nil
}

// connect brings a link up in the background, unless that is under way. The caller holds the lock.
// Receive reads from the connection until it fails.
func (p *peer) connect(l *link, purpose pb.Hello_Purpose, receive func(*wire.Conn) error) {
	n := p.node
	if l.dialing || n.Runtime.Elapsed() < l.notYet || n.ctx.Err() != nil {
		return
	}
	l.dialing, l.dialed = true, n.Runtime.Elapsed()
	n.Runtime.Go(func() {
		conn, release, err := p.dial(purpose)
		if err == nil {
			p.mu.Lock()
			l.conn = conn
			l.expect(n.Runtime.Elapsed()) // the Hello
			p.mu.Unlock()
			n.moved.Notify()
			n.Logger.Debug("link closed", "peer", p.Name, "purpose", purpose, "error", receive(conn))
			release()
		}
		p.mu.Lock()
		*l = link{notYet: n.Runtime.Elapsed() + redialPause}
		var orphans []*call
		if l == &p.requests {
			orphans = p.takeForwarded(func(*call) bool { return true })
		} else {
			p.early = nil
		}
		p.mu.Unlock()
		for _, c := range orphans {
			p.reroute(c, 0)
		}
	})
}

// dismiss ends the links to and from a node that has been removed. If that is this one, it stops listening,
// so that clients and load balancers treat it as switched off.
func (p *peer) dismiss() {
	if p.Id == p.node.ID {
		_ = p.node.Listener.Close()
	}
	p.inquiry.keep(nil)
	p.mu.Lock()
	for _, l := range []*link{&p.raft, &p.requests} {
		if l.conn != nil {
			l.conn.Close()
		}
	}
	p.mu.Unlock()
	for _, owner := range p.node.conns.Owners() {
		if c := owner.(*client); p.Id == p.node.ID || c.who.Role == pki.Node && c.who.Name == p.Name {
			c.conn.Close()
		}
	}
}

func (p *peer) answeredWithin(d time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.answered != 0 && p.node.Runtime.Elapsed()-p.answered < d
}

func (l *link) expect(now time.Duration) {
	if !l.owed {
		l.owed, l.heard = true, now
	}
}

// checkSilence closes a link whose peer is paused or cut off, or whose connection died without a word.
func (p *peer) checkSilence(cutOff bool) {
	n := p.node
	now := n.Runtime.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range []*link{&p.raft, &p.requests} {
		switch silence := now - l.heard; {
		case l.conn == nil || !l.owed:
		case silence > n.timeout()/2 && !l.pinged:
			// The time-out runs from the ping, so that this node's own pause doesn't count against the peer.
			if l.pinged, l.heard = true, now; l == &p.raft {
				l.conn.SendParts()
			} else {
				l.conn.Send(&pb.Request{Call: &pb.Request_Ping{Ping: new(pb.Ping)}})
			}
		case l.pinged && silence > 3*n.timeout():
			l.conn.CloseWith(errSilent)
		}
	}
	p.recall(now, cutOff)
}

func (p *peer) sendRaft(f raftFrame) {
	p.mu.Lock()
	conn := p.raft.conn
	if conn == nil {
		if p.connect(&p.raft, p.node.raftPurpose(), p.watchRaft); len(p.early) < maxEarly {
			p.early = append(p.early, f)
		}
	} else {
		p.raft.expect(p.node.Runtime.Elapsed())
	}
	p.mu.Unlock()
	if conn != nil && conn.Backlog() < maxRaftBacklog {
		conn.SendParts(f.parts...)
	}
}

// watchRaft reads the answers to pings, which is all that comes back on this connection.
func (p *peer) watchRaft(conn *wire.Conn) error {
	p.mu.Lock()
	for _, f := range p.early {
		conn.SendParts(f.parts...)
	}
	p.early = nil
	p.mu.Unlock()
	_, err := conn.ReceiveHello()
	for ; err == nil; err = conn.Receive(new(raftFrame), 0) {
		p.mu.Lock()
		p.raft.owed, p.raft.pinged, p.answered = false, false, p.node.Runtime.Elapsed()
		p.mu.Unlock()
	}
	return err
}

// receiveRaft passes the peer's messages to their replicas. None is ever created for a message.
func (p *peer) receiveRaft(conn *wire.Conn) error {
	for {
		var f raftFrame
		if err := conn.Receive(&f, wire.MaxFrame); err != nil {
			return err
		}
		if f.message == nil {
			conn.SendParts(f.parts...)
		} else if r := p.node.replicaOf(f.group); r != nil {
			r.Step(p.Id, f.message)
		}
	}
}
