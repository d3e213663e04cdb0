package store

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// ChangedValues returns about size bytes of the values that an entry or a later one has set, by rising name and above one name.
// It leaves out the split snapshots, which are of use only to a child. Any goroutine may call it.
func (s *Store) ChangedValues(since uint64, after string, size int) (values []*pb.ArchiveSupplement_Value, more bool, err error) {
	found := map[string]value{}
	wanted := func(name string, modified uint64) bool {
		return name > after && modified >= since && !strings.HasPrefix(name, splitSnapshotPrefix)
	}
	s.mu.Lock()
	for _, t := range slices.Backward(s.tables()) { // Memory comes first: what a checkpoint takes out of it meanwhile is in Pebble by then.
		for name, v := range t.values {
			if wanted(name, v.modified) {
				found[name] = v
			}
		}
	}
	inPebble := since <= min(s.stored.Index, s.valuesSetBy)
	s.mu.Unlock()
	if room := size; inPebble {
		err = s.db.lookUp(func(p *pebble.DB) error {
			return scan(p, namedKey(valueRow, after), []byte(PastValues), func(key, row []byte) error {
				name := string(key[1:])
				if !wanted(name, modifiedIn(row)) {
					return nil
				}
				if _, inMemory := found[name]; !inMemory {
					found[name] = value{modifiedIn(row), bytes.Clone(namedValue(row))}
				}
				if room <= 0 { // This one is beyond the result, and shows that there are more.
					return errStop
				}
				room -= len(name) + len(found[name].data)
				return nil
			})
		})
	}
	for _, name := range slices.Sorted(maps.Keys(found)) {
		if size <= 0 {
			return values, true, err
		}
		v := found[name]
		values, size = append(values, &pb.ArchiveSupplement_Value{Name: name, Data: v.data, Modified: v.modified}), size-len(name)-len(v.data)
	}
	return values, false, err
}
