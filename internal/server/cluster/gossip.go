package cluster

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// The map spreads in two ways, and each costs the cluster a fixed amount of work a node. The control group's leader
// keeps a connection to every node, on which it sends each new map and hears who is alive. And every node now and then
// compares maps with one other, so that one with a restored disk needs no control group to find its members.
// It does so at once while its clients' calls are turned back for its old map. The changes of the access log that a node lacks come with the map.

// These are in election time-outs.
const gossipEvery, minHeartbeatEvery, maxHeartbeatEvery = 16, 2, 12

// maxAccessNews bounds the changes of the access log in one frame, in bytes.
const maxAccessNews = 256 << 10

// heartbeatEvery is how often the control group's leader asks each node. One node does all the asking, so it grows with the cluster.
func (c *Cluster) heartbeatEvery() time.Duration {
	return time.Duration(min(max(len(c.members())/64, minHeartbeatEvery), maxHeartbeatEvery)) * c.Election
}

// Gossip compares maps with one node after another, until this node stops.
func (c *Cluster) Gossip() {
	for heard := false; ; {
		members := c.members()
		if p := members[host.Random()%uint64(len(members))]; p.Id != c.ID {
			p.exchangeMaps(func() bool { heard = true; return false })
		}
		pause := gossipEvery * c.Election
		if !heard && len(members) > 1 || c.Map().Version < c.local.AnchoredMap() || c.Access.Number() < c.Map().Access.GetNumber() {
			pause = c.Election
		}
		if c.router.OldMap().Wait(c.Ctx, host.Jitter(pause)) {
			c.Sleep(host.Jitter(c.Election / 4))
		}
		if c.Ctx.Err() != nil {
			return
		}
	}
}

// heartbeat keeps a node up to date while this one leads the control group. Its last news is that it was removed.
func (p *member) heartbeat() {
	c := p.cluster
	if p.Id == c.ID {
		p.capacity.Store(c.local.Capacity())
		p.noteUsable(c.local.Usable())
		p.noteLevel(pb.Level)
	}
	if p.heartbeating.Swap(true) {
		return
	}
	c.Goroutines.Go(func() {
		defer p.heartbeating.Store(false)
		if p.Id == c.ID {
			p.space.Store(c.local.Space())
			c.Sleep(c.heartbeatEvery())
			return
		}
		// A new leader that shook hands with hundreds of nodes at once would be too busy to stay the leader.
		if spread := 2 * (c.heartbeatEvery() - minHeartbeatEvery*c.Election); spread > 0 {
			c.Sleep(time.Duration(host.Random() % uint64(spread)))
		}
		p.exchangeMaps(func() bool {
			present := c.member(p.Id) != nil
			p.news.Wait(c.Ctx, c.heartbeatEvery())
			return present && c.local.LeadsControl()
		})
		c.Sleep(c.Election)
	})
}

func (p *member) noteUsable(usable bool) {
	if usable {
		p.usable.Store(int64(p.cluster.Runtime.Elapsed()) + 1)
	}
}

// exchangeMaps leaves both nodes with the newer of their maps and the longer of their access logs, and does so again for as long as more says.
func (p *member) exchangeMaps(more func() bool) {
	c := p.cluster
	conn, release, err := c.DialNode(p.NodeInfo, pb.Hello_MAP)
	if err != nil {
		return
	}
	defer release()
	progress, stop := transport.Watch(c.Ctx, c.Runtime, conn, c.Election)
	defer stop()
	theirs := &pb.MapNews{Version: c.Map().Version, AccessNumber: c.Access.Number()}
	for greeted := false; ; greeted = true {
		progress(3*c.Election + c.heartbeatEvery())
		ours, known := c.newsFor(theirs), theirs.AccessNumber
		conn.Send(ours)
		if !greeted {
			_, err = conn.ReceiveHello()
		}
		if theirs = new(pb.MapNews); err != nil || conn.Receive(theirs, transport.MaxFrame) != nil {
			return
		}
		// A side that can't read its changes sends none, so the exchange goes on only while it moves one of the two.
		fetching := c.Access.Take(theirs.AccessChanges...) && c.Access.Number() < theirs.AccessNumber
		sending := theirs.AccessNumber < c.Access.Number() && (theirs.AccessNumber != known || ours.AccessNumber < c.Access.Number())
		c.router.Learn(theirs.Map)
		p.noteLevel(theirs.Level)
		p.space.Store(theirs.Space)
		p.capacity.Store(theirs.Capacity)
		if p.noteUsable(theirs.Usable); theirs.Version >= c.Map().Version && !fetching && !sending && !more() {
			return
		}
	}
}

func (c *Cluster) newsFor(theirs *pb.MapNews) *pb.MapNews {
	m := c.Map()
	news := &pb.MapNews{Version: m.Version, Usable: c.local.Usable(), Level: pb.Level, AccessNumber: c.Access.Number()}
	if theirs.AccessNumber < news.AccessNumber {
		news.AccessChanges = c.Access.After(theirs.AccessNumber, maxAccessNews)
	}
	if theirs.Version < m.Version {
		news.Map = m
	}
	if self := m.Node(c.ID); self != nil {
		news.Moved = c.Addresses.News(self.Name, self.Address, self.Moves)
	}
	return news
}

// ServeMap is the other side of exchangeMaps. The caller may be too new for this node's map to list it.
func (c *Cluster) ServeMap(conn *transport.Conn) error {
	progress, stop := transport.Watch(c.Ctx, c.Runtime, conn, c.Election)
	defer stop()
	for {
		progress(gossipEvery * c.Election)
		theirs := new(pb.MapNews)
		if err := conn.Receive(theirs, transport.MaxFrame); err != nil {
			return err
		}
		if !c.Map().Removed(conn.Peer().Name) {
			c.Access.Take(theirs.AccessChanges...)
			c.router.Learn(theirs.Map)
		}
		if p := c.member(c.Map().NodeNamed(conn.Peer().Name).GetId()); p != nil {
			p.noteLevel(theirs.Level)
			c.NoteMove(p.Name, theirs.Moved)
		}
		ours := c.newsFor(theirs)
		ours.Space, ours.Capacity = c.local.Space(), c.local.Capacity()
		conn.Send(ours)
	}
}
