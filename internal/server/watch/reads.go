package watch

import "slices"

// A group's read is the node's own call, so the byte budget doesn't see it. It is charged here to the name of one of its
// watchers, at about the size of that name's latest replies, and a feed serves the names in turn.
//
// Whatever is charged, each feed may have one read under way, and each name one in a feed that has room.
// So a shard that doesn't answer stops no other.

const (
	maxFetching = 256 // This many reads may be under way for one feed.
	// These bound the charges of the reads under way, in bytes.
	maxChargeOfName, maxCharge = 4 << 20, 64 << 20
	// A read is charged firstGuess until its name has had a reply, and never less than leastGuess.
	firstGuess, leastGuess = 256 << 10, 32 << 10
	// The guess may be far too low. So a read that starts beside others of its queue has room for only roomFactor times
	// its charge. If its contents don't fit, it is made again for largeGuess, with no such limit.
	roomFactor, largeGuess = 4, 1 << 20
)

// share is one name's part of a hub's reads. It lasts while the name has a queue in any feed.
type share struct{ charged, guess, queues int }

func (s *share) guessFor(g *group) int {
	if g.large {
		return max(s.guess, largeGuess)
	}
	return s.guess
}

// queue is the groups that wait for their reads in one feed, at the expense of one name.
type queue struct {
	name    *Count
	share   *share
	groups  []*group // Some may have ended, or have been read for another name.
	charged int      // This is for the queue's own reads under way.
	inLine  bool     // It is in its feed's line. Otherwise one of its reads is under way, whose end will put it there.
}

// unread reports whether a group waits for its read in this feed.
func (f *feed) unread(g *group) bool { return g.feed == f && g.state == groupQueued }

// queueRead has a group that has moved wait in the shortest queue that any of its watchers has.
func (f *feed) queueRead(g *group) {
	name := g.watchers[0].conn.name
	for _, w := range g.watchers {
		if f.queued(name) == 0 {
			break
		}
		if f.queued(w.conn.name) < f.queued(name) {
			name = w.conn.name
		}
	}
	f.queueFor(name, g)
}

// hurry keeps a name that has just joined a group from waiting in another's queue.
func (f *feed) hurry(name *Count, g *group) {
	if f.unread(g) && f.queued(name) == 0 {
		f.queueFor(name, g)
		f.wake.Notify()
	}
}

func (f *feed) queued(name *Count) int {
	if q := f.queues[name]; q != nil {
		return len(q.groups)
	}
	return 0
}

func (f *feed) queueFor(name *Count, g *group) {
	h, q := f.hub, f.queues[name]
	if q == nil {
		if h.shares[name] == nil {
			h.shares[name] = &share{guess: firstGuess}
		}
		q = &queue{name: name, share: h.shares[name]}
		q.share.queues++
		f.queues[name] = q
	}
	if len(q.groups) == cap(q.groups) { // Watches may come and go faster than they are read.
		q.groups = slices.DeleteFunc(q.groups, func(g *group) bool { return !f.unread(g) })
		q.groups = slices.Grow(q.groups, len(q.groups))
	}
	q.groups = append(q.groups, g)
	f.lineUp(q)
}

func (f *feed) lineUp(q *queue) {
	if !q.inLine {
		q.inLine, f.line = true, append(f.line, q)
	}
}

// startReads starts a read for each name in turn, while there is room.
func (f *feed) startReads() {
	for len(f.line) > 0 && (f.fetching == 0 || f.fetching < maxFetching && f.hub.charged < maxCharge) {
		q := f.line[0]
		f.line, q.inLine = f.line[1:], false
		for len(q.groups) > 0 && !f.unread(q.groups[0]) {
			q.groups = q.groups[1:]
		}
		switch {
		case len(q.groups) == 0 && q.charged == 0:
			f.dropQueue(q)
		case len(q.groups) > 0 && (q.charged == 0 || q.share.charged+q.share.guessFor(q.groups[0]) <= maxChargeOfName):
			f.fetch(q, q.groups[0])
			q.groups = q.groups[1:]
			f.lineUp(q)
		}
	}
}

// charge adds bytes to a queue's reads under way, or takes them off.
func (f *feed) charge(q *queue, bytes int) {
	q.charged += bytes
	q.share.charged += bytes
	f.hub.charged += bytes
}

// dropQueue forgets a queue, with whatever it is charged.
func (f *feed) dropQueue(q *queue) {
	f.charge(q, -q.charged)
	delete(f.queues, q.name)
	if q.share.queues--; q.share.queues == 0 {
		delete(f.hub.shares, q.name)
	}
}
