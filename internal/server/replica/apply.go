package replica

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The member applies entries itself for as long as that needs only memory, as it does for new commits. At the first
// request that may read the disk, another goroutine takes over the rest of that entry, and later entries wait for it.
// The member meanwhile goes on writing, acknowledging and voting, so a cold store holds up no quorum.
//
// When a read turns out slow, that goroutine makes the reads of all waiting requests at once, before it applies any more.
// Requests are still applied one at a time and in the log's order, so no answer depends on any of this.

// ErrNeedsDisk is how a Machine stops partway through an entry, after Entry.MayRead has said no.
var ErrNeedsDisk = errors.New("the rest of the entry must be applied by a task that may wait")

// MayRead reports whether the machine may go on to a request that may read the disk. It is given what is left of the entry,
// that request included.
func (e *Entry) MayRead(requests []store.Request, calls []Call) bool {
	if e.Requests, e.Calls = requests, calls; e.Resumed() {
		e.beforeRead()
	}
	return e.Resumed()
}

// Resumed reports whether this is the rest of an entry that the machine has begun.
func (e *Entry) Resumed() bool { return e.beforeRead != nil }

const (
	// slowRead is longer than a look-up takes in the store's caches.
	slowRead = 250 * time.Microsecond
	// parallelReads is about as many as keep a disk busy.
	parallelReads = 32
)

// applyState is how far the member is with the entry that it has last begun. An entry that needs the
// disk leads from betweenEntries to inBackground, and then through resumable back, or to applyFailed.
type applyState byte

const (
	betweenEntries applyState = iota
	// inBackground means that a goroutine is applying the rest of the entry. It owns the machine, the
	// entry and the reader.
	inBackground
	// resumable means that it has finished, and the member has yet to go on with later entries.
	resumable
	// applyFailed lasts until the member leaves its group.
	applyFailed
)

// applier passes committed entries, and complete rounds of reads, to the state machine.
type applier struct {
	*group
	replica interface {
		fitsNewStore() bool
		noteApplying(e *raftpb.Entry) wal.Place
	}
	proposer interface {
		takeCalls(e *raftpb.Entry, serial uint64) (calls []Call)
		takeReads(applied uint64) (_ []Call, ok bool)
	}
	checkpointer interface{ noteApplied(e *raftpb.Entry) }
	membership   interface {
		applyChange(index uint64, change Change, members *pb.Members)
	}
	handover interface{ abdicate() }

	machine    Machine
	state      *store.Store
	earlyReads *earlyReads
	blockedAt  uint64 // The store could not apply this entry when the replica was last in its group. Otherwise it is 0.

	entry       Entry // This is reused for each entry.
	appliedTerm uint64
	committed   []*raftpb.Entry // These wait to be applied. No element is overwritten, so a reader may look at them.
	runs        []committedRun  // This is how Raft handed them over.
	applying    applyState
	overfull    bool // So much waits behind it that the member takes no more entries.
	reader      reader
	movedAt     time.Duration // This is about when that goroutine last made progress.
	blockedEntry
}

type committedRun struct {
	entries  []*raftpb.Entry // Raft has not heard that these are applied. Invariant: there is at least one.
	at       time.Duration
	response *raftpb.Message
}

// midEntry reports whether the store holds only a part of an entry. Then neither a checkpoint nor
// another entry may begin.
func (a *applier) midEntry() bool { return a.applying == inBackground || a.applying == applyFailed }

// busy reports whether another goroutine is applying an entry.
func (a *applier) busy() bool { return a.applying == inBackground }

func (a *applier) isOverfull() bool { return a.overfull }

// lastTerm is the term of the entry that was begun last.
func (a *applier) lastTerm() uint64 { return a.appliedTerm }

// queueCommitted takes Raft's request to apply some entries.
func (a *applier) queueCommitted(apply *raftpb.Message) {
	if len(a.committed) == 0 {
		a.committed = slices.Clip(apply.Entries)
	} else {
		a.committed = append(a.committed, apply.Entries...)
	}
	a.runs = append(a.runs, committedRun{apply.Entries, a.Runtime.Elapsed(), apply.Responses[0]})
}

