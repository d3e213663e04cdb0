// Package quota keeps one client from filling a shard's disk. It limits the client's live bytes, and its growth in a day.
//
// A leader checks both before the log, so a refusal is never a verdict and replicas apply entries as ever. Live bytes
// follow from the store's heads. Growth is an allowance that refills steadily, and that leaders pass on through the log (logged.go). So neither runs out with age.
// Only a disk does. Under the default growth, its last eighth is therefore for the clients that have sent least.
//
// A node has one Limits, and a Meter for each shard. Any goroutine may use them.
package quota

import (
	"fmt"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/dustin/go-humanize"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const (
	day = 24 * time.Hour
	// recordSize is about what a verdict takes on disk, beside its request.
	recordSize = 200
	// A client without allowance may still end its doubts and delete: one call in each slowPace, and slowBurst of them at once.
	slowPace, slowBurst = 20 * time.Millisecond, 100
	// A call that is larger than slowSize, as evidence is, takes longer in proportion.
	slowSize = 512
	// Those calls have a day's allowance of their own, which is the client's growth, or minOverdraft if that is more.
	minOverdraft = 64 << 20
	// A client that is crowding the disk has only this much for those calls.
	crowdingOverdraft = 1 << 20
	// leastCeiling is a total that never counts as crowding.
	leastCeiling = 64 << 20
	// minSweep is the fewest accounts that are worth a search for those that can be forgotten.
	minSweep = 4096
)

// ExceededError is why a commit is turned away.
type ExceededError struct{ detail string }

func (e *ExceededError) Error() string { return e.detail }

// SlowedError says when a client that has no allowance left may make its next small call.
type SlowedError struct {
	ExceededError
	Wait time.Duration
}

// Limits finds each client's quota. The zero value is ready.
type Limits struct{ latest atomic.Pointer[limits] }

// limits are the quotas of one map, on a disk of one size.
type limits struct {
	from     *pb.ClusterMap
	disk     int64
	general  pb.Quota
	byName   map[string]pb.Quota
	replicas int64 // The node has so many shards, and at least one.
}

// Of returns a client's quota on a node.
func (q *Limits) Of(name string, m *pb.ClusterMap, node uint32, disk int64) pb.Quota {
	known := q.on(m, node, disk)
	return known.byName[name].Or(known.general)
}

// Ceiling returns the total above which a client is crowding a node's disk, on which commits may use spare more bytes. It is 0 if there is none.
// The ceiling falls with that space, so the largest writers are refused first, and one alone leaves a ninth of the disk to the others.
func (q *Limits) Ceiling(name string, m *pb.ClusterMap, node uint32, disk, spare int64) int64 {
	if spare >= disk/8 {
		return 0
	}
	known := q.on(m, node, disk)
	if known.byName[name].Or(known.byName[""]).Growth != 0 { // An admin has said what this client may send.
		return 0
	}
	return max(8*spare/known.replicas, leastCeiling)
}

func (q *Limits) on(m *pb.ClusterMap, node uint32, disk int64) *limits {
	known := q.latest.Load()
	if known == nil || known.from != m || known.disk != disk {
		byName := m.Quotas()
		known = &limits{m, disk, byName[""].Or(m.DefaultQuota(node, disk)), byName, m.ShardsOn(node)}
		q.latest.Store(known)
	}
	return known
}

// Heads knows the live bytes on a shard, as store.LiveAbove does.
type Heads interface {
	LiveAbove(limit int64, author, object string, size int) (live int64, above bool)
}

// Write is a client's request that would take space on a shard.
type Write struct {
	Client, Object string
	Size           int    // This is the size that it would have in the log without compression.
	Call           uint64 // This is a hash that every try of one small call shares.
	Quota          pb.Quota
	Ceiling        int64 // This is Limits.Ceiling.
	Now            time.Duration
}

// Meter has the allowances of one shard's clients.
type Meter struct {
	Shard uint32

	mu       sync.Mutex
	accounts map[uint64]account // These are keyed by a hash of the name. One that owes nothing may be missing.
	sweepAt  int
}

// account is how much of its allowance a client has used.
type account struct {
	used, perDay float64
	overdrawn    float64       // Its small calls have taken this much beyond the allowance.
	at           time.Duration // Used was right at this time.
	slowedUntil  time.Duration // Its small calls so far have been paid for by then.
	queue        waitQueue
	unlogged     float64 // It has been charged this much since its growth was last logged.
	// total is all that it has been charged, and loggedTotal what the log last said of that. No retention lowers them.
	total, loggedTotal float64
	crowding           bool // Its total was above the ceiling at its last call.
}

func (a account) overdraft() float64 {
	if a.crowding {
		return crowdingOverdraft
	}
	return max(a.perDay, minOverdraft)
}

