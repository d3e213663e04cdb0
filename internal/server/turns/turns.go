// Package turns makes the writers of a busy object go one after another, first come, first served.
//
// Without turns the nearest writer always wins, since the head has moved again before a distant one can answer a refusal.
// So a writer that loses a race gets a turn: the leader holds back the object's other commits and Opens until that writer
// has tried again. They wait in a queue, and each then goes to the log. One that is refused there keeps its turn for its next try.
// No client has to ask for any of this, but an Update can have its read wait in the queue, which saves it an attempt.
// An object on which nobody has lost a race has no queue.
//
// Turns only delay requests on their way to the log, where the verdict table decides as ever. So they live in
// the leader's memory alone, and losing them costs a writer an attempt at most.
//
// A node has one Table, which any goroutine may use. queue.go has the rules for one object, and clock.go times a turn.
package turns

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
)

const (
	// tick is how late the table may notice that a turn has lapsed, or that an object has another leader.
	tick = 10 * time.Millisecond
	// writerWeight is about the memory of a writer and its queue, beside its calls.
	writerWeight = 512
	// These divide the node's byte budget. A name's part leaves its connection the credit to send the try that a queue waits for.
	nodeDivisor, nameDivisor, adminDivisor = 16, 256, 32
)

// Router is the way to the shards.
type Router interface {
	// LeadsObject reports whether this node leads an object's shard.
	LeadsObject(object string) bool
	// Resubmit takes over calls that have waited, and sends them on their way in order.
	Resubmit([]*call.Call)
}

// Table has the queues of all the objects that a node leads.
type Table struct {
	*nodeenv.Env
	budget   int
	router   Router
	released *host.Mailbox[*call.Call] // These calls have their turn, or no queue any more.
	busy     atomic.Bool               // Invariant: this is set if there is any queue.

	mu            sync.Mutex
	byObject      map[string]*waitQueue
	queues        []*waitQueue   // These are in the order of their making. Those that have ended stay until the next tick.
	weights       map[string]int // This is the weight of each name's writers and calls.
	weight        int            // Invariant: this is the sum of weights.
	given, lapsed uint64
}

// New returns an empty table. Budget is the bytes that the node may hold for its clients.
func New(env *nodeenv.Env, budget int, router Router) *Table {
	return &Table{
		Env: env, budget: budget, router: router, released: host.NewMailbox[*call.Call](env.Runtime),
		byObject: map[string]*waitQueue{}, weights: map[string]int{},
	}
}

