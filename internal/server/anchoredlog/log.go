// Package anchoredlog makes a node's writes durable: it syncs them, anchors their promises, and only
// then acknowledges them (log.go). It also knows how long that takes, and how much room the disk has.
package anchoredlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/meter"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Log is the anchored log that a node's replicas share.
//
// A write is durable only after the fsync, and then a majority of anchors has stored its promise.
// The order matters: an anchor that is ahead of an honest disk can't be told from a rollback.
// One fsync and one record cover every replica that is waiting, and a record is anchored while
// the next fsync runs, or waits for its round.
type Log struct {
	Space
	rt    host.Runtime
	WAL   *wal.Log
	Pace  *host.Pace
	queue *host.Mailbox[*Write]
	// urgent ends the rest between two syncs.
	urgent host.Signal
	// Guard, unless it is nil, is given the Others of a batch, and must call write. It is set before Run.
	Guard func(others [][]byte, write func() error) error
	// oldest is when the first of outstanding was submitted, plus 1; 0 if there is none.
	oldest atomic.Int64
	// roster is a record of the newest map that a majority of anchors holds.
	roster atomic.Pointer[pb.Record]
	// anchors is set once the log runs, which is before any replica takes part in Raft.
	anchors atomic.Pointer[anchor.Set]
	// Syncs times the fsyncs, and Durable each write until it is anchored too.
	Syncs, Durable meter.Histogram

	mu          sync.Mutex
	outstanding []*Write // These are in the order in which they were submitted.
	anchored    uint64   // This is the counter of the newest record that a majority of the anchors holds.
	timings
}

// Write is one replica's record, on its way to the disk and the anchors.
type Write struct {
	wal.Record
	roster    *pb.Record        // If this is set, there is nothing to write, and the node's set of replicas changes.
	IDCeiling int64             // This is the latest date of any ID in the entries that the write promises, in milliseconds.
	Others    [][]byte          // These are the requests in those entries that decide no ID.
	Done      func(*Write)      // Done is called once the write is durable, in the order of submission.
	Responses []*raftpb.Message // Raft may send these once the write is durable. They belong to the replica.
	Relays    []*pb.Relay       // These are the responses that also go through the anchors.
	Urgent    bool              // A group serves nobody until the write is durable, so it waits for no round.
	submitted time.Duration
	syncBegan time.Duration
	counter   uint64 // This is the counter of the record that holds the write's promise. It is 0 before the fsync.
}

// New wraps a write-ahead log.
func New(rt host.Runtime, w *wal.Log, pace *host.Pace) *Log {
	return &Log{Pace: pace, rt: rt, WAL: w, queue: host.NewMailbox[*Write](rt), urgent: rt.NewSignal()}
}

// Submit queues a write. Its promise gets its stamp here, and belongs to the log from now on.
func (l *Log) Submit(w *Write) {
	l.submitted.Add(entryBytes(&w.Record))
	l.mu.Lock()
	defer l.mu.Unlock()
	w.submitted = l.rt.Elapsed()
	l.outstanding = append(l.outstanding, w)
	l.noteOldest()
	l.queue.Put(w)
	if w.Urgent {
		l.urgent.Notify()
	}
}

func entryBytes(records ...*wal.Record) (total int64) {
	for _, r := range records {
		for _, e := range r.Entries {
			total += int64(len(e.Data))
		}
	}
	return total
}

// noRoomPause is how long the log waits before it asks a full disk for a segment again.
const noRoomPause = 20 * time.Millisecond

