package store

import (
	"crypto/rand"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// index leads to a run of records. A row in Pebble for each record would cost more than the rest of
// a commit, so both of its halves make do with far fewer.
type index struct {
	seed seed
	// entries has one for each record, in order.
	entries []idEntry
	// ids are their lists, for look-ups. Most memtables see none, so entries go there only when one needs them.
	ids idLists
	// milestones has every milestoneEvery-th version. Each receipt leads to the one before it.
	milestones []milestone
	// byVersion has the first of them, for look-ups.
	byVersion map[objectVersion]position
}

const milestoneEvery = 16

type milestone struct {
	objectVersion
	locator uint64
	at      position
}

type objectVersion struct {
	object  string
	version proof.Version
}

type idEntry struct {
	slot
	fingerprint
	at position
}

// idLists has a list for each slot: for each record, 3 bytes of fingerprint and then its position,
// as a varint, less that of the one before.
type idLists struct {
	bySlot map[slot]*idList
	filed  int // This many entries have been filed so far.
}

type idList struct {
	first, last position
	entries     []byte
}

// slot is about a second of IDs' time, and one of 256 shares of that. The time makes new rows follow
// old ones. The shares spread one ID on many objects, as in a rollout.
type slot uint64

type fingerprint [3]byte

// seed is random, and one store's own, so that a client can't pick IDs that crowd one slot.
type seed [16]byte

func (s *recordSet) loadSeed(p *pebble.DB) error {
	applied, err := readApplied(p)
	if err != nil {
		return err
	}
	row, err := get(p, []byte{seedRow})
	switch {
	case err != nil:
	case len(row) == len(s.seed):
		s.seed = seed(row)
	case applied.Index > 0:
		err = corrupt("its index has no seed")
	default:
		rand.Read(s.seed[:])
	}
	return err
}

func (s seed) slotOf(id proof.ID, locator uint64) (slot, fingerprint) {
	high := binary.BigEndian.Uint64(id[:])
	var input [len(s) + len(id) + 8]byte
	binary.BigEndian.AppendUint64(append(append(input[:0], s[:]...), id[:]...), locator)
	mixed := xxhash.Sum64(input[:])
	return slot(high>>26<<8 | mixed>>56), fingerprint{byte(mixed >> 48), byte(mixed >> 40), byte(mixed >> 32)}
}

func (s slot) prefix() []byte { return binary.BigEndian.AppendUint64([]byte{idRow}, uint64(s)) }

func versionPrefix(locator uint64, v proof.Version) []byte {
	return appendVersionPrefix(nil, locator, v)
}

func appendVersionPrefix(b []byte, locator uint64, v proof.Version) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(b, versionRow), locator), uint64(v))
}

func newIndex(s seed) *index {
	return &index{seed: s, byVersion: map[objectVersion]position{}}
}

// add notes a record. Object is the statement's, in a string that may be kept.
func (x *index) add(st *proof.Statement, object string, locator uint64, at position) {
	if st.Kind == proof.State { // It has no ID.
		return
	}
	slot, fingerprint := x.seed.slotOf(st.ID, locator)
	x.entries = append(x.entries, idEntry{slot, fingerprint, at})
	if st.Kind == proof.Receipt && st.Head.Version%milestoneEvery == 0 {
		x.milestones = append(x.milestones, milestone{objectVersion{object, st.Head.Version}, locator, at})
	}
}

// file adds those of a memtable's entries that the lists lack.
func (l *idLists) file(entries []idEntry) {
	if l.bySlot == nil {
		l.bySlot = map[slot]*idList{}
	}
	for _, e := range entries[l.filed:] {
		list := l.bySlot[e.slot]
		if list == nil {
			list = &idList{first: e.at}
			l.bySlot[e.slot] = list
		}
		list.entries, list.last = binary.AppendUvarint(append(list.entries, e.fingerprint[:]...), uint64(e.at-list.last)), e.at
	}
	l.filed = len(entries)
}

// list returns a slot's entries.
func (x *index) list(s slot) []byte {
	if x.ids.file(x.entries); x.ids.bySlot[s] == nil {
		return nil
	}
	return x.ids.bySlot[s].entries
}

// milestone returns the position of a milestone's receipt, or 0.
func (x *index) milestone(object string, version proof.Version) position {
	for _, m := range x.milestones[len(x.byVersion):] {
		x.byVersion[m.objectVersion] = m.at
	}
	return x.byVersion[objectVersion{object, version}]
}

func (x *index) reset() {
	clear(x.milestones)
	clear(x.byVersion)
	x.entries, x.ids, x.milestones = x.entries[:0], idLists{}, x.milestones[:0]
}

// appendMatches appends the positions in a list that have a fingerprint.
func appendMatches(matches []position, entries []byte, want fingerprint) []position {
	for at := position(0); len(entries) > len(want); {
		in := wal.NewCursor(entries[len(want):])
		if at += position(in.Number()); fingerprint(entries) == want {
			matches = append(matches, at)
		}
		entries = in.Rest()
	}
	return matches
}

// writeTo changes nothing, so it needs no lock while look-ups share the index.
func (x *index) writeTo(b *pebble.Batch) {
	var lists idLists
	lists.file(x.entries)
	_ = b.Set([]byte{seedRow}, x.seed[:], nil)
	for _, slot := range slices.Sorted(maps.Keys(lists.bySlot)) {
		_ = b.Set(lists.bySlot[slot].first.appendTo(slot.prefix()), lists.bySlot[slot].entries, nil)
	}
	var key []byte
	for _, m := range x.milestones {
		key = m.at.appendTo(appendVersionPrefix(key[:0], m.locator, m.version))
		_ = b.Set(key, nil, nil)
	}
}
