package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/pki"
)

// A certificate's name gets only a share of a node's connections, watches and listings, so that no holder can shut
// the others out. A node can't tell a dead connection from an idle one for minutes. So a name at its limit is never
// refused a connection: it loses the one that has been quiet for longest.

const (
	// maxConnectionsOfName bounds the memory of one name's connections, however many files the node may open.
	maxConnectionsOfName = 4096
	// A revoked certificate may have a few connections, each just long enough to ask and be denied over a slow link.
	maxRevokedConnections = 8
	revokedGrace          = 1500 * time.Millisecond
	// maxListsOfName is ample, since a listing asks for one page at a time.
	maxListsOfName = maxLists / 8
	// A connection that has been quiet for deadAfter gives way to a watch of its name that finds no room.
	deadAfter = 3 * time.Second
)

// quotas has an entry for each name that is connected. The zero value is ready.
type quotas struct {
	mu     sync.Mutex // may be taken under the lock of the watches
	byName map[quotaKey]*quota
}

// quotaKey keeps a revoked certificate from closing the connections of its name's successor.
type quotaKey struct {
	role    pki.Role
	name    string
	revoked bool
}

// quota is what one name holds.
type quota struct {
	clients    []*client     // guarded by quotas.mu
	nextSearch time.Duration // for a dead watcher; guarded by quotas.mu
	watches    int           // guarded by the lock of the watches
	lists      atomic.Int64
}

// enter counts a new connection against its name, and returns the way to undo that.
func (n *node) enter(c *client) (leave func()) {
	key := quotaKey{c.who.Role, c.who.Name, revoked(n.Map(), &c.who)}
	if key.revoked {
		n.Runtime.Go(func() {
			n.Runtime.NewSignal().Wait(n.ctx, revokedGrace)
			c.conn.Close()
		})
	}
	c.heard.Store(int64(n.Runtime.Elapsed()))
	n.quotas.add(key, c, connectionLimit(key, n.Listener.ClientSlots()))
	return func() { n.quotas.remove(key, c) }
}

func connectionLimit(key quotaKey, slots int) int {
	switch {
	case key.revoked:
		return maxRevokedConnections
	case key.role == pki.Admin || key.role == pki.Node: // a benchmark makes all its connections as the admin
		return max(slots/2, 1)
	}
	return min(max(slots/8, 1), maxConnectionsOfName)
}

func (all *quotas) add(key quotaKey, c *client, limit int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byName == nil {
		all.byName = map[quotaKey]*quota{}
	}
	if all.byName[key] == nil {
		all.byName[key] = new(quota)
	}
	q := all.byName[key]
	if len(q.clients) >= limit {
		evicted := q.quietest(func(*client) bool { return true })
		evicted.conn.Close()
		q.forget(evicted)
	}
	c.quota, q.clients = q, append(q.clients, c)
}

func (all *quotas) remove(key quotaKey, c *client) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if c.quota.forget(c); len(c.quota.clients) == 0 && all.byName[key] == c.quota {
		delete(all.byName, key)
	}
}

func (q *quota) forget(c *client) {
	if i := slices.Index(q.clients, c); i >= 0 {
		q.clients = slices.Delete(q.clients, i, i+1)
	}
}

// quietest returns the eligible connection whose last request is longest ago, or nil.
func (q *quota) quietest(eligible func(*client) bool) (found *client) {
	for _, c := range q.clients {
		if eligible(c) && (found == nil || c.heard.Load() < found.heard.Load()) {
			found = c
		}
	}
	return found
}

// deadWatcher returns another connection of a client's name that holds watches and seems to be dead, or nil.
// The caller holds the lock of the watches, so a search that finds none is not repeated at once.
func (all *quotas) deadWatcher(beside *client, now time.Duration) *client {
	all.mu.Lock()
	defer all.mu.Unlock()
	q := beside.quota
	if now < q.nextSearch {
		return nil
	}
	dead := q.quietest(func(c *client) bool {
		return c != beside && len(c.watches) > 0 && now-time.Duration(c.heard.Load()) > deadAfter
	})
	if dead == nil {
		q.nextSearch = now + deadAfter/10
	}
	return dead
}

// admitList counts a listing against the caller's name until it is answered, or else answers it.
func (c *client) admitList(call *call) bool {
	if call.Request.GetList() == nil || c.who.Role == pki.Admin || c.who.Role == pki.Node {
		return true
	}
	if call.Listing = true; c.quota.lists.Add(1) > maxListsOfName {
		call.Busy("too many listings of this name are under way")
		return false
	}
	return true
}
