package wal

// A fragment is an unbroken run of entries of a log that a replica once had, with the promise at which it ends.
// An intact disk has one. Damage cuts it in several, and says nothing of how they fit together: a write that
// is lost between two of them may have replaced the earlier one's entries.

// fragmentFinder cuts the records of a replay into fragments.
type fragmentFinder struct {
	fragments map[uint32][]*Record // These are keyed by shard. The oldest is first.
	open      map[uint32]bool      // No gap has ended the last fragment of these shards.
}

func newFragmentFinder() *fragmentFinder {
	return &fragmentFinder{fragments: map[uint32][]*Record{}, open: map[uint32]bool{}}
}

// gap ends every fragment.
func (f *fragmentFinder) gap() { clear(f.open) }

func (f *fragmentFinder) add(r *Record) {
	shard := r.Promise.Shard
	list := f.fragments[shard]
	if last := len(list) - 1; f.open[shard] && (len(list[last].Entries) == 0 || kept(list[last], r) > 0) {
		before := list[last]
		list[last] = replay(before, r)
		list[last].PreviousTerm, list[last].Ends = before.PreviousTerm, before.Ends.With(r.Promise)
		if len(before.Entries) == 0 && len(r.Entries) > 0 && r.Kind == Append && r.Entries[0].GetIndex() == before.Promise.LastIndex+1 {
			list[last].PreviousTerm = before.Promise.LastTerm
		}
		return
	}
	fragment := replay(nil, r)
	fragment.Ends = Ends{r.Promise}
	f.fragments[shard], f.open[shard] = append(list, fragment), true
}

// withLinks repeats a shard's last promise before entries that start a new term. If the batch before is ever damaged,
// nothing else may tell which entry they follow.
func (l *Log) withLinks(records []*Record) []*Record {
	l.mu.Lock()
	defer l.mu.Unlock()
	var links []*Record
	for _, r := range records {
		if last := l.promises[r.Promise.Shard]; last != nil && len(r.Entries) > 0 && r.Entries[0].GetTerm() != last.LastTerm {
			links = append(links, &Record{Kind: carry, Promise: last})
		}
	}
	if links == nil {
		return records
	}
	return append(links, records...)
}

// Fragments returns all that Open found of a shard's log, oldest first. The result must not be changed.
func (l *Log) Fragments(shard uint32) []*Record {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.fragments[shard]
}

// ForgetFragments frees them, once the shard's replica has a whole log again.
func (l *Log) ForgetFragments(shard uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.fragments, shard)
	l.searched[shard] = true
}

// Segments lists the log's segments, oldest first.
func (l *Log) Segments() (ids []SegmentID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.segments {
		ids = append(ids, s.id)
	}
	return ids
}

// Search visits every intact record of a shard in a segment, whether or not a later one has replaced its entries.
func (l *Log) Search(shard uint32, id SegmentID, visit func(*Record)) error {
	return l.readIfPresent(id, func(b batch, _ bool) bool {
		for _, r := range b.records {
			if r.Promise.Shard == shard {
				visit(r)
			}
		}
		return true
	})
}
