package node

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

// maxReports is the most in one answer.
const maxReports = 1 << 16

// board is where a shard's leader keeps the other nodes' interests, and its own. It lives in memory, and a
// new leader starts with none. While it has subscribers it also has a task, which now and then commits an
// entry: a leader that was deposed unawares can't, so its silence is not taken for "nothing has changed".
type board struct {
	mu          sync.Mutex
	ledger      atomic.Pointer[ledger.Ledger] // whose every commit it has seen; nil unless its task runs
	subscribers []*subscriber
	objects     map[string][]*interest
}

type subscriber struct {
	token     uint64
	interests map[uint64]*interest
	reports   []uint64 // of interests' IDs, after those taken
	taken     uint64
	confirmed bool
	waiting   *call
	heard     time.Duration
}

type interest struct {
	subscriber *subscriber
	id         uint64
	object     string
}

// confirmEvery is how often a shard that is watched commits an entry for that alone.
func (n *node) confirmEvery() time.Duration { return 6 * n.election }

// committed reports the interests in an object whose head has just moved. The replica's task calls it for every commit.
func (b *board) committed(object string) {
	if b.ledger.Load() == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	interests := b.objects[object]
	if interests == nil {
		return
	}
	delete(b.objects, object)
	for _, i := range interests {
		delete(i.subscriber.interests, i.id)
		i.subscriber.reports = append(i.subscriber.reports, i.id)
		i.subscriber.flush()
	}
}

// flush answers the call that waits, if there is news for it.
func (s *subscriber) flush() {
	if s.waiting != nil && (s.confirmed || len(s.reports) > 0) {
		s.release(&pb.Followed{Token: s.token, Moved: slices.Clone(s.reports[:min(len(s.reports), maxReports)]), Confirmed: s.confirmed})
		s.confirmed = false
	}
}

func (s *subscriber) release(with *pb.Followed) {
	if s.waiting != nil {
		s.waiting.Answer(&pb.Reply{Followed: with})
		s.waiting = nil
	}
}

// serveFollow answers a Follow on the node that leads its shard.
func (g *group) serveFollow(c *call, follow *pb.Follow) {
	b := &g.board
	b.mu.Lock()
	defer b.mu.Unlock()
	s := g.subscriber(follow.Token)
	switch {
	case s == nil:
		c.Answer(&pb.Reply{Followed: new(pb.Followed)})
	case !follow.Wait:
		for _, id := range follow.Remove {
			b.remove(s.interests[id])
		}
		g.node.tasks.Go(func() { g.addInterests(c, s, follow.Add) })
	case follow.Taken-s.taken > uint64(len(s.reports)): // a late copy
		c.Answer(&pb.Reply{Followed: &pb.Followed{Token: s.token}})
	default:
		s.release(&pb.Followed{Token: s.token})
		s.reports, s.taken = s.reports[follow.Taken-s.taken:], follow.Taken
		s.waiting, s.heard = c, g.node.Runtime.Elapsed()
		s.flush()
	}
}

// subscriber returns the one with a token, or nil. Token 0 makes a new one.
func (g *group) subscriber(token uint64) *subscriber {
	b, n := &g.board, g.node
	if l := g.ledger.Load(); b.ledger.Load() != l {
		b.clear()
		b.ledger.Store(l)
		b.objects = map[string][]*interest{}
		first, last := l.Range()
		n.tasks.Go(func() { g.keepBoard(l, first, last) })
	}
	if token == 0 {
		token = host.Random() | 1
		b.subscribers = append(b.subscribers, &subscriber{token: token, interests: map[uint64]*interest{}, heard: n.Runtime.Elapsed()})
	}
	if at := slices.IndexFunc(b.subscribers, func(s *subscriber) bool { return s.token == token }); at >= 0 {
		return b.subscribers[at]
	}
	return nil
}

// addInterests may wait for the disk. It takes the lock afresh for each, since commits need it too.
func (g *group) addInterests(c *call, s *subscriber, add []*pb.Follow_Interest) {
	for _, m := range add {
		if err := g.board.add(s, m); err != nil {
			g.readFailed(c, err)
			return
		}
	}
	g.board.mu.Lock()
	defer g.board.mu.Unlock()
	s.flush()
	c.Answer(&pb.Reply{Followed: &pb.Followed{Token: s.token}})
}

// add reads the head under the lock, so a commit either shows in that head or finds the interest.
func (b *board) add(s *subscriber, m *pb.Follow_Interest) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.interests == nil || s.interests[m.Id] != nil {
		return nil // the subscriber has been dropped, or this is a copy
	}
	still, err := b.ledger.Load().IsHead(m.Object, proof.Head{Version: proof.Version(m.Version), Hash: proof.HashOf(m.Hash)})
	if still {
		i := &interest{s, m.Id, strings.Clone(m.Object)}
		s.interests[i.id], b.objects[i.object] = i, append(b.objects[i.object], i)
	} else if err == nil {
		s.reports = append(s.reports, m.Id)
	}
	return err
}

// remove forgets an interest, unless that is nil.
func (b *board) remove(i *interest) {
	if i == nil {
		return
	}
	delete(i.subscriber.interests, i.id)
	if b.objects[i.object] = slices.DeleteFunc(b.objects[i.object], func(other *interest) bool { return other == i }); len(b.objects[i.object]) == 0 {
		delete(b.objects, i.object)
	}
}

// drop forgets some subscribers, and tells them so.
func (b *board) drop(which func(*subscriber) bool) {
	b.subscribers = slices.DeleteFunc(b.subscribers, func(s *subscriber) bool {
		if !which(s) {
			return false
		}
		for _, i := range s.interests { // in any order, the same is left
			b.remove(i)
		}
		s.interests = nil
		s.release(new(pb.Followed))
		return true
	})
}

func (b *board) clear() {
	b.drop(func(*subscriber) bool { return true })
	b.ledger.Store(nil)
	b.objects = nil
}

// keepBoard is the board's task. It clears the board once this node no longer leads those very hashes.
func (g *group) keepBoard(l *ledger.Ledger, first, last uint64) {
	b, n := &g.board, g.node
	current := func() bool {
		nowFirst, nowLast := l.Range()
		return g.leadsWith(l) && nowFirst == first && nowLast == last
	}
	confirmed := func(reply *pb.Reply) {
		b.mu.Lock()
		defer b.mu.Unlock()
		if reply.Status == pb.Reply_OK && current() {
			for _, s := range b.subscribers {
				s.confirmed = true
				s.flush()
			}
		}
	}
	for due, alive := time.Duration(0), true; alive && host.Sleep(n.ctx, n.Runtime, n.election/3); {
		now := n.Runtime.Elapsed()
		b.mu.Lock()
		b.drop(func(s *subscriber) bool { return now-s.heard > n.feedPatience() })
		if alive = current() && len(b.subscribers) > 0; !alive && b.ledger.Load() == l {
			b.clear()
		}
		b.mu.Unlock()
		if alive && now >= due {
			due = now + n.confirmEvery()
			g.confirm(confirmed)
		}
	}
}
