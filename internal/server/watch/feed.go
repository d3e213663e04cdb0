package watch

import (
	"container/list"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const (
	maxInterests = 1024 // This is the limit for one Follow.
	// deliveryTime is a generous estimate of what it takes to write one watcher its answer.
	deliveryTime = 40 * time.Microsecond
	// followPause comes before anything is followed again, so that no cause, known or not, can make a feed spin.
	followPause = call.RetryAfter
)

// feed follows one shard for this node's groups. It has a goroutine for as long as it has any.
// If the shard's leader stops confirming that it still commits, the feed ends, and tells its watchers.
type feed struct {
	hub    *Hub
	shard  uint32
	wake   host.Signal
	groups map[uint64]*group

	subscription *subscription
	notYet       time.Duration // After a failed Follow, none is sent until then.

	queues   map[*Count]*queue // These hold the groups that have moved, and wait for their reads. See reads.go.
	line     []*queue
	fetching int

	resting   []*group      // These were reported as moved, but had not.
	restUntil time.Duration // This is when they are followed again.

	asked     list.List     // This holds the start of each call under way, oldest first.
	confirmed time.Duration // This is when the leader last confirmed that it commits.
	trouble   *pb.Reply     // This is the last failure since then, or nil.
	outbox    []func()      // The goroutine does these once it has released the lock.
}

// subscription is what one leader has been told. After any failure a new one takes its place.
type subscription struct {
	token, taken      uint64
	add, remove       []uint64 // These IDs of groups are still to be sent.
	changing, waiting bool     // Such a Follow is under way.
}

// feedTimeout is how long a feed may go unconfirmed. It leaves time for an election.
func feedTimeout(env *nodeenv.Env) time.Duration { return confirmEvery(env) + 2*env.RouteTimeout() }

// follow puts a group in the feed of its object's shard. The caller holds the lock, as for all of a feed's methods but run.
func (h *Hub) follow(g *group) {
	shard := h.router.ShardAt(proof.Locate(g.object))
	f := h.feeds[shard]
	if f == nil {
		f = &feed{hub: h, shard: shard, wake: h.Runtime.NewSignal(), groups: map[uint64]*group{}, queues: map[*Count]*queue{}, subscription: new(subscription)}
		h.feeds[shard] = f
		h.Goroutines.Go(f.run)
	}
	if len(f.groups) == 0 { // Nobody has relied on it until now.
		f.confirmed, f.trouble = h.Runtime.Elapsed(), nil
	}
	h.lastID++
	g.feed, g.id, g.state = f, h.lastID, groupPending
	if s := f.subscription; sparse(len(f.groups), len(s.add)) { // Watches come and go faster than the leader is told.
		s.add = slices.DeleteFunc(s.add, func(id uint64) bool { return f.groups[id] == nil })
	}
	f.groups[g.id], f.subscription.add = g, append(f.subscription.add, g.id)
	f.wake.Notify()
}

// forget takes a group out. The leader hears of that with the next change or confirmation.
func (f *feed) forget(g *group) {
	delete(f.groups, g.id)
	if g.feed = nil; g.state == groupRegistered {
		f.subscription.remove = append(f.subscription.remove, g.id)
	}
}

func (f *feed) run() {
	h := f.hub
	for alive := true; alive && h.Ctx.Err() == nil; {
		h.mu.Lock()
		now := h.Runtime.Elapsed()
		end := f.confirmed + feedTimeout(h.Env)
		if oldest := f.asked.Front(); oldest != nil {
			end = min(end, oldest.Value.(time.Duration)+feedTimeout(h.Env))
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
		h.mu.Unlock()
		for _, do := range outbox {
			do()
		}
		if alive {
			f.wake.Wait(h.Ctx, end-now)
		}
	}
}

// advance makes the calls that are due. A feed without groups asks for no confirmation, and so ends.
func (f *feed) advance(now time.Duration) {
	f.startReads()
	if now >= f.restUntil {
		for _, g := range f.resting {
			if g.feed == f {
				f.forget(g)
				f.hub.follow(g)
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
	if !s.waiting && s.token != 0 && len(f.groups) > 0 {
		f.await(s)
	}
}

// ask routes a request. Done runs with the lock, unless the feed has ended.
func (f *feed) ask(request *pb.Request, done func(*pb.Reply)) {
	h := f.hub
	asked := f.asked.PushBack(h.Runtime.Elapsed())
	f.outbox = append(f.outbox, func() {
		h.router.Ask(request, func(reply *pb.Reply) {
			h.mu.Lock()
			defer h.mu.Unlock()
			if f.asked.Remove(asked); h.feeds[f.shard] == f {
				done(reply)
				f.wake.Notify()
			}
		})
	})
}

// askLeader sends a Follow. Done runs only if it worked.
func (f *feed) askLeader(s *subscription, follow *pb.Follow, done func(*pb.Followed)) {
	follow.Token = s.token
	f.ask(&pb.Request{Shard: f.shard, Call: &pb.Request_Follow{Follow: follow}}, func(reply *pb.Reply) {
		switch {
		case s != f.subscription:
		case reply.Followed.GetToken() != 0:
			done(reply.Followed)
		default:
			if reply.Status != pb.Reply_OK {
				f.trouble = reply
			}
			f.notYet = f.hub.Runtime.Elapsed() + followPause
			f.subscription = &subscription{add: slices.Sorted(maps.Keys(f.groups))}
		}
	})
}

// change tells the leader of groups that have come and gone.
func (f *feed) change(s *subscription) {
	removed := min(len(s.remove), 8*maxInterests)
	follow := &pb.Follow{Remove: s.remove[:removed:removed]}
	for s.remove = s.remove[removed:]; len(s.add) > 0 && len(follow.Add) < maxInterests; s.add = s.add[1:] {
		if g := f.groups[s.add[0]]; g != nil && g.state < groupQueued {
			head := g.head.Message()
			g.state = groupRegistered
			follow.Add = append(follow.Add, &pb.Follow_Interest{Id: g.id, Object: g.object, Version: head.Version, Hash: head.Hash})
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
			f.confirmed, f.trouble = f.hub.Runtime.Elapsed(), nil
		}
		for _, id := range followed.Moved {
			if g := f.groups[id]; g != nil && g.state < groupQueued {
				g.state = groupQueued
				f.queueRead(g)
			}
		}
	})
}

// fetch reads what a group has not seen, and answers it.
func (f *feed) fetch(q *queue, g *group) {
	h, charge, read := f.hub, q.share.guessFor(g), g.read()
	if q.charged > 0 && g.contents && charge*roomFactor < largeGuess {
		read.GetRead().Room = uint32(charge * roomFactor)
	}
	g.state = groupReading
	f.fetching++
	f.charge(q, charge)
	f.ask(h.forWatchers(read), func(reply *pb.Reply) {
		q.share.guess = max(reply.SizeVT(), q.share.guess/4*3, leastGuess)
		f.charge(q, -charge)
		f.lineUp(q)
		if f.fetching--; g.feed != f {
			return
		}
		if reply.LackedRoom(read.GetRead()) {
			g.large, g.state, q.share.guess = true, groupQueued, max(q.share.guess, largeGuess)
			q.groups = slices.Insert(q.groups, 0, g)
			return
		}
		if news := g.news(reply); news != nil {
			f.tell(h.end(g), news)
			return
		}
		// It was reported by a shard that doesn't own it, or by a replica that was behind.
		if f.resting = append(f.resting, g); len(f.resting) == 1 {
			f.restUntil = h.Runtime.Elapsed() + followPause
		}
	})
}

// tell answers watchers. A crowd gets a goroutine of its own, so that it holds up no other object.
func (f *feed) tell(watchers []*watcher, news *pb.Reply) {
	const crowd = 64
	watchers, nudges := f.hub.nudgeLeases(watchers, news)
	if len(watchers) >= crowd && news.Status == pb.Reply_OK {
		// Reading a watcher's next request costs as much as answering it, and the last in the crowd would wait for both.
		news.RetryAfterMs = uint32((time.Duration(len(watchers)) * deliveryTime).Milliseconds())
	}
	do := func() {
		tell(watchers, news)
		for _, send := range nudges {
			send()
		}
	}
	if len(watchers)+len(nudges) < crowd {
		f.outbox = append(f.outbox, do)
	} else {
		f.hub.Goroutines.Go(do)
	}
}

// giveUp ends the feed. Its watchers must not go on believing that nothing has changed.
func (f *feed) giveUp() {
	h := f.hub
	why := &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: fmt.Sprintf("node %d has lost touch with shard %d", h.ID, f.shard)}
	if f.trouble != nil {
		why.Detail, why.RetryAfterMs = why.Detail+": "+f.trouble.Detail, f.trouble.RetryAfterMs
	}
	var watchers []*watcher
	for _, id := range slices.Sorted(maps.Keys(f.groups)) {
		watchers = append(watchers, h.end(f.groups[id])...)
	}
	f.tell(watchers, why)
	for _, q := range f.queues {
		f.dropQueue(q)
	}
	delete(h.feeds, f.shard)
}

// forWatchers vouches for a read that this node makes for its watchers. It checks each when it passes the answer on.
func (h *Hub) forWatchers(read *pb.Request) *pb.Request {
	read.Checked = h.Access.View().Checked()
	return read
}
