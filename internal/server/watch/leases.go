package watch

import (
	"container/list"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A lease holds the watches of a client that has no connection. The client's read of a head adds a watch to it, and its pings renew it.
// When a head moves, the client gets a nudge, which is an empty datagram, and reads for itself. So a lease shows nobody any news.
//
// Each answer lists the watches that the lease holds, and a client reads again for any that is missing. That makes up for lost nudges.
// It is also all that a client hears of a feed that has failed, since a cluster in trouble has no use for a crowd of reads.
// See journal/watches-by-lease.md.

const (
	// leaseLasts leaves time for a renewal that is late by as long again.
	leaseLasts = 2 * pb.RenewLeaseWithin
	// A lease has room for as many watches again as a client keeps in it, since none is ever withdrawn. The oldest makes way.
	maxWatchesOfLease = 2 * pb.MaxLeased
	// A nudge is sent so many times, with this pause, unless its watch is held again by then.
	nudgeCopies, nudgePause = 3, time.Second
)

type leaseKey struct {
	name string
	id   uint64
}

type lease struct {
	leaseKey
	conn    Conn
	tags    []uint64 // These are the tags of its watches, oldest first. Some may have been answered.
	address frontend.ReturnAddress
	ends    time.Duration
	inOrder *list.Element // This is nil once it has ended.
}

// lessee is what the leases of one name have together.
type lessee struct {
	Count
	leases int
}

// leases belongs to a hub, whose lock guards it.
type leases struct {
	byKey   map[leaseKey]*lease
	lessees map[string]*lessee
	byEnd   list.List // This has each lease, by rising end.
	repeats []nudge   // These are in the order in which they are due.
	tending bool      // A goroutine runs tendLeases. Invariant: it does while there is any lease.
}

// nudge is one that has yet to be sent so many times.
type nudge struct {
	lease  *lease
	tag    uint64
	copies int
	due    time.Duration
}

// Lease serves the stand-in for a watch that has come with a read or a ping, whose reply is OK and about to be sent.
// It returns the tags of the watches that are then held for that client.
func (h *Hub) Lease(c *call.Call, m *pb.Watch) (held []uint64) {
	isRead := c.Request.GetRead() != nil
	h.mu.Lock()
	defer h.mu.Unlock()
	key := leaseKey{c.Caller.Name(), m.Lease}
	l := h.leases.byKey[key]
	head := proof.HeadOf(c.Reply.Head)
	adds := isRead && head.Version == proof.Version(m.Version) && (len(m.Hash) == 0 || head.Hash == proof.HashOf(m.Hash))
	if l == nil && adds {
		l = h.newLease(key)
	}
	if l == nil {
		return nil
	}
	l.address.Follow(c)
	l.ends = h.Runtime.Elapsed() + leaseLasts
	h.leases.byEnd.MoveToBack(l.inOrder)
	l.tags = slices.DeleteFunc(l.tags, func(tag uint64) bool { return l.conn.watches[tag] == nil })
	if adds {
		h.addToLease(l, m.Tag, c.Request.Object, head, c.Reply.Fence.GetEpoch())
	}
	return slices.Clone(l.tags)
}

// newLease returns nil if the node or the name has as many as it may have watches.
func (h *Hub) newLease(key leaseKey) *lease {
	all := &h.leases
	name := all.lessees[key.name]
	if len(all.byKey) >= maxWatches || name != nil && name.leases >= maxWatchesOfName {
		return nil
	}
	key.name = strings.Clone(key.name)
	if name == nil {
		name = new(lessee)
		all.lessees[key.name] = name
	}
	name.leases++
	l := &lease{leaseKey: key}
	l.conn = Conn{lease: l, name: &name.Count}
	l.inOrder = all.byEnd.PushBack(l)
	all.byKey[key] = l
	if !all.tending {
		all.tending = true
		h.Goroutines.Go(h.tendLeases)
	}
	return l
}

// addToLease replaces any watch with the same tag. It adds none beyond the limits of the node and the name.
func (h *Hub) addToLease(l *lease, tag uint64, object string, head proof.Head, epoch uint32) {
	wanted := key{object: object, head: head, newest: true, epoch: epoch}
	former := l.conn.watches[tag]
	if former != nil && former.group.key == wanted {
		return
	}
	if former == nil && len(l.tags) == maxWatchesOfLease {
		former = l.conn.watches[l.tags[0]]
	}
	if former != nil {
		h.withdraw(former)
		l.tags = slices.DeleteFunc(l.tags, func(other uint64) bool { return other == former.tag })
	}
	if l.conn.name.watches < maxWatchesOfName && h.count < maxWatches {
		h.join(&l.conn, tag, wanted)
		l.tags = append(l.tags, tag)
	}
}

// nudgeLeases answers those of some watchers that are leased, and returns the others, with what is to be sent without the lock.
func (h *Hub) nudgeLeases(watchers []*watcher, news *pb.Reply) (connected []*watcher, sends []func()) {
	for _, w := range watchers {
		switch {
		case w.conn.lease == nil:
			connected = append(connected, w)
		case news.Status == pb.Reply_OK:
			sends = h.nudge(sends, nudge{lease: w.conn.lease, tag: w.tag, copies: nudgeCopies})
		}
	}
	return connected, sends
}

// nudge appends the sending of one copy, and has the next one follow.
func (h *Hub) nudge(sends []func(), n nudge) []func() {
	if n.lease.inOrder == nil || n.lease.conn.watches[n.tag] != nil {
		return sends
	}
	send := n.lease.address.Nudge(n.tag)
	if send == nil {
		return sends
	}
	if n.copies > 1 {
		h.leases.repeats = append(h.leases.repeats, nudge{n.lease, n.tag, n.copies - 1, h.Runtime.Elapsed() + nudgePause})
	}
	return append(sends, send)
}

// tendLeases repeats nudges, and ends the leases that have not been renewed, until none is left.
func (h *Hub) tendLeases() {
	for all, more := &h.leases, true; more && h.Sleep(nudgePause/4); {
		var sends []func()
		h.mu.Lock()
		now := h.Runtime.Elapsed()
		for len(all.repeats) > 0 && all.repeats[0].due <= now {
			sends = h.nudge(sends, all.repeats[0])
			all.repeats = all.repeats[1:]
		}
		for all.byEnd.Len() > 0 && all.byEnd.Front().Value.(*lease).ends <= now {
			h.endLease(all.byEnd.Front().Value.(*lease))
		}
		more = all.byEnd.Len() > 0
		if !more {
			all.tending, all.repeats = false, nil
		}
		h.mu.Unlock()
		for _, send := range sends {
			send()
		}
	}
}

func (h *Hub) endLease(l *lease) {
	all := &h.leases
	h.withdrawAll(&l.conn)
	all.byEnd.Remove(l.inOrder)
	l.inOrder = nil
	delete(all.byKey, l.leaseKey)
	name := all.lessees[l.name]
	name.leases--
	if name.leases == 0 {
		delete(all.lessees, l.name)
	}
}
