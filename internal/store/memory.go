package store

// InMemory reports whether Object would answer without the disk, as things stand.
func (s *Store) InMemory(name string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.objects[name] != nil
}
