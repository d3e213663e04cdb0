package session

import (
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/watch"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A certificate's name gets only a share of a node's connections and watches, so that no holder can shut
// the others out. A node can't tell a dead connection from an idle one for minutes. So a name at its limit is never
// refused a connection: it loses the one that has been quiet for longest.

const (
	// maxConnectionsOfName bounds the memory of one name's connections, however many files the node may open.
	maxConnectionsOfName = 4096
	// A revoked certificate may have a few connections, each just long enough to ask and be denied over a slow link.
	maxRevokedConnections = 8
	revokedGrace          = 1500 * time.Millisecond
	// A connection that has been quiet for deadAfter gives way to a watch of its name that finds no room.
	deadAfter = 3 * time.Second
)

// quotas has an entry for each name that is connected. The zero value is ready.
type quotas struct {
	mu     sync.Mutex // This may be taken under the lock of the watch.Hub.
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
	clients    []*Session    // These are guarded by quotas.mu.
	nextSearch time.Duration // No dead watcher is sought until then. It is guarded by quotas.mu.
	watches    watch.Count
}

// enter counts a new connection against its name, and returns the way to undo that.
func (s *Set) enter(c *Session) (leave func()) {
	key := quotaKey{c.Who.Role, c.Who.Name, c.Revoked()}
	if key.revoked {
		s.Runtime.Go(func() {
			s.Runtime.NewSignal().Wait(s.Ctx, revokedGrace)
			c.conn.Close()
		})
	}
	c.heard.Store(int64(s.Runtime.Elapsed()))
	s.quotas.add(key, c, connectionLimit(key, s.listener.ClientSlots()))
	return func() { s.quotas.remove(key, c) }
}

func connectionLimit(key quotaKey, slots int) int {
	switch {
	case key.revoked:
		return maxRevokedConnections
	case key.role == pki.Admin || key.role == pki.Node: // A benchmark makes all its connections as the admin.
		return max(slots/2, 1)
	}
	return min(max(slots/8, 1), maxConnectionsOfName)
}

func (all *quotas) add(key quotaKey, c *Session, limit int) {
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
		evicted := q.quietest(func(*Session) bool { return true })
		evicted.dismiss()
		q.forget(evicted)
	}
	c.quota, c.Watches = q, watch.NewConn(c, &q.watches)
	q.clients = append(q.clients, c)
}

func (all *quotas) remove(key quotaKey, c *Session) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if c.quota.forget(c); len(c.quota.clients) == 0 && all.byName[key] == c.quota {
		delete(all.byName, key)
	}
}

// count returns the number of a name's connections.
func (all *quotas) count(key quotaKey) int {
	all.mu.Lock()
	defer all.mu.Unlock()
	if q := all.byName[key]; q != nil {
		return len(q.clients)
	}
	return 0
}

// numbered returns a name's connection with a number, or nil.
func (all *quotas) numbered(key quotaKey, number uint64) *Session {
	all.mu.Lock()
	defer all.mu.Unlock()
	if q := all.byName[key]; q != nil {
		if i := slices.IndexFunc(q.clients, func(c *Session) bool { return c.number == number }); i >= 0 {
			return q.clients[i]
		}
	}
	return nil
}

func (q *quota) forget(c *Session) {
	if i := slices.Index(q.clients, c); i >= 0 {
		q.clients = slices.Delete(q.clients, i, i+1)
	}
}

// quietest returns the eligible connection whose last request is longest ago, or nil.
func (q *quota) quietest(eligible func(*Session) bool) (found *Session) {
	for _, c := range q.clients {
		if eligible(c) && (found == nil || c.heard.Load() < found.heard.Load()) {
			found = c
		}
	}
	return found
}

// CloseDeadSibling implements watch.Client.
func (c *Session) CloseDeadSibling() *watch.Conn {
	dead := c.all.quotas.deadWatcher(c, c.all.Runtime.Elapsed())
	if dead == nil {
		return nil
	}
	dead.dismiss()
	return &dead.Watches
}

// deadWatcher returns another connection of a client's name that holds watches and seems to be dead, or nil.
// The caller holds the lock of the watches, so a search that finds none is not repeated at once.
func (all *quotas) deadWatcher(beside *Session, now time.Duration) *Session {
	all.mu.Lock()
	defer all.mu.Unlock()
	q := beside.quota
	if now < q.nextSearch {
		return nil
	}
	dead := q.quietest(func(c *Session) bool {
		return c != beside && c.Watches.Watching() && now-time.Duration(c.heard.Load()) > deadAfter
	})
	if dead == nil {
		q.nextSearch = now + deadAfter/10
	}
	return dead
}
