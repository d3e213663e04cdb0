package hosting

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A replica that was removed while it was out of reach has a store that nobody could ask for anything. That stays until
// the shard's members say that they lack nothing, and one has read all of its store since. A node that has been removed from the cluster can't ask them, so it keeps it.

// reviewEvery is how often they are asked, in election time-outs.
const reviewEvery = 10

// leftovers are the stores of replicas that have gone, by name.
type leftovers struct {
	sorting  sync.Mutex // Whoever changes Host.keeper holds this. It is taken before mu.
	mu       sync.Mutex
	unsorted bool              // There is a new one, which is neither doubted nor freed yet.
	doubted  map[string]uint32 // These may be needed by that shard. The map is replaced, and never changed.
	freed    map[string]bool   // These may be deleted.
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

func (l *leftovers) noteUnsorted() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsorted = true
}

func (l *leftovers) needSorting() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.unsorted || len(l.freed) > 0
}

func (l *leftovers) takeFree() (names map[string]bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	names, l.freed, l.unsorted = l.freed, nil, false
	return names
}

// reviewLeftovers frees the stores whose shards are whole, until the node stops.
func (h *Host) reviewLeftovers() {
	for checks := map[string]uint64{}; h.Sleep(reviewEvery * h.Election); {
		m, doubted, asked := h.Map(), h.leftovers.inDoubt(), checks
		if checks = map[string]uint64{}; m.Node(h.ID) == nil || m.Version < h.anchoredAtStart.Load() {
			continue
		}
		for _, name := range slices.Sorted(maps.Keys(doubted)) {
			_, replaced := store.ReplacedStem(name)
			witnesses := replica.Witnesses(m, doubted[name], replaced, h.statusOf)
			if witnesses == nil { // What has been checked so far may be out of date by the time that all are whole.
				continue
			}
			check := cmp.Or(asked[name], host.Random()|1)
			if h.haveChecked(witnesses, check) {
				h.leftovers.free(name)
				h.learned.Notify()
			} else {
				checks[name] = check
			}
		}
	}
}

// haveChecked reports whether all witnesses have done a check, and asks those that have not.
func (h *Host) haveChecked(witnesses []replica.Witness, check uint64) bool {
	all := true
	for _, w := range witnesses {
		if !slices.Contains(w.Store.GetChecks(), check) {
			all = false
			h.askForCheck(w, check)
		}
	}
	return all
}
