package node

import (
	"container/list"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/frontend"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/proof"
)

const (
	maxInterests = 1024 // in one Follow
	maxFetching  = 256  // reads under way for one feed
	// followPause comes before anything is followed again, so that no cause, known or not, can make a feed spin.
	followPause = frontend.RetryAfter
)

// feed follows one shard for this node's cohorts. It has a task for as long as it has any.
// If the shard's leader stops confirming that it still commits, the feed ends, and tells its watchers.
type feed struct {
	*group
	wake    host.Signal
	cohorts map[uint64]*cohort

	subscription *subscription
	notYet       time.Duration // after a failed Follow

	unread   []*cohort // have moved
	fetching int

	resting   []*cohort     // were reported as moved, but had not
	restUntil time.Duration // when they are followed again

	asked     list.List     // when each call under way was made, oldest first
	confirmed time.Duration // last
	trouble   *pb.Reply     // the last failure since then, or nil
	outbox    []func()      // for the task to do without the lock
}

// subscription is what one leader has been told. After any failure a new one takes its place.
type subscription struct {
	token, taken      uint64
	add, remove       []uint64 // cohorts' IDs, still to be sent
	changing, waiting bool     // such a Follow is under way
}

// feedPatience is how long a feed may go unconfirmed. It leaves time for an election.
func (n *node) feedPatience() time.Duration { return n.confirmEvery() + 2*n.patience() }

// follow puts a cohort in the feed of its object's shard. The caller holds the lock, as for all of a feed's methods but run.
func (n *node) follow(k *cohort) {
	w, g := &n.watches, n.shardAt(proof.Locate(k.object))
	f := w.feeds[g]
	if f == nil {
		f = &feed{group: g, wake: n.Runtime.NewSignal(), cohorts: map[uint64]*cohort{}, subscription: new(subscription)}
		w.feeds[g] = f
		n.tasks.Go(f.run)
	}
	if len(f.cohorts) == 0 { // nobody has relied on it until now
		f.confirmed, f.trouble = n.Runtime.Elapsed(), nil
	}
	w.lastID++
	k.feed, k.id, k.sent, k.moved = f, w.lastID, false, false
	if s := f.subscription; sparse(len(f.cohorts), len(s.add)) { // watches come and go faster than the leader is told
		s.add = slices.DeleteFunc(s.add, func(id uint64) bool { return f.cohorts[id] == nil })
	}
	f.cohorts[k.id], f.subscription.add = k, append(f.subscription.add, k.id)
	f.wake.Notify()
}

// forget takes a cohort out. The leader hears of that with the next change or confirmation.
func (f *feed) forget(k *cohort) {
	delete(f.cohorts, k.id)
	if k.feed = nil; k.sent && !k.moved {
		f.subscription.remove = append(f.subscription.remove, k.id)
	}
}

func (f *feed) run() {
	n, w := f.node, &f.node.watches
	for alive := true; alive && n.ctx.Err() == nil; {
		w.mu.Lock()
		now := n.Runtime.Elapsed()
		end := f.confirmed + n.feedPatience()
		if oldest := f.asked.Front(); oldest != nil {
			end = min(end, oldest.Value.(time.Duration)+n.feedPatience())
		}
		if alive = now < end; alive {
			f.advance(now)
		} else {
			f.giveUp()
		}
		if now < f.notYet {
			end = f.notYet
		}
		if len(f.resting) > 0 {
			end = min(end, f.restUntil)
		}
		outbox := f.outbox
		f.outbox = nil
		w.mu.Unlock()
		for _, do := range outbox {
			do()
		}
		if alive {
			f.wake.Wait(n.ctx, end-now)
		}
	}
}

// advance makes the calls that are due. A feed without cohorts asks for no confirmation, and so ends.
func (f *feed) advance(now time.Duration) {
	for ; len(f.unread) > 0 && f.fetching < maxFetching; f.unread = f.unread[1:] {
		if k := f.unread[0]; k.feed == f {
			f.fetch(k)
		}
	}
	if now >= f.restUntil {
		for _, k := range f.resting {
			if k.feed == f {
				f.forget(k)
				f.node.follow(k)
			}
		}
		f.resting = nil
	}
	s := f.subscription
	if now < f.notYet {
		return
	}
	if !s.changing && len(s.add)+len(s.remove) > 0 {
		f.change(s)
	}
	if !s.waiting && s.token != 0 && len(f.cohorts) > 0 {
		f.await(s)
	}
}

