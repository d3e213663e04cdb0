package ledger

// Range is the hashes that the shard owns, both ends included, as far as this replica has applied.
func (l *Ledger) Range() (first, last uint64) {
	s := l.state.Load()
	return s.First, s.Last
}
