package watch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Router is how a hub reaches the shards.
type Router interface {
	// ShardAt returns the shard that owns a hash, as far as this node knows.
	ShardAt(hash uint64) uint32
	// Ask routes a request of the node's own. Done may run in any goroutine.
	Ask(request *pb.Request, done func(*pb.Reply))
}

// Client is the other end of a Conn. String names it in errors.
type Client interface {
	fmt.Stringer
	// Deliver answers a watch. It must not wait.
	Deliver(tag uint64, news *frontend.News)
	// CloseDeadSibling closes and returns another connection of the same name that is watching and seems to be dead,
	// or returns nil. It runs under the hub's lock.
	CloseDeadSibling() *Conn
}

// Count is the number of watches on all the connections of one name. The zero value is ready.
type Count struct{ watches int }

// Conn is the watches of one connection, or of one lease.
type Conn struct {
	// Exactly one of these is set.
	client Client
	lease  *lease

	name        *Count
	watches     map[uint64]*watcher // These are keyed by their tags.
	mostWatches int                 // This is the most that the map has held.
}

// NewConn returns a Conn without watches.
func NewConn(client Client, name *Count) Conn { return Conn{client: client, name: name} }

// Watching reports whether the connection holds a watch. Only CloseDeadSibling may call it.
func (c *Conn) Watching() bool { return len(c.watches) > 0 }

// Hub is the watches that one node holds.
type Hub struct {
	*nodeenv.Env
	router Router

	mu     sync.Mutex
	groups map[key]*group
	feeds  map[uint32]*feed // These are keyed by shard. Invariant: each has a goroutine that runs.
	count  int              // Invariant: this is the number of watchers in all groups.
	lastID uint64
	leases leases

	shares  map[*Count]*share
	charged int // Invariant: this is the sum of the shares' charges.
}

// NewHub returns a hub without watches.
func NewHub(env *nodeenv.Env, router Router) *Hub {
	return &Hub{
		Env: env, router: router, groups: map[key]*group{}, feeds: map[uint32]*feed{}, shares: map[*Count]*share{},
		leases: leases{byKey: map[leaseKey]*lease{}, lessees: map[string]*lessee{}},
	}
}

const (
	maxWatches       = 1 << 20        // This is the limit for one node.
	maxWatchesOfName = maxWatches / 8 // This is the limit for all the connections of one name.
)

// key is what a watch has seen, and what it wants next.
type key struct {
	object           string
	head             proof.Head
	contents, newest bool
	authors          bool
	takesCompressed  bool
	isBase           bool // The watchers have the contents of that head.
	// epoch is the latest that the watchers' names are known to have been told of. They get no news of a later one.
	epoch uint32
}

// group is the watchers with one key. It is never empty.
type group struct {
	key
	watchers []*watcher
	feed     *feed  // This is nil once the group has ended.
	id       uint64 // This names it in that feed.
	state    groupState
	large    bool // Its news has not fitted the room that a read had.
}

// groupState is how far a group has come in its feed. It rises, except that a read which lacked room is queued again,
// and that a group starts again when it joins a feed. The leader holds an interest only for a group that is registered.
type groupState byte

const (
	// groupPending means that the leader has yet to be told of the group.
	groupPending groupState = iota
	// groupRegistered means that it has been told.
	groupRegistered
	// groupQueued means that it has reported a new head, and the group's read waits for its turn.
	groupQueued
	// groupReading means that the read has been started.
	groupReading
)

type watcher struct {
	conn  *Conn
	tag   uint64
	group *group
	at    int // Invariant: group.watchers[at] is this watcher.
}