// ask routes a request. Done runs with the lock, unless the feed has ended.
func (f *feed) ask(request *pb.Request, done func(*pb.Reply)) {
	n, w := f.node, &f.node.watches
	asked := f.asked.PushBack(n.Runtime.Elapsed())
	f.outbox = append(f.outbox, func() {
		n.ask(request, func(reply *pb.Reply) {
			w.mu.Lock()
			defer w.mu.Unlock()
			if f.asked.Remove(asked); w.feeds[f.group] == f {
				done(reply)
				f.wake.Notify()
			}
		})
	})
}

// askLeader sends a Follow. Done runs only if it worked.
func (f *feed) askLeader(s *subscription, follow *pb.Follow, done func(*pb.Followed)) {
	follow.Token = s.token
	f.ask(&pb.Request{Shard: f.Id, Call: &pb.Request_Follow{Follow: follow}}, func(reply *pb.Reply) {
		switch {
		case s != f.subscription:
		case reply.Followed.GetToken() != 0:
			done(reply.Followed)
		default:
			if reply.Status != pb.Reply_OK {
				f.trouble = reply
			}
			f.notYet = f.node.Runtime.Elapsed() + followPause
			f.subscription = &subscription{add: slices.Sorted(maps.Keys(f.cohorts))}
		}
	})
}

// change tells the leader of cohorts that have come and gone.
func (f *feed) change(s *subscription) {
	removed := min(len(s.remove), 8*maxInterests)
	follow := &pb.Follow{Remove: s.remove[:removed:removed]}
	for s.remove = s.remove[removed:]; len(s.add) > 0 && len(follow.Add) < maxInterests; s.add = s.add[1:] {
		if k := f.cohorts[s.add[0]]; k != nil && !k.moved {
			head := k.head.Message()
			k.sent = true
			follow.Add = append(follow.Add, &pb.Follow_Interest{Id: k.id, Object: k.object, Version: head.Version, Hash: head.Hash})
		}
	}
	s.changing = true
	f.askLeader(s, follow, func(followed *pb.Followed) { s.changing, s.token = false, followed.Token })
}

// await waits for the leader's reports.
func (f *feed) await(s *subscription) {
	s.waiting = true
	f.askLeader(s, &pb.Follow{Wait: true, Taken: s.taken}, func(followed *pb.Followed) {
		s.waiting, s.taken = false, s.taken+uint64(len(followed.Moved))
		if followed.Confirmed {
			f.confirmed, f.trouble = f.node.Runtime.Elapsed(), nil
		}
		for _, id := range followed.Moved {
			if k := f.cohorts[id]; k != nil && !k.moved {
				k.moved, f.unread = true, append(f.unread, k)
			}
		}
	})
}

// fetch reads what a cohort has not seen, and answers it.
func (f *feed) fetch(k *cohort) {
	n := f.node
	f.fetching++
	f.ask(n.forWatchers(k.read()), func(reply *pb.Reply) {
		if f.fetching--; k.feed != f {
			return
		}
		if news := k.news(reply); news != nil {
			f.tell(n.watches.end(k), news)
			return
		}
		// It was reported by a shard that doesn't own it, or by a replica that was behind.
		if f.resting = append(f.resting, k); len(f.resting) == 1 {
			f.restUntil = n.Runtime.Elapsed() + followPause
		}
	})
}

// tell answers watchers. A crowd gets a task of its own, so that it holds up no other object.
func (f *feed) tell(watchers []*watcher, news *pb.Reply) {
	const crowd = 64
	if do := func() { tell(watchers, news) }; len(watchers) < crowd {
		f.outbox = append(f.outbox, do)
	} else {
		f.node.tasks.Go(do)
	}
}

// giveUp ends the feed. Its watchers must not go on believing that nothing has changed.
func (f *feed) giveUp() {
	n := f.node
	why := &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: fmt.Sprintf("node %d has lost touch with shard %d", n.ID, f.Id)}
	if f.trouble != nil {
		why.Detail, why.RetryAfterMs = why.Detail+": "+f.trouble.Detail, f.trouble.RetryAfterMs
	}
	var watchers []*watcher
	for _, id := range slices.Sorted(maps.Keys(f.cohorts)) {
		watchers = append(watchers, n.watches.end(f.cohorts[id])...)
	}
	f.tell(watchers, why)
	delete(n.watches.feeds, f.group)
}