// Run writes until ctx ends or a write fails, starting from the record with which the node joined its anchors.
func (l *Log) Run(ctx context.Context, anchors *anchor.Set, joined *pb.Record) error {
	incarnation, promises, roster, ceiling := joined.Version.Incarnation, joined.Promises, joined, joined.IdCeilingMs
	l.roster.Store(roster)
	l.anchors.Store(anchors)
	var records []*wal.Record
	for fsync := uint64(1); l.queue.Wait(ctx, host.Forever) && ctx.Err() == nil; fsync++ {
		writes := l.queue.Take()
		if len(writes) == 0 {
			continue
		}
		started := l.rt.Elapsed()
		stamp := &pb.Stamp{Incarnation: incarnation, Counter: fsync}
		promises, records = slices.Clone(promises), records[:0]
		var relays []*pb.Relay
		var others [][]byte
		for _, w := range writes {
			if w.roster != nil {
				promises, roster = pb.CarryOver(promises, w.roster.Promises), w.roster
				continue
			}
			w.Promise.Stamp = stamp
			ceiling = max(ceiling, w.IDCeiling)
			promises[slices.IndexFunc(promises, func(p *pb.Promise) bool { return p.Shard == w.Promise.Shard })] = w.Promise
			records, relays = append(records, &w.Record), append(relays, w.Relays...)
			others = append(others, w.Others...)
		}
		if err := l.write(ctx, incarnation, records, others); err != nil {
			return fmt.Errorf("cannot write the log: %w", err)
		}
		counter := anchors.Store(roster.WithIDCeiling(ceiling), promises, relays...)
		l.written.Add(entryBytes(records...))

		l.mu.Lock()
		for _, w := range writes {
			w.counter, w.syncBegan = counter, started
		}
		l.noteSync(writes[0])
		l.release()
		spaced := l.nextSync(started)
		l.mu.Unlock()
		l.Pace.NoteAnchors(anchors.AskedRound())
		took := l.rt.Elapsed() - started
		l.Syncs.Observe(took)
		if rest := max(l.Pace.SyncRest(took), spaced-took); rest > 0 {
			l.urgent.Wait(ctx, rest)
		}
		clear(records)
	}
	return nil
}

// nextSync returns how long after the start of the latest sync the next may start, for the sake of those that wait for the anchors.
// The log is not woken when they answer, so it never waits long. The caller holds the lock.
func (l *Log) nextSync(latest time.Duration) time.Duration {
	if len(l.outstanding) == 0 || l.outstanding[0].counter == 0 {
		return 0
	}
	return min(host.NextBatch(l.outstanding[0].syncBegan, latest)-latest, host.MaxRound)
}

// write waits while the disk has no room for a segment or a batch. To the replicas that is a stall, so their peers take over meanwhile.
func (l *Log) write(ctx context.Context, incarnation uint64, records []*wal.Record, others [][]byte) error {
	if len(others) > 0 && l.Guard != nil {
		return l.Guard(others, func() error { return l.write(ctx, incarnation, records, nil) })
	}
	if l.WAL.AwaitRoom == nil {
		l.WAL.AwaitRoom = func() bool {
			defer l.noteFull()
			return host.Sleep(ctx, l.rt, noRoomPause)
		}
	}
	for {
		if err := l.WAL.Write(incarnation, records); !errors.Is(err, wal.ErrNoRoom) || !l.WAL.AwaitRoom() {
			return err
		}
	}
}

// Anchors returns the node's anchors. It is nil until the log runs.
func (l *Log) Anchors() *anchor.Set { return l.anchors.Load() }

// Anchored notes that a majority of anchors holds the record with this counter.
func (l *Log) Anchored(counter uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.anchored = counter
	l.release()
}

func (l *Log) release() {
	n, now := 0, l.rt.Elapsed()
	for _, w := range l.outstanding {
		if w.counter == 0 || w.counter > l.anchored {
			break
		}
		if n == 0 && w.submitted > l.fullAt { // It has waited the longest.
			l.lastWrite = now - max(w.submitted, l.outageAt)
			l.worstWrite = max(l.worstWrite, l.lastWrite)
		}
		l.Durable.Observe(now - w.submitted)
		w.Done(w)
		n++
	}
	l.outstanding = slices.Delete(l.outstanding, 0, n)
	l.noteOldest()
}

func (l *Log) noteOldest() {
	if len(l.outstanding) == 0 {
		l.oldest.Store(0)
	} else {
		l.oldest.Store(int64(l.outstanding[0].submitted) + 1)
	}
}

// Waiting is how long the oldest write has waited for the disk or the anchors.
func (l *Log) Waiting() time.Duration {
	if oldest := l.oldest.Load(); oldest != 0 {
		return l.rt.Elapsed() - time.Duration(oldest-1)
	}
	return 0
}