func (a account) refilled(now time.Duration) account {
	if now > a.at {
		a.overdrawn = max(a.overdrawn-a.overdraft()*float64(now-a.at)/float64(day), 0)
		a.used, a.at = max(a.used-a.perDay*float64(now-a.at)/float64(day), 0), now
		a.unlogged = min(a.unlogged, a.used+a.overdrawn)
	}
	return a
}

// AdmitCommit charges a commit to its client, or returns an *ExceededError.
func (m *Meter) AdmitCommit(w Write, heads Heads) error {
	if live, above := heads.LiveAbove(w.Quota.Live, w.Client, w.Object, w.Size); above {
		return &ExceededError{fmt.Sprintf(
			"%s has %s of live bytes on shard %d, and this commit would take it over the limit of %s: delete objects, or have an admin raise it with `ledgerlock quota --live`",
			w.Client, size(live), m.Shard, size(w.Quota.Live))}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.charge(w) {
		return nil
	}
	if m.accounts[xxhash.Sum64String(w.Client)].crowding {
		return &ExceededError{m.describeGrowth(w) + ": have an admin make space, or set its limit with `ledgerlock quota --growth`"}
	}
	return &ExceededError{m.describeGrowth(w) + ": wait, or have an admin raise it with `ledgerlock quota --growth`"}
}

// AdmitSmall charges a request that stores no contents to its client, or returns a *SlowedError.
func (m *Meter) AdmitSmall(w Write) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	fits := m.charge(w)
	key := xxhash.Sum64String(w.Client)
	a := m.accounts[key]
	var wait time.Duration
	if !fits {
		wait = a.overdraw(w)
	}
	if wait <= 0 {
		a.queue.leave(w.Call)
	}
	if m.accounts[key] = a; wait > 0 {
		return &SlowedError{ExceededError{m.describeGrowth(w) + ", so its calls are slowed"}, wait}
	}
	return nil
}

// overdraw takes a small call from the overdraft, or returns how long it must wait.
func (a *account) overdraw(w Write) (wait time.Duration) {
	cost := float64(w.Size + recordSize)
	slowedUntil := max(a.slowedUntil, w.Now) + slowPace*time.Duration(max(w.Size, slowSize))/slowSize
	overdrawn := min(a.overdrawn, a.overdraft()) + cost
	if overdrawn > a.overdraft() || len(a.queue) > 0 {
		lacking := overdrawn + a.queue.join(w.Call, cost, w.Now) - a.overdraft()
		wait = min(time.Duration(math.Ceil(max(lacking, 0)/a.overdraft()*float64(day))), maxPause)
	}
	if wait = max(wait, slowedUntil-w.Now-slowBurst*slowPace); wait <= 0 {
		a.slowedUntil, a.overdrawn, a.unlogged, a.total = slowedUntil, overdrawn, a.unlogged+cost, a.total+cost
	}
	return wait
}

// charge takes a write from its client's allowance, unless that is too small.
func (m *Meter) charge(w Write) bool {
	if len(m.accounts) >= m.sweepAt {
		m.sweep(w.Now)
	}
	key, cost := xxhash.Sum64String(w.Client), float64(w.Size+recordSize)
	a := m.accounts[key].refilled(w.Now)
	a.perDay = float64(w.Quota.Growth)
	// A limit that has been lowered is used up for a day at most.
	a.used = min(a.used, a.perDay)
	a.crowding = w.Ceiling > 0 && a.total > float64(w.Ceiling)
	fits := a.used+cost <= a.perDay && !a.crowding
	if fits {
		a.used, a.unlogged, a.total = a.used+cost, a.unlogged+cost, a.total+cost
	}
	m.accounts[key] = a
	return fits
}

func (m *Meter) sweep(now time.Duration) {
	if m.accounts == nil {
		m.accounts = map[uint64]account{}
	}
	maps.DeleteFunc(m.accounts, func(_ uint64, a account) bool {
		a = a.refilled(now)
		return a.used == 0 && a.overdrawn == 0 && a.slowedUntil <= now && a.loggedTotal == 0
	})
	m.sweepAt = max(2*len(m.accounts), minSweep)
}

func (m *Meter) describeGrowth(w Write) string {
	if a := m.accounts[xxhash.Sum64String(w.Client)]; a.crowding {
		return fmt.Sprintf("%s has sent %s to shard %d in all, which is more than the default growth limit allows on a disk that is nearly full", w.Client, size(int64(a.total)), m.Shard)
	}
	return fmt.Sprintf("%s has reached its growth limit of %s a day on shard %d", w.Client, size(w.Quota.Growth), m.Shard)
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }
