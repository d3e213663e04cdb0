package wal

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
)

// MaxEntryHeader bounds what AppendEntryHeader writes.
const MaxEntryHeader = 4 * binary.MaxVarintLen64

// AppendEntryHeader writes all of an entry but its data, which must follow.
func AppendEntryHeader(b []byte, e *raftpb.Entry) []byte {
	for _, n := range [...]uint64{e.GetIndex(), e.GetTerm(), uint64(e.GetType()), uint64(len(e.Data))} {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

// Entry reads an entry's header and its data.
func (c *Cursor) Entry() *raftpb.Entry {
	// A replica keeps many thousands, and each allocation is one more for the collector to mark.
	whole := &struct {
		entry       raftpb.Entry
		index, term uint64
	}{index: c.Number(), term: c.Number()}
	e := &whole.entry
	e.Index, e.Term = &whole.index, &whole.term
	if kind := raftpb.EntryType(c.Number()); kind != raftpb.EntryNormal {
		e.Type = kind.Enum()
	}
	e.Data = c.Sized()
	return e
}
