package wal

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// Open replays a log, and returns what it holds for each shard: the last promise, and an unbroken run
// of entries, perhaps empty, that ends where the promise says. Damage and missing files are not errors.
// They leave an older promise or a shorter run, and the replica finds that it is stale. What else is
// intact is kept for its repair (fragments.go).
func Open(dir host.Dir, segmentSize int) (*Log, map[uint32]*Record, error) {
	names, err := dir.List()
	if err != nil {
		return nil, nil, err
	}
	l := newLog(dir, segmentSize)
	for _, name := range names {
		if id, ok := ParseSegmentID(name); ok {
			l.add(id)
		}
	}
	live, err := l.live(l.Segments())
	if err != nil {
		return nil, nil, err
	}
	l.current = map[uint32]bool{}
	logs, found := map[uint32]*Record{}, newFragmentFinder()
	for _, s := range l.segments {
		if s.stray = !slices.Contains(live, s.id); s.stray {
			continue
		}
		damaged, first := false, true
		err := l.readSegment(s.id, func(b batch, afterGap bool) bool {
			if afterGap {
				damaged = true
				found.gap()
			} else if first { // It carries over every shard that is left.
				l.current = map[uint32]bool{}
			}
			first = false
			for _, r := range b.records {
				l.current[r.Promise.Shard] = true
				l.ends[r.Promise.Shard] = l.ends[r.Promise.Shard].With(r.Promise)
				if found.add(r); damaged {
					l.noteEntries(s, r)
				} else {
					logs[r.Promise.Shard] = replay(logs[r.Promise.Shard], r)
					l.note(s, r)
				}
			}
			return true
		})
		if err != nil {
			return nil, nil, err
		}
	}
	l.fragments, l.opened, l.openedInPart = found.fragments, l.Segments(), l.ioErrors.Load() > 0
	return l, logs, dir.SyncDir()
}

// live returns those of some segments that may hold entries that no store has: the newest one whose first batch is intact,
// the older ones that this batch lists, and all later ones.
func (l *Log) live(ids []SegmentID) ([]SegmentID, error) {
	for _, newest := range slices.Backward(ids) {
		var first *batch
		err := l.readIfPresent(newest, func(b batch, afterGap bool) bool {
			if !afterGap {
				first = &b
			}
			return false
		})
		if err != nil {
			return nil, err
		}
		if first != nil {
			return slices.DeleteFunc(slices.Clone(ids), func(id SegmentID) bool {
				return id.Compare(newest) < 0 && !slices.Contains(first.older, id)
			}), nil
		}
	}
	return ids, nil
}

// replay applies a record to a replica's log so far.
func replay(log, r *Record) *Record {
	keep := kept(log, r)
	if keep > 0 {
		return &Record{
			Promise: r.Promise, Entries: append(log.Entries[:keep], r.Entries...), Places: append(log.Places[:keep], r.Places...), Preceding: log.Preceding,
		}
	}
	next := &Record{Promise: r.Promise, Entries: slices.Clone(r.Entries), Places: slices.Clone(r.Places)}
	if log != nil && r.Kind == Append && len(r.Entries) > 0 && r.Entries[0].GetIndex() <= log.Promise.LastIndex+1 {
		next.Preceding = append(slices.Clip(log.Preceding), log.Promise)
	}
	return next
}

// kept counts the entries of a log so far that a record is known to leave in place, and to follow.
func kept(log, r *Record) int {
	if log == nil || len(log.Entries) == 0 || r.Kind == Reset {
		return 0
	}
	if r.Kind == carry && (log.Promise.LastIndex != r.Promise.LastIndex || log.Promise.LastTerm != r.Promise.LastTerm) {
		return 0 // Writes are missing in between. Logs that end in the same entry are the same.
	}
	if len(r.Entries) == 0 {
		return len(log.Entries)
	}
	if first, next := log.Entries[0].GetIndex(), r.Entries[0].GetIndex(); first <= next && next <= log.Promise.LastIndex+1 {
		return int(next - first)
	}
	return 0
}
