package hosting

import (
	"maps"
	"slices"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/replica"
)

// A replica that was removed while it was out of reach has a store that nobody could ask for anything. That stays until
// the shard's members say that they lack nothing. A node that has been removed from the cluster can't ask them, so it keeps it.

// reviewEvery is how often they are asked, in election time-outs.
const reviewEvery = 10

// leftovers are the stores of replicas that have gone, by name.
type leftovers struct {
	mu      sync.Mutex
	doubted map[string]uint32 // These may be needed by that shard. The map is replaced, and never changed.
	freed   map[string]bool   // These may be deleted.
}

func (l *leftovers) doubt(stores map[string]uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.doubted = stores
}

func (l *leftovers) inDoubt() map[string]uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.doubted
}

func (l *leftovers) free(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.freed == nil {
		l.freed = map[string]bool{}
	}
	l.freed[name] = true
}

func (l *leftovers) anyFree() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.freed) > 0
}

func (l *leftovers) takeFree() (names map[string]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	names, l.freed = l.freed, nil
	return names
}

// reviewLeftovers frees the stores whose shards are whole, until the node stops.
func (h *Host) reviewLeftovers() {
	for h.Sleep(reviewEvery * h.Election) {
		m, doubted := h.Map(), h.leftovers.inDoubt()
		for _, name := range slices.Sorted(maps.Keys(doubted)) {
			if m.Node(h.ID) != nil && replica.Superfluous(m, doubted[name], h.statusOf) {
				h.leftovers.free(name)
				h.learned.Notify()
			}
		}
	}
}
