package replica

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// tail is the end of a replica's log, in memory. It has all that Raft needs, except for a follower that is far behind (history.go).
// In a replica that has joined, it starts at or before the store's last checkpoint.
// The replica's goroutine changes it; a transfer may read it at any time.
type tail struct {
	mu      sync.Mutex
	state   hardState
	members *raftpb.ConfState // These are the members as of the store's entry when the replica joined.
	base    store.Point       // This is the entry before the first of entries.
	entries []*raftpb.Entry   // An element is never overwritten, so slices of this can be handed out.
}

type hardState struct{ term, vote, commit uint64 }

func pointOf(e *raftpb.Entry) store.Point { return store.Point{Index: e.GetIndex(), Term: e.GetTerm()} }

// load takes what the disk holds, whether or not it fits the store.
func (t *tail) load(disk *wal.Record, stored store.Point) {
	p, entries := disk.Promise, disk.Entries
	base := store.Point{Index: p.LastIndex, Term: p.LastTerm}
	switch {
	case len(entries) == 0:
	case entries[0].GetIndex() == stored.Index+1 && follows(disk, stored):
		base = stored
	default: // The term of the entry before the first is not known.
		base, entries = pointOf(entries[0]), entries[1:]
	}
	t.reset(hardState{p.Term, p.Vote, p.Commit}, base, entries)
}

// follows reports whether a log that starts just after a store's last entry is known to have had that entry.
// The store may have been copied from a peer since, or be from another time. Two entries of one term are of one leader's log.
func follows(disk *wal.Record, stored store.Point) bool {
	hadEntry := func(p *pb.Promise) bool {
		return p.Commit >= stored.Index || p.LastTerm == stored.Term && p.LastIndex >= stored.Index
	}
	return disk.Entries[0].GetTerm() == stored.Term || hadEntry(disk.Promise) || slices.ContainsFunc(disk.Preceding, hadEntry)
}

func (t *tail) reset(state hardState, base store.Point, entries []*raftpb.Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.state, t.base, t.entries = state, base, slices.Clip(entries)
}

// append records what Raft asks to be written.
func (t *tail) append(state hardState, entries []*raftpb.Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.state = state; len(entries) == 0 {
		return
	}
	if keep := int(entries[0].GetIndex() - t.base.Index - 1); keep < len(t.entries) {
		t.entries = slices.Clip(t.entries[:keep])
	}
	t.entries = append(t.entries, entries...)
}

// compact forgets the entries up to an index, except for those in about the last keep bytes of the log, for slow followers.
func (t *tail) compact(through uint64, keep int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := len(t.entries)
	for ; n > 0 && keep > 0; n-- {
		keep -= weight(t.entries[n-1])
	}
	if n = min(n, int(max(through, t.base.Index)-t.base.Index)); n > 0 {
		t.base, t.entries = pointOf(t.entries[n-1]), slices.Clone(t.entries[n:])
	}
}

// entryOverhead is about the memory that an entry takes beside its data.
const entryOverhead = 256

// weight is about the memory that an entry takes.
func weight(e *raftpb.Entry) int { return len(e.Data) + entryOverhead }

// outweighs reports whether the entries after one index, through another, weigh more than a limit, or have left the log.
// It is for the replica's goroutine.
func (t *tail) outweighs(after, through uint64, limit int) bool {
	if after < t.base.Index {
		return true
	}
	for i := through; i > after && limit >= 0; i-- {
		limit -= weight(t.entries[i-t.base.Index-1])
	}
	return limit < 0
}

// weigh returns the weight of the entries after one index, through another, or 0 if the log lacks any. It is for the replica's goroutine.
func (t *tail) weigh(after, through uint64) (total uint64) {
	if after < t.base.Index || through > lastOf(t.base, t.entries).Index {
		return 0
	}
	for i := after; i < through; i++ {
		total += uint64(weight(t.entries[i-t.base.Index]))
	}
	return total
}

// after returns the state, and the entries that follow one. It fails if the log doesn't hold that one.
func (t *tail) after(p store.Point) (hardState, []*raftpb.Entry, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if term, err := termAt(t.base, t.entries, p.Index); err != nil || term != p.Term {
		return t.state, nil, false
	}
	return t.state, slices.Clip(t.entries[p.Index-t.base.Index:]), true
}

// all returns every entry, and the one before the first.
func (t *tail) all() (base store.Point, entries []*raftpb.Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.base, slices.Clip(t.entries)
}

// entryAt returns the entry at an index, or nil.
func (t *tail) entryAt(index uint64) *raftpb.Entry {
	t.mu.Lock()
	defer t.mu.Unlock()
	return entryAt(t.entries, index)
}

func entryAt(run []*raftpb.Entry, index uint64) *raftpb.Entry {
	if len(run) == 0 || index < run[0].GetIndex() || index-run[0].GetIndex() >= uint64(len(run)) {
		return nil
	}
	return run[index-run[0].GetIndex()]
}

func termAt(base store.Point, entries []*raftpb.Entry, index uint64) (uint64, error) {
	switch {
	case index < base.Index:
		return 0, raft.ErrCompacted
	case index == base.Index:
		return base.Term, nil
	case index > base.Index+uint64(len(entries)):
		return 0, raft.ErrUnavailable
	}
	return entries[index-base.Index-1].GetTerm(), nil
}

func lastOf(base store.Point, entries []*raftpb.Entry) store.Point {
	if len(entries) == 0 {
		return base
	}
	return pointOf(entries[len(entries)-1])
}

func (t *tail) end() (hardState, store.Point) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.state, lastOf(t.base, t.entries)
}

// The rest is raft.Storage. Only the replica's goroutine calls it, so it reads without the lock.

func (t *tail) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(t.state.term), Vote: new(t.state.vote), Commit: new(t.state.commit)}, t.members, nil
}

func (t *tail) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= t.base.Index {
		return nil, raft.ErrCompacted
	}
	entries := t.entries[lo-t.base.Index-1 : hi-t.base.Index-1]
	return slices.Clip(entries[:fitting(entries, maxSize)]), nil
}

// fitting counts the first entries that fit in a size, and at least one.
func fitting(entries []*raftpb.Entry, size uint64) int {
	var used uint64
	for i, e := range entries {
		if used += uint64(weight(e)); used > size && i > 0 {
			return i
		}
	}
	return len(entries)
}

func (t *tail) Term(index uint64) (uint64, error) { return termAt(t.base, t.entries, index) }
func (t *tail) FirstIndex() (uint64, error)       { return t.base.Index + 1, nil }
func (t *tail) LastIndex() (uint64, error)        { return lastOf(t.base, t.entries).Index, nil }

// Snapshot has no data. It only tells a follower that it must ask for a transfer.
func (t *tail) Snapshot() (*raftpb.Snapshot, error) {
	if t.base.Index == 0 { // Raft panics on an empty one. It asks only if a follower claims more than this whole log.
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(t.base.Index), Term: new(t.base.Term), ConfState: t.members,
	}}, nil
}
