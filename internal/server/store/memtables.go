package store

import (
	"sync"
	"sync/atomic"
)

// memtables are the changes that Pebble does not hold yet. Invariant: frozen, if there is one, starts after stored,
// and active starts after both.
type memtables struct {
	mu     sync.Mutex
	stored Point    // This is the last entry that is durable in Pebble.
	next   position // This is the position of the next record.
	active *memtable
	frozen *memtable // A checkpoint is writing this one, unless it is nil.
	spare  *memtable // This is an empty one to reuse, or nil.
	// superseded are refusals in earlier memtables that collection has yet to drop. The oldest is first.
	superseded []supersession

	finished atomic.Uint64 // See Finish.
}

// tables returns those in memory, newest first.
func (m *memtables) tables() []*memtable {
	if m.frozen == nil {
		return []*memtable{m.active}
	}
	return []*memtable{m.active, m.frozen}
}

// Stored is the last entry that the store holds durably.
func (m *memtables) Stored() Point {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.stored
}

// Checkpointing is the last entry that a checkpoint has taken, whether or not that has ended.
func (m *memtables) Checkpointing() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.active.after
}

// Holds reports whether a checkpoint has reached a chunk.
func (m *memtables) Holds(chunk Chunk) bool { return chunk.Index() <= m.Stored().Index }

// Saving reports whether a checkpoint has begun, and is not durable.
func (m *memtables) Saving() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.frozen != nil
}

// Begin says which entry makes the changes that follow.
func (m *memtables) Begin(entry Point) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.active.through, m.next = entry, firstOf(entry.Index)
	m.finished.Store(0)
}

// Term is that of the entry which Begin last named. It is for the goroutine that applies that entry.
func (m *memtables) Term() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.active.through.Term
}

// Finish says that an entry has made all its records.
func (m *memtables) Finish(index uint64) { m.finished.Store(index) }

// End is the position before which every record has been made. It leaves out an entry that may be half applied.
func (m *memtables) End() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	last := m.active.through.Index
	if last == m.finished.Load() {
		last++
	}
	return uint64(firstOf(max(last, m.active.after+1)))
}
