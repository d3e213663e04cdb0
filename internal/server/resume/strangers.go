package resume

import "slices"

// The node that judges may have an old map, and may even have been removed since. The anchors know better: they have a record
// of each node that has run, and hear from each that runs now. A stranger is such a node that the map has never had.

// strangers returns those of every set.
func (v *survey) strangers() (names []string) {
	for _, s := range v.sets {
		names = append(names, v.strangersOf(s)...)
	}
	return names
}

func (v *survey) strangersOf(s *set) (names []string) {
	for _, r := range s.reports {
		names = append(names, r.GetCallers()...)
		for _, node := range r.GetNodes() {
			if node.Claimed > 0 {
				names = append(names, node.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return v.NodeNamed(name) != nil || v.Removed(name) })
}

// missingEvidence says which node calls its anchors, and has not answered the survey. It may know of a rollback.
func (v *survey) missingEvidence() string {
	answered := map[string]bool{}
	for i, node := range v.Nodes {
		answered[node.Name] = v.evidence[i] != nil
	}
	for _, s := range v.sets {
		for _, r := range s.reports {
			for _, name := range r.GetCallers() {
				if !answered[name] && !v.Removed(name) {
					return name + " runs, but this node can't get its evidence: let the nodes reach each other, or stop one of the two"
				}
			}
		}
	}
	return ""
}
