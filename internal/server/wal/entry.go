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
	e := &raftpb.Entry{Index: new(c.Number()), Term: new(c.Number())}
	if kind := raftpb.EntryType(c.Number()); kind != raftpb.EntryNormal {
		e.Type = kind.Enum()
	}
	e.Data = c.Sized()
	return e
}
