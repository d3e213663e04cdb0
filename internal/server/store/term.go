package store

// Term is that of the entry which Begin last named. It is for the goroutine that applies that entry.
func (s *Store) Term() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.active.through.Term
}
