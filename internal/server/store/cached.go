package store

// Cached is Object without the disk. It fails if only the disk can say.
func (s *Store) Cached(name string) (_ Object, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o := s.objects.find(name); o != nil {
		return o.Object, true
	}
	return Object{}, s.objects.complete
}
