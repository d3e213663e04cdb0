package store

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// ValuesAfter returns the first values, by name, that have a prefix and are above a name. It has fewer than limit
// only if there are no more. It is for the replica's goroutine.
func (s *Store) ValuesAfter(prefix, after string, limit int) ([]*pb.Value, error) {
	found := map[string][]byte{}
	s.mu.Lock()
	for _, t := range slices.Backward(s.tables()) { // Memory comes first: what a checkpoint takes out of it meanwhile is in Pebble by then.
		for name, v := range t.values {
			if name > after && strings.HasPrefix(name, prefix) {
				found[name] = v.data
			}
		}
	}
	s.mu.Unlock()
	err := s.db.lookUp(func(p *pebble.DB) error {
		stored := 0
		return scan(p, namedKey(valueRow, max(prefix, after+"\x00")), namedKey(valueRow, prefix+"\xff"), func(key, row []byte) error {
			if _, changed := found[string(key[1:])]; !changed {
				found[string(key[1:])] = bytes.Clone(namedValue(row))
			}
			if stored++; stored == limit {
				return errStop
			}
			return nil
		})
	})
	var values []*pb.Value
	for _, name := range slices.Sorted(maps.Keys(found))[:min(limit, len(found))] {
		values = append(values, &pb.Value{Name: name, Data: found[name]})
	}
	return values, err
}
