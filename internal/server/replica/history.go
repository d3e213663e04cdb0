package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
)

// history is a member's Storage for Raft: the tail, and before it the entries that are only in the node's segments.
// Raft needs those only to send them to a follower. It never waits for the disk: it gets no such entry until catchup.go has read it.
type history struct {
	*tail
	// written describes consecutive entries, from the index first. Of the first one, only the term counts.
	// Invariant: those up to the tail's base are committed, since an entry is applied only after its write has been noted.
	written []writtenEntry
	first   uint64

	loaded [][]*raftpb.Entry // These runs of entries have been read back.
	wanted bool              // Raft has asked for an entry before the tail.
}

// writtenEntry says where an entry lies, and how to tell that it is intact.
type writtenEntry struct {
	place          wal.Place
	term           uint64
	size, checksum uint32
	kind           raftpb.EntryType
}

func newHistory(t *tail) history {
	_, last := t.end()
	return history{tail: t, written: []writtenEntry{{term: last.Term}}, first: last.Index}
}

// note takes each write of the member, in order.
func (h *history) note(record *wal.Record, scratch *Entry) {
	for i, e := range record.Entries {
		if e.GetIndex() < h.first {
			h.first = e.GetIndex()
		}
		h.written = append(h.written[:e.GetIndex()-h.first], writtenEntry{
			place: record.Places[i], term: e.GetTerm(), size: uint32(len(e.Data)), checksum: store.Checksum(headerOf(e, scratch)), kind: e.GetType(),
		})
	}
}

// headerOf decodes an entry, and returns what comes before its requests. That has their checksums, so its own covers the whole entry.
func headerOf(e *raftpb.Entry, decoded *Entry) []byte {
	size := len(e.Data)
	if _, err := decoded.decode(e.GetIndex(), e.Data, wal.Place{}); err != nil { // It is empty, or a change of members.
		decoded.Requests = decoded.Requests[:0]
	}
	for _, request := range decoded.Requests {
		size -= len(request.Data)
	}
	return e.Data[:size]
}

// forgetThrough gives up the entries up to an index.
func (h *history) forgetThrough(index uint64) {
	if index > h.first {
		h.written, h.first = h.written[index-h.first:], index
	}
}

// limit forgets all but so many of the entries before the tail.
func (h *history) limit(entries uint64) {
	h.forgetThrough(h.base.Index - min(entries, h.base.Index))
}

// from returns a copy of what describes the entries before the tail, from an index on, that fit in one message.
func (h *history) from(index uint64) []writtenEntry {
	run, size := h.written[index-h.first:h.base.Index-h.first+1], 0
	for i, w := range run {
		if size += int(w.size) + entryOverhead; size > maxEntry && i > 0 {
			return slices.Clone(run[:i])
		}
	}
	return slices.Clone(run)
}

var errEntryDamaged = errors.New("it is damaged")

// readBack reads entries from the segments, starting at an index. With an error come those before the one that it could not read.
func readBack(segments *wal.Log, index uint64, run []writtenEntry) (entries []*raftpb.Entry, _ error) {
	var decoded Entry
	damaged := func(request store.Request) bool { return store.Checksum(request.Data) != request.Checksum }
	for i, w := range run {
		e := &raftpb.Entry{Index: new(index + uint64(i)), Term: new(w.term), Type: w.kind.Enum()}
		var err error
		e.Data, err = segments.ReadIfKept(w.place, int(w.size))
		if err != nil || store.Checksum(headerOf(e, &decoded)) != w.checksum || slices.ContainsFunc(decoded.Requests, damaged) {
			return entries, fmt.Errorf("entry %d in %s: %w", e.GetIndex(), w.place.Segment, cmp.Or(err, errEntryDamaged))
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// loadedFrom returns the entries that have been read back, from an index on.
func (h *history) loadedFrom(index uint64) []*raftpb.Entry {
	for _, run := range h.loaded {
		if first := run[0].GetIndex(); first <= index && index < first+uint64(len(run)) {
			return slices.Clip(run[index-first:])
		}
	}
	return nil
}

// The rest is raft.Storage, where it differs from the tail's.

func (h *history) FirstIndex() (uint64, error) { return h.start() + 1, nil }

// start is the index before the first entry that a follower can get.
func (h *history) start() uint64 { return min(h.first, h.base.Index) }

func (h *history) Term(index uint64) (uint64, error) {
	if h.first <= index && index < h.base.Index {
		return h.written[index-h.first].term, nil
	}
	return h.tail.Term(index)
}

func (h *history) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	switch {
	case lo > h.base.Index:
		return h.tail.Entries(lo, hi, maxSize)
	case lo <= h.first:
		return nil, raft.ErrCompacted
	}
	h.wanted = true
	entries := h.loadedFrom(lo)
	return slices.Clip(entries[:min(uint64(fitting(entries, maxSize)), hi-lo)]), nil
}
