package node

import (
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/wire"
)

// The map spreads in two ways, and each costs the cluster a fixed amount of work a node. The control group's leader
// keeps a connection to every node, on which it sends each new map and hears who is alive. And every node now and then
// compares maps with one other, so that one with a restored disk needs no control group to find its peers.

// In election time-outs:
const gossipEvery, minTendEvery, maxTendEvery = 16, 2, 12

// tendEvery is how often the control group's leader asks each node. One node does all the asking, so it grows with the cluster.
func (n *node) tendEvery() time.Duration {
	return time.Duration(min(max(len(n.peers())/64, minTendEvery), maxTendEvery)) * n.election
}

// tended is what the control group's leader keeps about a node.
type tended struct {
	news    host.Signal  // there is a newer map
	tending atomic.Bool  // a task is
	usable  atomic.Int64 // when the node last said that it can anchor its writes; 0 if never
	level   atomic.Pointer[levelReport]
}

func (n *node) gossip() {
	for heard := false; ; {
		peers := n.peers()
		if p := peers[host.Random()%uint64(len(peers))]; p.Id != n.ID {
			p.converse(func() bool { heard = true; return false })
		}
		pause := gossipEvery * n.election
		if !heard && len(peers) > 1 || n.Map().Version < n.log.MapVersion() {
			pause = n.election
		}
		if !host.Sleep(n.ctx, n.Runtime, host.Jitter(pause)) {
			return
		}
	}
}

// tend keeps a node up to date while this one leads the control group. Its last news is that it was removed.
func (p *peer) tend() {
	n := p.node
	if p.Id == n.ID {
		p.noteUsable(n.usable())
		p.noteLevel(pb.Level)
		return
	}
	if p.tending.Swap(true) {
		return
	}
	n.tasks.Go(func() {
		// A new leader that shook hands with hundreds of nodes at once would be too busy to stay the leader.
		if spread := 2 * (n.tendEvery() - minTendEvery*n.election); spread > 0 {
			host.Sleep(n.ctx, n.Runtime, time.Duration(host.Random()%uint64(spread)))
		}
		p.converse(func() bool {
			present := n.peer(p.Id) != nil
			p.news.Wait(n.ctx, n.tendEvery())
			return present && n.group(control.Group).leads()
		})
		host.Sleep(n.ctx, n.Runtime, n.election)
		p.tending.Store(false)
	})
}

func (n *node) usable() bool { return n.joined.Load() && n.log.Waiting() < n.timeout() }

func (p *peer) noteUsable(usable bool) {
	if usable {
		p.usable.Store(int64(p.node.Runtime.Elapsed()) + 1)
	}
}

// converse leaves both nodes with the newer of their maps, and does so again for as long as more says.
func (p *peer) converse(more func() bool) {
	n := p.node
	conn, release, err := p.dial(pb.Hello_MAP)
	if err != nil {
		return
	}
	defer release()
	progress, stop := wire.Watch(n.ctx, n.Runtime, conn, n.election)
	defer stop()
	theirs := &pb.MapNews{Version: n.Map().Version}
	for greeted := false; ; greeted = true {
		progress(3*n.election + n.tendEvery())
		conn.Send(n.newsFor(theirs))
		if !greeted {
			_, err = conn.ReceiveHello()
		}
		if theirs = new(pb.MapNews); err != nil || conn.Receive(theirs, wire.MaxFrame) != nil {
			return
		}
		n.learn(theirs.Map)
		p.noteLevel(theirs.Level)
		if p.noteUsable(theirs.Usable); theirs.Version >= n.Map().Version && !more() {
			return
		}
	}
}

func (n *node) newsFor(theirs *pb.MapNews) *pb.MapNews {
	m := n.Map()
	news := &pb.MapNews{Version: m.Version, Usable: n.usable(), Level: pb.Level}
	if theirs.Version < m.Version {
		news.Map = m
	}
	return news
}

// serveMap is the other side of converse. The caller may be too new for this node's map to list it.
func (n *node) serveMap(conn *wire.Conn) error {
	progress, stop := wire.Watch(n.ctx, n.Runtime, conn, n.election)
	defer stop()
	for {
		progress(gossipEvery * n.election)
		theirs := new(pb.MapNews)
		if err := conn.Receive(theirs, wire.MaxFrame); err != nil {
			return err
		}
		if !n.Map().Removed(conn.Peer().Name) {
			n.learn(theirs.Map)
		}
		conn.Send(n.newsFor(theirs))
	}
}
