package ledger

// LiveAbove is store.LiveAbove, for the objects that the shard owns.
func (l *Ledger) LiveAbove(limit int64, author, object string, size int) (live int64, above bool) {
	return l.store.LiveAbove(limit, author, object, size)
}