// tellApplied brings Raft up to date, also in the middle of a run. It must come before Raft or a checkpoint does anything more:
// Raft reads the entries that it takes to be unapplied, and silently drops a change of members while the last is among them.
func (a *applier) tellApplied() {
	for len(a.runs) > 0 && a.runs[0].entries[0].GetIndex() <= a.applied.Load() {
		run := &a.runs[0]
		done := min(int(a.applied.Load()-run.entries[0].GetIndex())+1, len(run.entries))
		run.response.Entries, run.entries = run.entries[:done], run.entries[done:]
		_ = a.raft.Step(run.response) // It refuses no message of its own.
		if len(run.entries) == 0 {
			a.runs = slices.Delete(a.runs, 0, 1)
		}
	}
}

// applyQueued applies entries until none is left, or one needs the disk.
func (a *applier) applyQueued(ctx context.Context) error {
	for len(a.committed) > 0 && !a.midEntry() {
		e := a.committed[0]
		a.committed = a.committed[1:]
		if err := a.follow(ctx, a.applyAny(e)); err != nil {
			return err
		}
	}
	a.tellApplied()
	return nil
}

// applyAny applies an entry of either type.
func (a *applier) applyAny(e *raftpb.Entry) error {
	if e.GetType() == raftpb.EntryNormal {
		return a.apply(e)
	}
	change, members, err := DecodeChange(e)
	if err != nil {
		return err
	}
	if err := a.apply(&raftpb.Entry{Index: e.Index, Term: e.Term}); err != nil {
		return err
	}
	a.membership.applyChange(e.GetIndex(), change, members)
	return nil
}

// apply passes a committed entry to the state machine.
func (a *applier) apply(e *raftpb.Entry) error {
	a.state.Begin(pointOf(e))
	a.appliedTerm = e.GetTerm()
	a.checkpointer.noteApplied(e)
	place := a.replica.noteApplying(e)
	if len(e.Data) > 0 { // A new leader's first entry is empty.
		serial, err := a.entry.decode(e.GetIndex(), e.Data, place)
		if err == nil {
			err = a.machine.Begin(e.GetIndex(), a.entry.TimeMillis)
		}
		if err != nil {
			return err
		}
		a.entry.Calls = a.proposer.takeCalls(e, serial)
		if err := a.machine.Apply(&a.entry); err != nil {
			return err
		}
	} else if err := a.machine.Begin(e.GetIndex(), 0); err != nil {
		return err
	}
	a.applied.Store(e.GetIndex())
	return nil
}

// answerReads passes the rounds that are complete to the state machine, as an entry with no requests.
func (a *applier) answerReads(ctx context.Context) error {
	for !a.midEntry() {
		applied := a.applied.Load()
		calls, ok := a.proposer.takeReads(applied)
		if !ok {
			break
		}
		a.entry = Entry{Index: applied, TimeMillis: a.Runtime.Now().UnixMilli(), Requests: a.entry.Requests[:0], Calls: calls}
		if err := a.follow(ctx, a.machine.Apply(&a.entry)); err != nil {
			return err
		}
	}
	return nil
}

// follow takes the outcome of beginning an entry, and returns it if the member must leave its group.
func (a *applier) follow(ctx context.Context, outcome error) error {
	if errors.Is(outcome, ErrNeedsDisk) {
		a.finishInBackground(ctx)
		return nil
	}
	if outcome != nil {
		a.applying = applyFailed
	}
	return outcome
}

func (a *applier) finishInBackground(ctx context.Context) {
	r, ahead := &a.reader, a.committed
	a.applying, a.movedAt = inBackground, a.Runtime.Elapsed()
	a.Runtime.Go(func() {
		fetched := false
		r.began = a.Runtime.Elapsed()
		a.entry.beforeRead = func() {
			if r.noteRead(a.Runtime); r.cold && !fetched {
				a.prefetch(ctx, ahead)
				fetched, r.cold, r.began = true, false, a.Runtime.Elapsed()
			}
		}
		err := a.machine.Apply(&a.entry)
		r.noteRead(a.Runtime)
		a.inbox.Put(event{finished: &err})
	})
}

