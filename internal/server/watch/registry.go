package watch

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Shard is this node's replica of the shard that a Registry is for.
type Shard interface {
	// Ledger returns the replica's state machine.
	Ledger() *ledger.Ledger
	// LeadsWith reports whether the replica leads, and has applied every entry to that very ledger.
	LeadsWith(*ledger.Ledger) bool
	// Confirm commits an entry through this replica.
	Confirm(done func(*pb.Reply))
	// ReadFailed takes over a call for which the store could not be read.
	ReadFailed(*call.Call, error)
}

// maxReports is the most in one answer.
const maxReports = 1 << 16

// Registry is where a shard's leader keeps the other nodes' interests, and its own. It lives in memory, and a
// new leader starts with none. While it has subscribers it also has a goroutine, which now and then commits an
// entry: a leader that was deposed unawares can't, so its silence is not taken for "nothing has changed".
type Registry struct {
	*nodeenv.Env
	shard Shard

	mu          sync.Mutex
	ledger      atomic.Pointer[ledger.Ledger] // The registry has seen its every commit. It is nil unless the goroutine runs.
	subscribers []*subscriber
	objects     map[string][]*interest // Invariant: these are exactly the subscribers' interests.
}

// NewRegistry returns a registry without subscribers.
func NewRegistry(env *nodeenv.Env, shard Shard) *Registry { return &Registry{Env: env, shard: shard} }

type subscriber struct {
	token     uint64
	interests map[uint64]*interest
	reports   []uint64 // These IDs of interests follow those that were taken.
	taken     uint64
	confirmed bool
	waiting   *call.Call
	heard     time.Duration
}

type interest struct {
	subscriber *subscriber
	id         uint64
	object     string
}

// confirmEvery is how often a shard that is watched commits an entry for that alone.
func confirmEvery(env *nodeenv.Env) time.Duration { return 6 * env.Election }

// Committed reports the interests in an object whose head has just moved. The replica's goroutine calls it for every commit.
func (r *Registry) Committed(object string) {
	if r.ledger.Load() == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	interests := r.objects[object]
	if interests == nil {
		return
	}
	delete(r.objects, object)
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

// Serve answers a Follow on the node that leads its shard.
func (r *Registry) Serve(c *call.Call, follow *pb.Follow) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.subscriber(follow.Token)
	switch {
	case s == nil:
		c.Answer(&pb.Reply{Followed: new(pb.Followed)})
	case !follow.Wait:
		for _, id := range follow.Remove {
			r.remove(s.interests[id])
		}
		r.Goroutines.Go(func() { r.addInterests(c, s, follow.Add) })
	case follow.Taken-s.taken > uint64(len(s.reports)): // This is a late copy.
		c.Answer(&pb.Reply{Followed: &pb.Followed{Token: s.token}})
	default:
		s.release(&pb.Followed{Token: s.token})
		s.reports, s.taken = s.reports[follow.Taken-s.taken:], follow.Taken
		s.waiting, s.heard = c, r.Runtime.Elapsed()
		s.flush()
	}
}

// subscriber returns the one with a token, or nil. Token 0 makes a new one.
func (r *Registry) subscriber(token uint64) *subscriber {
	if l := r.shard.Ledger(); r.ledger.Load() != l {
		r.clear()
		r.ledger.Store(l)
		r.objects = map[string][]*interest{}
		first, last := l.Range()
		r.Goroutines.Go(func() { r.run(l, first, last) })
	}
	if token == 0 {
		token = host.Random() | 1
		r.subscribers = append(r.subscribers, &subscriber{token: token, interests: map[uint64]*interest{}, heard: r.Runtime.Elapsed()})
	}
	if at := slices.IndexFunc(r.subscribers, func(s *subscriber) bool { return s.token == token }); at >= 0 {
		return r.subscribers[at]
	}
	return nil
}

// addInterests may wait for the disk. It takes the lock afresh for each, since commits need it too.
func (r *Registry) addInterests(c *call.Call, s *subscriber, add []*pb.Follow_Interest) {
	for _, m := range add {
		if err := r.add(s, m); err != nil {
			r.shard.ReadFailed(c, err)
			return
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	s.flush()
	c.Answer(&pb.Reply{Followed: &pb.Followed{Token: s.token}})
}

// add reads the head under the lock, so a commit either shows in that head or finds the interest.
func (r *Registry) add(s *subscriber, m *pb.Follow_Interest) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if s.interests == nil || s.interests[m.Id] != nil {
		return nil // The subscriber has been dropped, or this is a copy.
	}
	still, err := r.ledger.Load().IsHead(m.Object, proof.Head{Version: proof.Version(m.Version), Hash: proof.HashOf(m.Hash)})
	if still {
		i := &interest{s, m.Id, strings.Clone(m.Object)}
		s.interests[i.id], r.objects[i.object] = i, append(r.objects[i.object], i)
	} else if err == nil {
		s.reports = append(s.reports, m.Id)
	}
	return err
}

// remove forgets an interest, unless that is nil.
func (r *Registry) remove(i *interest) {
	if i == nil {
		return
	}
	delete(i.subscriber.interests, i.id)
	if r.objects[i.object] = slices.DeleteFunc(r.objects[i.object], func(other *interest) bool { return other == i }); len(r.objects[i.object]) == 0 {
		delete(r.objects, i.object)
	}
}

// drop forgets some subscribers, and tells them so.
func (r *Registry) drop(which func(*subscriber) bool) {
	r.subscribers = slices.DeleteFunc(r.subscribers, func(s *subscriber) bool {
		if !which(s) {
			return false
		}
		for _, i := range s.interests { // In any order, the same is left.
			r.remove(i)
		}
		s.interests = nil
		s.release(new(pb.Followed))
		return true
	})
}

func (r *Registry) clear() {
	r.drop(func(*subscriber) bool { return true })
	r.ledger.Store(nil)
	r.objects = nil
}

// run is the registry's goroutine. It clears the registry once this node no longer leads those very hashes.
func (r *Registry) run(l *ledger.Ledger, first, last uint64) {
	current := func() bool {
		nowFirst, nowLast := l.Range()
		return r.shard.LeadsWith(l) && nowFirst == first && nowLast == last
	}
	confirmed := func(reply *pb.Reply) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if reply.Status == pb.Reply_OK && current() {
			for _, s := range r.subscribers {
				s.confirmed = true
				s.flush()
			}
		}
	}
	for due, alive := time.Duration(0), true; alive && r.Sleep(r.Election/3); {
		now := r.Runtime.Elapsed()
		r.mu.Lock()
		r.drop(func(s *subscriber) bool { return now-s.heard > feedTimeout(r.Env) })
		if alive = current() && len(r.subscribers) > 0; !alive && r.ledger.Load() == l {
			r.clear()
		}
		r.mu.Unlock()
		if alive && now >= due {
			due = now + confirmEvery(r.Env)
			r.shard.Confirm(confirmed)
		}
	}
}
