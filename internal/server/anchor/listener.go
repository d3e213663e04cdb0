package anchor

import (
	"context"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor/quorum"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// This file has the leader's part in relay.go. A node listens to the sets of its followers, which need not be its own.

// A listener remembers at least this many relays. That covers the time from a relay's first anchor to its last.
const rememberedRelays = 4096

// ListenConfig says which set a node listens to.
type ListenConfig struct {
	Runtime   host.Runtime
	Network   transport.Network
	Set       *pb.AnchorSet
	Addresses pb.Addresses  // These are as in SetConfig.
	Timeout   time.Duration // This limits a dial, and the wait for a sign of life.
	// Relayed is called, with a lock held, when a majority has passed on a relay.
	Relayed func(from string, relay *pb.Relay)
}

type listener struct {
	ListenConfig
	conns transport.Conns

	mu    sync.Mutex
	feeds []*feed      // These are by place. A place with no connection has nil.
	lives quorum.Tally // This has the latest life of each feed.
	// These are the relays that have been heard of. When the first map is full, it replaces the second.
	arrivals, olderArrivals map[relayID]*arrival
}

// feed is one connection to an anchor, and so to one life. What it has brought counts only while it lasts.
type feed struct {
	conn  *transport.Conn
	life  *pb.AnchorLife
	heard bool // Something has come since the last ping.
}

// relayID names a relay. Copies of a node give out the same serials, so it names the process too.
type relayID struct {
	from                       string
	incarnation, nonce, serial uint64
}

// arrival is what has been heard of one relay.
type arrival struct {
	on    [quorum.MaxAnchors]*feed // These have brought it, by place.
	taken bool
}

// Listen takes the relays that a set passes on to this node. Its goroutines run in the group until ctx ends.
func Listen(ctx context.Context, goroutines *host.Group, c ListenConfig) {
	l := &listener{ListenConfig: c, feeds: make([]*feed, len(c.Set.Anchors))}
	for place := range l.feeds {
		goroutines.Go(func() {
			for l.follow(ctx, place); host.Sleep(ctx, c.Runtime, host.Jitter(c.Timeout/4)); {
				l.follow(ctx, place)
			}
		})
	}
	goroutines.Go(func() {
		defer l.conns.Close()
		for host.Sleep(ctx, c.Runtime, c.Timeout) {
			l.ping()
		}
	})
}

// follow runs one connection until it fails. A failure only costs speed, and the anchor's own nodes report it.
func (l *listener) follow(ctx context.Context, place int) {
	a := l.Set.Anchors[place]
	address := l.Addresses.Locate(a.Name, a.Address, a.Moves)
	conn, err := transport.DialMachine(ctx, l.Runtime, l.Network, address, pki.Identity{Role: pki.Anchor, Name: a.Name}, pb.Hello_ANCHOR, l.Timeout)
	if err != nil {
		return
	}
	defer l.conns.Add(conn, nil)()
	l.setFeed(place, &feed{conn: conn, heard: true})
	defer l.setFeed(place, nil)
	if _, err = conn.ReceiveHello(); err != nil {
		return
	}
	conn.Send(&pb.AnchorRequest{Listen: true})
	for reply := new(pb.AnchorReply); conn.Receive(reply, transport.MaxFrame) == nil; reply = new(pb.AnchorReply) {
		l.received(place, reply)
	}
}

// ping closes the connections that have not answered the last one.
func (l *listener) ping() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range l.feeds {
		switch {
		case f == nil:
		case !f.heard:
			f.conn.CloseWith(errSilent)
		default:
			if f.heard = false; f.life != nil {
				f.conn.Send(&pb.AnchorRequest{Listen: true})
			}
		}
	}
}

func (l *listener) setFeed(place int, f *feed) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.feeds[place] = f
	l.compareRanks()
}

func (l *listener) compareRanks() {
	l.lives = quorum.Tally{}
	for place, f := range l.feeds {
		if f != nil && f.life != nil {
			l.lives.Add(place, new(standingOf(f.life)))
		}
	}
}

func (l *listener) received(place int, reply *pb.AnchorReply) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := l.feeds[place]
	if f.heard = true; reply.Life != nil {
		f.life = reply.Life
		l.compareRanks()
	}
	for _, p := range reply.Relayed {
		for _, relay := range p.Relays {
			a := l.arrivalOf(relayID{p.From, p.Incarnation, p.Nonce, relay.Serial})
			if a.on[place] = f; !a.taken && l.count(a) >= quorum.Majority(len(l.feeds)) {
				a.taken = true
				l.Relayed(p.From, relay)
			}
		}
	}
}

// count is the number of current lives that have passed a relay on.
func (l *listener) count(a *arrival) (n int) {
	for place := range l.feeds {
		if l.lives.Counts(place) && a.on[place] == l.feeds[place] {
			n++
		}
	}
	return n
}

func (l *listener) arrivalOf(id relayID) *arrival {
	for _, known := range []map[relayID]*arrival{l.arrivals, l.olderArrivals} {
		if a := known[id]; a != nil {
			return a
		}
	}
	if l.arrivals == nil || len(l.arrivals) == rememberedRelays {
		l.arrivals, l.olderArrivals = map[relayID]*arrival{}, l.arrivals
	}
	a := new(arrival)
	l.arrivals[id] = a
	return a
}
