package wal

// Drop forgets a shard whose replica is deleted, so that it holds no segment, and another replica of it starts afresh.
func (l *Log) Drop(shard uint32) {
	l.Pins(shard).UnpinAllBut(func(SegmentID) bool { return false })
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.promises, shard)
	delete(l.stored, shard)
	for _, s := range l.segments {
		delete(s.highest, shard)
	}
}
