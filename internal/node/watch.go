package node

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/frontend"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

// A watch is held by the node that its client is connected to, and is answered once. So no queue grows behind
// a slow watcher, and a change of leader costs watchers nothing.
//
// Watches for the same thing form a cohort (this file). A feed tells a shard's leader of this node's cohorts (feed.go),
// and the leader's board reports those whose heads have moved (board.go). The node then makes one ordinary read
// for the whole cohort, so nothing reaches a watcher that a reader could not see.

const (
	maxWatchesOfOne  = 1 << 16        // on one connection
	maxWatches       = 1 << 20        // on one node
	maxWatchesOfName = maxWatches / 8 // on all the connections of one name
)

// watches are those that this node holds. The zero value is ready.
type watches struct {
	mu      sync.Mutex // guards all of this, and every cohort, watcher and feed
	cohorts map[vantage]*cohort
	feeds   map[*group]*feed
	count   int
	lastID  uint64
}

// vantage is what a watch has seen, and what it wants next.
type vantage struct {
	object           string
	head             proof.Head
	contents, newest bool
}

// cohort is never empty.
type cohort struct {
	vantage
	watchers []*watcher
	feed     *feed  // nil once the cohort has ended
	id       uint64 // in that feed
	sent     bool   // the leader has been told of it
	moved    bool   // its read is under way, or waits for its turn
}

type watcher struct {
	client *client
	tag    uint64
	cohort *cohort
	at     int // among the cohort's watchers
}

// watch holds a call until its object's head moves. Nothing that it keeps points into the request's frame.
func (n *node) watch(c *call, m *pb.Watch) {
	from, tag := clientOf(c), c.Request.Tag
	v := vantage{c.Request.Object, proof.Head{Version: proof.Version(m.GetVersion()), Hash: proof.HashOf(m.GetHash())}, m.GetContents(), m.GetNewest()}
	w := &n.watches
	w.mu.Lock()
	defer w.mu.Unlock()
	w.withdraw(from.watches[tag])
	switch {
	case v.head.Version == 0 && !v.head.Hash.IsZero():
		c.Fail(pb.Reply_INVALID, "version 0 has no hash")
		return
	case len(from.watches) >= maxWatchesOfOne:
		c.Fail(pb.Reply_INVALID, "one connection may have %d watches", maxWatchesOfOne)
		return
	case from.quota.watches >= maxWatchesOfName && !n.reclaimWatches(from):
		c.Busy(fmt.Sprintf("%s has its limit of %d watches on this node", from.who, maxWatchesOfName))
		return
	case w.count >= maxWatches:
		c.Fail(pb.Reply_UNAVAILABLE, "this node has its limit of %d watches", maxWatches)
		return
	case w.cohorts == nil:
		w.cohorts, w.feeds = map[vantage]*cohort{}, map[*group]*feed{}
	}
	k := w.cohorts[v]
	if k == nil {
		v.object = strings.Clone(v.object)
		k = &cohort{vantage: v}
		w.cohorts[v] = k
		n.follow(k)
	}
	if from.watches == nil {
		from.watches = map[uint64]*watcher{}
	}
	joined := &watcher{from, tag, k, len(k.watchers)}
	from.watches[tag], k.watchers = joined, append(k.watchers, joined)
	from.mostWatches = max(from.mostWatches, len(from.watches))
	from.quota.watches++
	w.count++
	c.Answer(nil) // The answer is pushed, once there is one.
}

// reclaimWatches closes another connection of a client's name, which holds watches and seems to be dead.
// It reports whether there was one. The caller holds the lock.
func (n *node) reclaimWatches(from *client) bool {
	dead := n.quotas.deadWatcher(from, n.Runtime.Elapsed())
	if dead != nil {
		dead.conn.Close()
		n.watches.withdrawAll(dead)
	}
	return dead != nil
}

// release takes a watcher from its connection, and from the counts.
func (w *watches) release(leaving *watcher) {
	c := leaving.client
	delete(c.watches, leaving.tag)
	c.quota.watches--
	w.count--
	if sparse(len(c.watches), c.mostWatches) {
		c.watches, c.mostWatches = maps.Collect(maps.All(c.watches)), len(c.watches)
	}
}

// sparse reports whether a map or slice is worth copying to a smaller one. Go never shrinks either,
// so a client could otherwise leave one watch in each of many that had been full.
func sparse(used, room int) bool { return room > 4*used+16 }

func (w *watches) held() uint32 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return uint32(w.count)
}

// unwatch withdraws one of a connection's watches.
func (w *watches) unwatch(from *client, tag uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.withdraw(from.watches[tag])
}

// unwatchAll withdraws those of a connection that has ended.
func (w *watches) unwatchAll(from *client) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.withdrawAll(from)
}

func (w *watches) withdrawAll(from *client) {
	for _, tag := range slices.Sorted(maps.Keys(from.watches)) {
		w.withdraw(from.watches[tag])
	}
}

// withdraw forgets a watcher, unless that is nil.
func (w *watches) withdraw(leaving *watcher) {
	if leaving == nil {
		return
	}
	k := leaving.cohort
	last := len(k.watchers) - 1
	k.watchers[leaving.at], k.watchers[last].at = k.watchers[last], leaving.at
	k.watchers = slices.Delete(k.watchers, last, last+1)
	if sparse(last, cap(k.watchers)) {
		k.watchers = slices.Clone(k.watchers)
	}
	if w.release(leaving); last == 0 {
		w.end(k)
	}
}

// end forgets a cohort, and returns the watchers that are to be answered.
func (w *watches) end(k *cohort) []*watcher {
	for _, answered := range k.watchers {
		w.release(answered)
	}
	delete(w.cohorts, k.vantage)
	k.feed.forget(k)
	return k.watchers
}

// read is the request that answers a cohort.
func (k *cohort) read() *pb.Request {
	// The state statement is never passed on, so its nonce is of no use.
	read := &pb.Read{Nonce: make([]byte, len(proof.ID{})), From: uint64(k.head.Version) + 1, Limit: watchPage, Contents: k.contents}
	if k.newest {
		read.From = 0
	}
	request := &pb.Request{Object: k.object, Call: &pb.Request_Read{Read: read}}
	if !k.head.Hash.IsZero() {
		request.Seen = k.head.Message()
	}
	return request
}

const watchPage = 256

// news is what a cohort is told of its read, or nil if the head has not moved after all.
func (k *cohort) news(read *pb.Reply) *pb.Reply {
	if read.Status != pb.Reply_OK {
		return statusOnly(read)
	}
	switch cmp.Compare(proof.Version(read.Head.GetVersion()), k.head.Version) {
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
		if c := w.client; revoked(c.node.Map(), &c.who) {
			reply := c.denial()
			reply.Tag = w.tag
			c.push(reply, nil)
		} else {
			c.push(&pb.Reply{Tag: w.tag}, shared)
		}
	}
}
