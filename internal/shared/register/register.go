// Package register records which names have been enrolled, and with what rights.
//
// A name has one entry, which covers all its certificates since its last readmission. The entries are values of
// the cluster's map, as revocations are, so backups hold them and nodes of every release store them.
// Entries only grow and revocations only rise. So two copies can be merged, in any order.
package register

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Prefix starts the names of the register's values.
const Prefix = "enrolled/"

// Lookup returns a name's entry.
func Lookup(m *pb.ClusterMap, name string) (pki.Identity, bool) {
	terms, ok := readPage(m, pageOf(name))[name]
	if !ok {
		return pki.Identity{}, false
	}
	return identity(terms, name), true
}

// Superseded reports whether a certificate from before the register allows more than its name has been enrolled with since.
// The command could not refuse to narrow rights that it had no record of, so the nodes deny such a certificate.
func Superseded(m *pb.ClusterMap, who *pki.Identity) bool {
	if who.Recorded {
		return false
	}
	entry, ok := Lookup(m, who.Name)
	return ok && entry.Enrolled >= who.Enrolled && !entry.Covers(*who)
}

// All returns every entry, by name.
func All(m *pb.ClusterMap) (all []pki.Identity) {
	for page := range pages {
		all = append(all, entries(m, page)...)
	}
	slices.SortFunc(all, byName)
	return all
}

func byName(a, b pki.Identity) int { return cmp.Compare(a.Name, b.Name) }

func entries(m *pb.ClusterMap, page int) (all []pki.Identity) {
	for name, terms := range readPage(m, page) {
		all = append(all, identity(terms, name))
	}
	return all
}

// Add returns the values that must change for a map to record some certificates.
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

// includes reports whether an entry needs no change for a certificate.
func includes(entry, id pki.Identity) bool {
	return id.Enrolled < entry.Enrolled || id.Enrolled == entry.Enrolled && rank(id) <= rank(entry) &&
		(entry.Role != id.Role || entry.Covers(id)) && id.Expires.Unix() <= entry.Expires.Unix()
}

// rank decides an entry's role, if a name has had several.
func rank(id pki.Identity) int {
	return slices.Index([]pki.Role{pki.Operator, pki.Client, pki.Admin}, id.Role)
}

// join returns the entry that covers both an old entry, which may be empty, and a certificate that is not from before it.
func join(entry, id pki.Identity) pki.Identity {
	if id.Enrolled > entry.Enrolled || entry.Name == "" {
		return id
	}
	expires := id.Expires
	if entry.Expires.After(expires) {
		expires = entry.Expires
	}
	switch {
	case rank(id) > rank(entry) || id.Covers(entry):
		entry = id
	case id.Role == entry.Role:
		entry.Read, entry.Write = union(entry.Read, id.Read), union(entry.Write, id.Write)
	}
	entry.Expires = expires
	return entry
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// Missing returns the values that must change for a map to have all the revocations and entries of another.
func Missing(m, other *pb.ClusterMap) (changed []*pb.Value) {
	for _, v := range other.ValuesUnder(pb.RevokedPrefix) {
		if name := strings.TrimPrefix(v.Name, pb.RevokedPrefix); other.Revoked(name) > m.Revoked(name) {
			changed = append(changed, v)
		}
	}
	for page := range pages {
		switch ours, theirs := m.Value(pageName(page)), other.Value(pageName(page)); {
		case len(theirs) == 0 || bytes.Equal(ours, theirs):
		case len(ours) == 0:
			changed = append(changed, &pb.Value{Name: pageName(page), Data: theirs})
		default:
			changed = append(changed, Add(m, entries(other, page))...)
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
