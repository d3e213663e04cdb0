package pb

import (
	"slices"
	"strings"
)

// With returns what two reports on a folder say together. Either may be nil.
func (f *RemovedFolder) With(other *RemovedFolder) *RemovedFolder {
	switch {
	case other == nil:
		return f
	case f.GetDestroyed() || other.Destroyed:
		return &RemovedFolder{Destroyed: true}
	}
	var ids []string
	for _, id := range slices.Concat(f.GetRootKeys(), other.RootKeys) {
		ids = append(ids, strings.Clone(id))
	}
	slices.Sort(ids)
	return &RemovedFolder{RootKeys: slices.Compact(ids)}
}

// Holds reports whether the folder is known to have a root key, and is not known to be destroyed.
func (f *RemovedFolder) Holds(root string) bool { return slices.Contains(f.GetRootKeys(), root) }
