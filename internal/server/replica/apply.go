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
	// laggingHint, as the index in the answer to a heartbeat, says that the follower must not be made the leader:
	// it is far behind in applying, its store is damaged, or its node is stopping.
	// Raft ignores that field there.
	laggingHint = 1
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

// midEntry reports whether the store holds only a part of an entry. Then neither a checkpoint nor
// another entry may begin.
func (a *applier) midEntry() bool { return a.applying == inBackground || a.applying == applyFailed }

type applier struct {
	committed []*raftpb.Entry // These wait to be applied. No element is overwritten, so a reader may look at them.
	runs      []committedRun  // This is how Raft handed them over.
	applying  applyState
	overfull  bool // So much waits behind it that the member takes no more entries.
	reader    reader
	movedAt   time.Duration   // This is about when that goroutine last made progress.
	lagging   map[uint64]bool // This is what each follower has last said of itself.
	blockedEntry
}

type committedRun struct {
	entries  []*raftpb.Entry // Raft has not heard that these are applied. Invariant: there is at least one.
	at       time.Duration
	response *raftpb.Message
}

// queueCommitted takes Raft's request to apply some entries.
func (m *member) queueCommitted(apply *raftpb.Message) {
	if len(m.committed) == 0 {
		m.committed = slices.Clip(apply.Entries)
	} else {
		m.committed = append(m.committed, apply.Entries...)
	}
	m.runs = append(m.runs, committedRun{apply.Entries, m.Runtime.Elapsed(), apply.Responses[0]})
}

// tellApplied brings Raft up to date, also in the middle of a run. It must come before Raft or a checkpoint does anything more:
// Raft reads the entries that it takes to be unapplied, and silently drops a change of members while the last is among them.
func (m *member) tellApplied() {
	for len(m.runs) > 0 && m.runs[0].entries[0].GetIndex() <= m.applied.Load() {
		run := &m.runs[0]
		done := min(int(m.applied.Load()-run.entries[0].GetIndex())+1, len(run.entries))
		run.response.Entries, run.entries = run.entries[:done], run.entries[done:]
		_ = m.raft.Step(run.response) // It refuses no message of its own.
		if len(run.entries) == 0 {
			m.runs = slices.Delete(m.runs, 0, 1)
		}
	}
}

// applyCommitted applies entries until none is left, or one needs the disk.
func (m *member) applyCommitted(ctx context.Context) error {
	for len(m.committed) > 0 && !m.midEntry() {
		e := m.committed[0]
		m.committed = m.committed[1:]
		err := m.applyAny(e)
		if errors.Is(err, ErrNeedsDisk) {
			m.finishInBackground(ctx)
		} else if err != nil {
			m.applying = applyFailed
			return err
		}
	}
	m.tellApplied()
	m.noteLeader()
	m.checkpointIfDue()
	return nil
}

func (m *member) finishInBackground(ctx context.Context) {
	r, ahead := &m.reader, m.committed
	m.applying, m.movedAt = inBackground, m.Runtime.Elapsed()
	m.Runtime.Go(func() {
		fetched := false
		r.began = m.Runtime.Elapsed()
		m.entry.beforeRead = func() {
			if r.noteRead(m.Runtime); r.cold && !fetched {
				m.prefetch(ctx, ahead)
				fetched, r.cold, r.began = true, false, m.Runtime.Elapsed()
			}
		}
		err := m.machine.Apply(&m.entry)
		r.noteRead(m.Runtime)
		m.inbox.Put(event{finished: &err})
	})
}

// finished takes the outcome of finishInBackground.
func (m *member) finished(err error) error {
	if m.overfull = false; err == nil {
		m.applying = resumable
		m.applied.Store(m.entry.Index)
		m.tellApplied()
		return nil
	}
	m.applying = applyFailed
	return m.failedToApply(err)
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
func (m *member) prefetch(ctx context.Context, ahead []*raftpb.Entry) {
	r := &m.reader
	var later []store.Request
	var decoded Entry
	for _, e := range ahead {
		if e.GetIndex() > r.fetched && e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 {
			_, _ = decoded.decode(e.GetIndex(), e.Data, wal.Place{}) // Applying it reports any error.
			later, r.fetched = append(later, decoded.Requests...), e.GetIndex()
		}
	}
	reads := m.machine.Prefetch(&m.entry, later)
	goroutines := host.NewGroup(m.Runtime)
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
func (m *member) readWaiting() time.Duration {
	now := m.Runtime.Elapsed()
	if m.applying != inBackground {
		return m.earlyReads.waiting(now)
	}
	return max(m.earlyReads.waiting(now), now-m.movedAt)
}

// lags reports whether committed entries or early reads have waited so long that this member would keep callers waiting as a new leader.
func (m *member) lags() bool {
	now := m.Runtime.Elapsed()
	return len(m.runs) > 0 && now-m.runs[0].at > m.ElectionTimeout/2 || m.earlyReads.waiting(now) > m.ElectionTimeout/2
}

// reviewApplying runs on each tick.
func (m *member) reviewApplying() {
	if m.reader.moved.Swap(false) {
		m.movedAt = m.Runtime.Elapsed()
	}
	m.reviewBlockedEntry()
	_, last := m.tail.end()
	m.overfull = (m.applying == inBackground || m.blockedBy != nil) && m.tail.outweighs(m.applied.Load(), last.Index, 3*m.Sizes.Checkpoint)
}

// tellLag adds the hint to a message that is about to be sent.
func (m *member) tellLag(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgHeartbeatResp && (m.lags() || m.storeDamaged || m.retiring) {
		message.Index = new(uint64(laggingHint))
	}
}

// hearLag takes the hint from a message that has arrived.
func (m *member) hearLag(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgHeartbeatResp {
		m.lagging[message.GetFrom()] = message.GetIndex() == laggingHint
	}
}

// An entry has a position for a record of each of its calls, beside those of one step of restating. Otherwise this does not compile.
const _ = uint(store.MaxRecords - store.RestateStep - maxCalls)
