package register

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Below feature level 2, the register and the revocations were values of the map. Old maps, backups and admins' files still have them.

// Prefix starts the names of the register's values.
const Prefix = "enrolled/"

// InMap returns what a map knows of a name.
func InMap(m *pb.ClusterMap, name string) Entry {
	e := Named(name)
	if terms, ok := readPage(m, pageOf(name))[name]; ok {
		e.Identity = identity(terms, name)
	}
	e.Revoked = m.Revoked(name)
	e.Unsure = e.Revoked != 0 && !m.RevokedOnRecord(name)
	return e
}

// TableOf returns the register that a map holds.
func TableOf(m *pb.ClusterMap) *Table {
	t := NewTable()
	for page := range pages {
		for _, id := range entries(m, page) {
			t.Add(Entry{Identity: id})
		}
	}
	for _, v := range m.ValuesUnder(pb.RevokedPrefix) {
		if name := strings.TrimPrefix(v.Name, pb.RevokedPrefix); m.Revoked(name) != 0 {
			t.Add(Entry{Identity: pki.Identity{Name: name}, Revoked: m.Revoked(name), Unsure: !m.RevokedOnRecord(name)})
		}
	}
	return t
}

func byName(a, b pki.Identity) int { return cmp.Compare(a.Name, b.Name) }

func entries(m *pb.ClusterMap, page int) (all []pki.Identity) {
	for name, terms := range readPage(m, page) {
		all = append(all, identity(terms, name))
	}
	return all
}

// Add returns the values that must change for a map to record some certificates. Only tests still make such a map.
func Add(m *pb.ClusterMap, certificates []pki.Identity) (changed []*pb.Value) {
	var added [pages][]pki.Identity
	for _, id := range certificates {
		added[pageOf(id.Name)] = append(added[pageOf(id.Name)], id)
	}
	for page, ids := range added {
		if len(ids) == 0 {
			continue
		}
		all, grown := map[string]pki.Identity{}, false
		for _, id := range entries(m, page) {
			all[id.Name] = id
		}
		for _, id := range ids {
			if entry, ok := all[id.Name]; !ok || !includes(entry, id) {
				all[id.Name], grown = join(entry, id), true
			}
		}
		if grown {
			changed = append(changed, writePage(page, slices.SortedFunc(maps.Values(all), byName)))
		}
	}
	return changed
}

// With returns a map's values, by name, with some of them replaced or added.
func With(values, changed []*pb.Value) []*pb.Value {
	all := slices.Concat(changed, values)
	slices.SortStableFunc(all, func(a, b *pb.Value) int { return cmp.Compare(a.Name, b.Name) })
	return slices.CompactFunc(all, func(a, b *pb.Value) bool { return a.Name == b.Name })
}

// Owns reports whether a value is a revocation, or a part of the register.
func Owns(v *pb.Value) bool {
	return IsPage(v) || strings.HasPrefix(v.Name, pb.RevokedPrefix)
}

// IsPage reports whether a value is a part of the register.
func IsPage(v *pb.Value) bool { return strings.HasPrefix(v.Name, Prefix) }
