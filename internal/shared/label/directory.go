package label

import (
	"iter"
	"sort"
	"strings"
	"unique"
)

// Directory has names with their labels, in about 12 bytes beside each name's own. The zero value is empty. Once it is filled, any goroutine may read it.
type Directory struct {
	// Edition is the cluster's mark of the state that the directory has. It is empty if that changed while it was read.
	Edition string

	names   strings.Builder // These follow each other in rising order.
	ends    []uint32
	sets    []unique.Handle[Set]
	revoked []uint32 // These are places, in rising order.
}

// Add takes a name that comes after all that the directory has.
func (d *Directory) Add(name string, set Set) {
	d.names.WriteString(name)
	d.ends = append(d.ends, uint32(d.names.Len()))
	d.sets = append(d.sets, unique.Make(set))
}

// AddRevoked is Add for a name that is revoked.
func (d *Directory) AddRevoked(name string, set Set) {
	d.revoked = append(d.revoked, uint32(d.Len()))
	d.Add(name, set)
}

// IsRevoked reports whether a name is revoked.
func (d *Directory) IsRevoked(name string) bool {
	_, found := sort.Find(len(d.revoked), func(i int) int { return strings.Compare(name, d.name(int(d.revoked[i]))) })
	return found
}

// Len is the number of names.
func (d *Directory) Len() int { return len(d.ends) }

func (d *Directory) name(i int) string {
	if i == 0 {
		return d.names.String()[:d.ends[0]]
	}
	return d.names.String()[d.ends[i-1]:d.ends[i]]
}

// Of returns a name's labels, and whether the directory has the name. No selector chooses a name that it lacks, not even !site.
func (d *Directory) Of(name string) (set Set, known bool) {
	i, known := sort.Find(d.Len(), func(i int) int { return strings.Compare(name, d.name(i)) })
	if !known {
		return "", false
	}
	return d.sets[i].Value(), true
}

// At returns the name in a place, from 0, and its labels.
func (d *Directory) At(i int) (string, Set) { return d.name(i), d.sets[i].Value() }

// All yields the names with their labels, in order.
func (d *Directory) All() iter.Seq2[string, Set] {
	return func(yield func(string, Set) bool) {
		for i := range d.Len() {
			if !yield(d.At(i)) {
				return
			}
		}
	}
}