// Enter reports whether a call may go on to the log. If not, the table has taken it over.
// The call may end its writer's turn. The caller must then admit the next calls right behind it.
func (t *Table) Enter(c *call.Call) (proceed bool, next []*call.Call) {
	if t.busy.Load() && len(c.Request.Abandoned) > 0 && c.Request.GetPrepare() != nil {
		return true, t.abandon(c.Request)
	}
	if t.busy.Load() && c.Request.GetPrepare().GetTransferring() {
		t.extend(c.Request)
	}
	if !t.busy.Load() || !contends(c.Request) {
		return true, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch q := t.byObject[c.Request.Object]; {
	case q == nil:
	case q.holder.sent(c.Request):
		if q.sureToWin(c.Request) && len(q.waiting) > 0 {
			next = t.passOn(q)
		}
	case !t.hasRoom(c):
		c.Busy("too many writes are waiting for their turns")
		return false, nil
	default:
		t.hold(q, c)
		return false, nil
	}
	return true, next
}

// Decided takes the result of each call that this node has proposed, before the call is answered.
func (t *Table) Decided(c *call.Call, result *ledger.Result) {
	lost := mustTryAgain(c.Request, result)
	if !lost && (!t.busy.Load() || !contends(c.Request) && !givesUp(c.Request)) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	q := t.byObject[c.Request.Object]
	if q == nil && lost && t.hasRoom(c) && !c.Replier.Gone() { // Otherwise its writer would never hear of the turn.
		q = t.startQueue(c)
	}
	if q == nil || !q.holder.sent(c.Request) {
		return
	}
	now := t.Runtime.Elapsed()
	if q.restartClock(c, now); !q.keepsTurn(c.Request, result, now) {
		t.released.Put(t.passOn(q)...)
	}
}

// TurnAway takes a call that has been refused on its way to the log, before it is answered. Its writer's turn ends,
// since no next try will come soon.
func (t *Table) TurnAway(c *call.Call) {
	t.Decided(c, &ledger.Result{Status: pb.Reply_INVALID})
}

// HasLine reports whether an object's writers are taking turns.
func (t *Table) HasLine(object string) bool {
	if !t.busy.Load() {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byObject[object] != nil
}

// DescribeMetrics adds the counts of turns to a node's metrics.
func (t *Table) DescribeMetrics(m *pb.NodeFigures) {
	t.mu.Lock()
	defer t.mu.Unlock()
	m.Turns, m.LapsedTurns = t.given, t.lapsed
}

// run resubmits calls once they have waited, and ends the turns that lapse, from the first turn until the node stops.
func (t *Table) run() {
	for due := time.Duration(0); t.Ctx.Err() == nil; t.router.Resubmit(t.released.Take()) {
		if !t.busy.Load() {
			t.released.Wait(t.Ctx, host.Forever)
		} else if now := t.Runtime.Elapsed(); now < due {
			t.released.Wait(t.Ctx, due-now)
		} else {
			t.review(now)
			due = now + tick
		}
	}
}

// review ends the turns that have lapsed, and the queues of objects that this node no longer leads.
func (t *Table) review(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.queues = slices.DeleteFunc(t.queues, func(q *waitQueue) bool {
		switch {
		case q.holder == nil:
		case !t.router.LeadsObject(q.object):
			for q.holder != nil {
				t.released.Put(t.passOn(q)...)
			}
		case q.awaited != nil && q.holder.presumedGone: // No answer would keep its turn, and a slow log must not let the queue grow.
			t.released.Put(t.passOn(q)...)
		case q.ranOut(now):
			t.lapsed++
			q.noteLapse()
			t.released.Put(t.passOn(q)...)
		}
		return q.holder == nil
	})
	t.busy.Store(len(t.queues) > 0)
}

// startQueue gives a turn to the first writer that has lost a race on its object.
func (t *Table) startQueue(c *call.Call) *waitQueue {
	now := t.Runtime.Elapsed()
	q := &waitQueue{object: strings.Clone(c.Request.Object), holder: t.newWriter(c.Request), turn: turn{began: now}}
	t.byObject[q.object], t.queues = q, append(t.queues, q)
	if t.given++; t.given == 1 {
		t.Goroutines.Go(t.run)
	}
	if !t.busy.Swap(true) {
		t.released.Notify()
	}
	return q
}

// hold puts a call in the queue. A writer that is waiting already keeps its place.
func (t *Table) hold(q *waitQueue, c *call.Call) {
	at := slices.IndexFunc(q.waiting, func(w *writer) bool { return w.sent(c.Request) })
	if at < 0 {
		at, q.waiting = len(q.waiting), append(q.waiting, t.newWriter(c.Request))
	}
	w := q.waiting[at]
	w.calls, w.presumedGone = append(w.calls, c), false
	t.charge(w.name, c.Weight())
}

// passOn ends a turn, and returns the calls of the writer that has the next. If nobody waits, the queue ends.
func (t *Table) passOn(q *waitQueue) (calls []*call.Call) {
	now := t.Runtime.Elapsed()
	for len(calls) == 0 {
		t.charge(q.holder.name, -writerWeight)
		if q.advance(now); q.holder == nil {
			delete(t.byObject, q.object)
			return nil
		}
		for _, c := range q.holder.calls {
			if t.charge(q.holder.name, -c.Weight()); c.SeeksLeader() {
				c.Deadline = now + t.RouteTimeout() // It has not been looking for a leader meanwhile.
			}
		}
		calls = q.holder.takeLiveCalls(now, q.expectedLogTime(now))
	}
	t.given++
	return calls
}

func (t *Table) newWriter(request *pb.Request) *writer {
	w := &writer{name: strings.Clone(request.Caller), id: idOf(request)}
	t.charge(w.name, writerWeight)
	return w
}

func (t *Table) hasRoom(c *call.Call) bool {
	divisor := nameDivisor
	if c.Caller.IsAdmin() {
		divisor = adminDivisor
	}
	return t.weight <= t.budget/nodeDivisor && t.weights[c.Caller.Name()] <= t.budget/divisor
}

func (t *Table) charge(name string, weight int) {
	t.weight += weight
	if t.weights[name] += weight; t.weights[name] == 0 {
		delete(t.weights, name)
	}
}
