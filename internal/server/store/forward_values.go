package store

import (
	"bytes"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// AboutValues reports whether a patch from a key is one of values.
func AboutValues(from []byte) bool { return len(from) > 0 && from[0] == valueRow }

// Overlay brings a patch of a store's values from a key on forward, to the last entry that was applied to a Scratch of it.
func (s *Store) Overlay(p *Patch, from []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p.Rows = slices.DeleteFunc(p.Rows, func(row *pb.Transfer_Row) bool {
		_, changed := s.active.values[string(row.Key[1:])]
		return changed
	})
	for _, name := range slices.Sorted(maps.Keys(s.active.values)) {
		v := s.active.values[name]
		if row := ValueRow(Point{Index: v.modified}, name, v.data); bytes.Compare(from, row.Key) <= 0 && bytes.Compare(row.Key, p.Until) < 0 {
			p.Rows = append(p.Rows, row)
		}
	}
	slices.SortFunc(p.Rows, func(a, b *pb.Transfer_Row) int { return bytes.Compare(a.Key, b.Key) })
}