// Watch holds a call until its object's head moves. Nothing that it keeps points into the request's frame.
// Its name has been told of every loss up to an epoch.
func (h *Hub) Watch(from *Conn, c *call.Call, epoch uint32) {
	m, tag := c.Request.GetWatch(), c.Request.Tag
	v := key{
		object: c.Request.Object, head: proof.Head{Version: proof.Version(m.GetVersion()), Hash: proof.HashOf(m.GetHash())}, epoch: epoch,
		contents: m.GetContents(), newest: m.GetNewest(), authors: m.GetAuthors(), takesCompressed: m.GetTakesCompressed(), isBase: m.GetIsBase(),
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.withdraw(from.watches[tag])
	switch {
	case v.head.Version == 0 && !v.head.Hash.IsZero():
		c.Fail(pb.Reply_INVALID, "version 0 has no hash")
		return
	case from.name.watches >= maxWatchesOfName && !h.reclaimWatches(from):
		c.Busy(fmt.Sprintf("%s has its limit of %d watches on this node", from.client, maxWatchesOfName))
		return
	case h.count >= maxWatches:
		c.Fail(pb.Reply_UNAVAILABLE, "this node has its limit of %d watches", maxWatches)
		return
	}
	h.join(from, tag, v)
	c.Answer(nil) // The answer is pushed, once there is one.
}

// join adds a watcher to the group with a key. The caller holds the lock.
func (h *Hub) join(from *Conn, tag uint64, v key) {
	g := h.groups[v]
	if g == nil {
		v.object = strings.Clone(v.object)
		g = &group{key: v}
		h.groups[v] = g
		h.follow(g)
	}
	if from.watches == nil {
		from.watches = map[uint64]*watcher{}
	}
	joined := &watcher{from, tag, g, len(g.watchers)}
	from.watches[tag], g.watchers = joined, append(g.watchers, joined)
	from.mostWatches = max(from.mostWatches, len(from.watches))
	from.name.watches++
	h.count++
	g.feed.hurry(from.name, g)
}

// reclaimWatches closes another connection of a client's name, which holds watches and seems to be dead.
// It reports whether there was one. The caller holds the lock.
func (h *Hub) reclaimWatches(from *Conn) bool {
	dead := from.client.CloseDeadSibling()
	if dead != nil {
		h.withdrawAll(dead)
	}
	return dead != nil
}

// release takes a watcher from its connection, and from the counts.
func (h *Hub) release(leaving *watcher) {
	c := leaving.conn
	delete(c.watches, leaving.tag)
	c.name.watches--
	h.count--
	if sparse(len(c.watches), c.mostWatches) {
		c.watches, c.mostWatches = maps.Collect(maps.All(c.watches)), len(c.watches)
	}
}

// sparse reports whether a map or slice is worth copying to a smaller one. Go never shrinks either,
// so a client could otherwise leave one watch in each of many that had been full.
func sparse(used, room int) bool { return room > 4*used+16 }

// Held is the number of watches.
func (h *Hub) Held() uint32 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return uint32(h.count)
}

// Unwatch withdraws one of a connection's watches.
func (h *Hub) Unwatch(from *Conn, tag uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.withdraw(from.watches[tag])
}

// UnwatchAll withdraws those of a connection that has ended.
func (h *Hub) UnwatchAll(from *Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.withdrawAll(from)
}

func (h *Hub) withdrawAll(from *Conn) {
	for _, tag := range slices.Sorted(maps.Keys(from.watches)) {
		h.withdraw(from.watches[tag])
	}
}

// withdraw forgets a watcher, unless that is nil.
func (h *Hub) withdraw(leaving *watcher) {
	if leaving == nil {
		return
	}
	g := leaving.group
	last := len(g.watchers) - 1
	g.watchers[leaving.at], g.watchers[last].at = g.watchers[last], leaving.at
	g.watchers = slices.Delete(g.watchers, last, last+1)
	if sparse(last, cap(g.watchers)) {
		g.watchers = slices.Clone(g.watchers)
	}
	if h.release(leaving); last == 0 {
		h.end(g)
	}
}

// end forgets a group, and returns the watchers that are to be answered.
func (h *Hub) end(g *group) []*watcher {
	for _, answered := range g.watchers {
		h.release(answered)
	}
	delete(h.groups, g.key)
	g.feed.forget(g)
	return g.watchers
}

// read is the request that answers a group.
func (g *group) read() *pb.Request {
	// The state statement is never passed on, so its nonce is of no use.
	read := &pb.Read{Nonce: make([]byte, len(proof.ID{})), From: uint64(g.head.Version) + 1, Limit: watchPage, Contents: g.contents, Authors: g.authors}
	read.TakesCompressed = g.takesCompressed
	if g.isBase {
		read.Base = g.head.Message()
	}
	if g.newest {
		read.From = 0
	}
	request := &pb.Request{Object: g.object, Call: &pb.Request_Read{Read: read}}
	if !g.head.Hash.IsZero() {
		request.Seen = g.head.Message()
	}
	return request
}

const watchPage = 256

// news is what a group is told of its read, or nil if the head has not moved after all.
func (g *group) news(read *pb.Reply) *pb.Reply {
	if read.Status != pb.Reply_OK {
		return call.StatusOnly(read)
	} else if read.Fence.GetEpoch() > g.epoch {
		return new(pb.Reply)
	}
	switch cmp.Compare(proof.Version(read.Head.GetVersion()), g.head.Version) {
	case 0:
		return nil
	case -1:
		return new(pb.Reply)
	}
	return &pb.Reply{Proofs: read.Proofs[1:], Contents: read.Contents}
}

// tell sends watchers one reply. A connection that is behind with its reading gets none of the news,
// and must come for it.
func tell(watchers []*watcher, news *pb.Reply) {
	shared := frontend.NewNews(news)
	for _, w := range watchers {
		w.conn.client.Deliver(w.tag, shared)
	}
}
