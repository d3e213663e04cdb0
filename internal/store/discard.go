package store

// Discard closes a store whose files are about to be deleted, and frees its memory, even if somebody still refers to it.
func (s *Store) Discard() {
	_ = s.Close() // nothing that it could still write is wanted
	_ = s.load()  // which fails once it has forgotten everything
}