// finished takes the outcome of finishInBackground.
func (a *applier) finished(err error) error {
	if a.overfull = false; err == nil {
		a.applying = resumable
		a.applied.Store(a.entry.Index)
		a.tellApplied()
		return nil
	}
	a.applying = applyFailed
	return a.failedToApply(err)
}

// resume reports, once, that an entry has been finished in the background, so later ones may follow.
func (a *applier) resume() bool {
	if a.applying != resumable {
		return false
	}
	a.applying = betweenEntries
	return true
}

// reader is what the goroutines that finish entries know of the disk.
type reader struct {
	moved atomic.Bool   // A read has ended since the member's last tick.
	began time.Duration // The current request began then.
	cold  bool          // A request has been slow since the last prefetch.
	// fetched is the index up to which the logged requests have been prefetched.
	fetched uint64
}

func (r *reader) noteRead(rt host.Runtime) {
	now := rt.Elapsed()
	r.cold, r.began = r.cold || now-r.began > slowRead, now
	r.moved.Store(true)
}

// prefetch makes the reads for the rest of the current entry, and for some later ones.
func (a *applier) prefetch(ctx context.Context, ahead []*raftpb.Entry) {
	r := &a.reader
	var later []store.Request
	var decoded Entry
	for _, e := range ahead {
		if e.GetIndex() > r.fetched && e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 {
			_, _ = decoded.decode(e.GetIndex(), e.Data, wal.Place{}) // Applying it reports any error.
			later, r.fetched = append(later, decoded.Requests...), e.GetIndex()
		}
	}
	reads := a.machine.Prefetch(&a.entry, later)
	goroutines := host.NewGroup(a.Runtime)
	for first := range min(parallelReads, len(reads)) {
		goroutines.Go(func() {
			for i := first; i < len(reads) && ctx.Err() == nil; i += parallelReads {
				reads[i]()
				r.moved.Store(true)
			}
		})
	}
	goroutines.Wait()
}

// earlyReads are those that are made for calls before they are proposed.
type earlyReads struct {
	underWay atomic.Int64
	movedAt  atomic.Int64 // The last one ended then, or the first began.
}

// ReadEarly makes such reads. If they hang, the member counts as stuck, just as if it were applying their call.
func (r *Replica) ReadEarly(reads []func()) {
	early := &r.earlyReads
	if early.underWay.Load() == 0 {
		early.movedAt.Store(int64(r.Runtime.Elapsed()))
	}
	early.underWay.Add(1)
	defer early.underWay.Add(-1)
	for _, read := range reads {
		read()
		host.Sleep(context.Background(), r.Runtime, 0) // A simulated read takes its time at the next wait.
		early.movedAt.Store(int64(r.Runtime.Elapsed()))
	}
}

func (e *earlyReads) waiting(now time.Duration) time.Duration {
	if e.underWay.Load() == 0 {
		return 0
	}
	return now - time.Duration(e.movedAt.Load())
}

// readWaiting is how long the member's entries, or its early reads, have stood still for the disk.
func (a *applier) readWaiting() time.Duration {
	now := a.Runtime.Elapsed()
	if a.applying != inBackground {
		return a.earlyReads.waiting(now)
	}
	return max(a.earlyReads.waiting(now), now-a.movedAt)
}

// lags reports whether committed entries or early reads have waited so long that this member would keep callers waiting as a new leader.
func (a *applier) lags() bool {
	now := a.Runtime.Elapsed()
	return len(a.runs) > 0 && now-a.runs[0].at > a.ElectionTimeout/2 || a.earlyReads.waiting(now) > a.ElectionTimeout/2
}

// reviewApplying runs on each tick.
func (a *applier) reviewApplying() {
	if a.reader.moved.Swap(false) {
		a.movedAt = a.Runtime.Elapsed()
	}
	a.reviewBlockedEntry()
	_, last := a.tail.end()
	a.overfull = (a.busy() || a.blocked()) && a.tail.outweighs(a.applied.Load(), last.Index, 3*a.Sizes.Checkpoint)
}

// An entry has a position for a record of each of its calls, beside those of one step of restating. Otherwise this does not compile.
const _ = uint(store.MaxRecords - store.RestateStep - 2*maxCalls) // An Open makes two.
