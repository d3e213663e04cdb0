package wal

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Ends are promises that a replica has synced, oldest first. They show the term in which it first held each entry,
// and any later moment at which it lacked one. A salvage needs both to tell which entries were committed.
type Ends []*pb.Promise

// With adds the next promise that was written. Like append, it may overwrite its receiver.
func (ends Ends) With(p *pb.Promise) Ends {
	n := len(ends)
	switch {
	case n > 0 && ends[n-1].Replica == p.Replica && ends[n-1].LastIndex == p.LastIndex && ends[n-1].LastTerm == p.LastTerm:
		return ends
	case n > 1 && growsWithinTerm(ends[n-2], ends[n-1]) && growsWithinTerm(ends[n-1], p):
		return append(ends[:n-1], p)
	}
	return append(ends, p)
}

func growsWithinTerm(from, to *pb.Promise) bool {
	return from.Replica == to.Replica && from.Term == to.Term && from.LastTerm == to.LastTerm && from.LastIndex < to.LastIndex
}

// after drops the oldest ends that do not reach beyond an index, but never the last one.
func (ends Ends) after(index uint64) Ends {
	for len(ends) > 1 && ends[0].LastIndex <= index {
		ends = ends[1:]
	}
	return ends
}

// Ends returns those of a shard that Open found or Write has added, as far as they reach beyond its store.
func (l *Log) Ends(shard uint32) Ends {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.ends[shard])
}
