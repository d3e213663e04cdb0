package register

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A name may join only if it takes nothing that the register has given to anyone else: no name, in any case of its letters,
// and no prefix. Under fleet/{name}/, the name "shared" would otherwise write what the others read as fleet/shared/.
// No check here takes longer with more names.

// CheckVacant says why a name that has passed CheckJoinedName can't join with a token's rights, or returns nil.
func (t *Table) CheckVacant(name string, template *pb.Enrolment) error {
	if other, found := t.namesake("", name); found {
		state, e := "is in use", t.Lookup(other)
		if e.State() != Admitted {
			state = "has been revoked"
		}
		if t.CheckReplaceable(other, math.MaxUint64) == nil {
			state += ": " + howToReplace(other)
		}
		return fmt.Errorf("the name %q %s", other, state)
	}
	for _, pattern := range patternsIn(template) {
		if prefix := fillPattern(pattern, name); len(pattern.Parts) > 1 && t.hasPrefixUnder(prefix) {
			return fmt.Errorf("the name %q would get %q, where another client or a token has a prefix", name, prefix)
		}
	}
	return nil
}

// namesake finds a name that is start followed by rest, with the letters of rest in any case.
func (t *Table) namesake(start, rest string) (name string, found bool) {
	if rest == "" {
		_, found = t.get(start)
		return start, found
	}
	for _, letter := range slices.Compact([]string{strings.ToLower(rest[:1]), strings.ToUpper(rest[:1])}) {
		if !found && hasKeyUnder(t.rows, start+letter) {
			name, found = t.namesake(start+letter, rest[1:])
		}
	}
	return name, found
}

func hasKeyUnder[V any](tree *btreemap.BTreeMap[string, V], prefix string) bool {
	for key := range tree.Ascend(btreemap.GE(prefix), btreemap.Max[string]()) {
		return strings.HasPrefix(key, prefix)
	}
	return false
}

// notePrefixes adds to the table's stems.
func (t *Table) notePrefixes(terms *pb.Enrolment) {
	for _, pattern := range patternsIn(terms) {
		if len(pattern.Parts) > 0 {
			t.stems.ReplaceOrInsert(string(pattern.Parts[0]), struct{}{})
		}
	}
}

// hasPrefixUnder reports whether a prefix of a name or a token starts with this one.
func (t *Table) hasPrefixUnder(prefix string) bool {
	if hasKeyUnder(t.stems, prefix) {
		return true
	}
	owns := func(name string, r row) bool {
		return slices.ContainsFunc(patternsIn(t.rights[r.rights]), func(pattern *pb.Enrolment_Prefix) bool {
			return strings.HasPrefix(fillPattern(pattern, name), prefix)
		})
	}
	// Any other has a shorter stem, and then its holder's name. That name starts the rest, or starts with it.
	for i := range len(prefix) {
		if !t.stems.Has(prefix[:i]) {
			continue
		}
		rest := prefix[i:]
		for j := 1; j < len(rest); j++ {
			if r, found := t.get(rest[:j]); found && owns(rest[:j], r) {
				return true
			}
		}
		for name, r := range t.rows.Ascend(btreemap.GE(rest), btreemap.LT(rest+"\xff")) {
			if owns(name, r) {
				return true
			}
		}
	}
	return false
}

// IsReserved reports whether a name is the first admin's, or that of one of a map's machines, in any case of its letters.
func IsReserved(m *pb.ClusterMap, name string) bool {
	return strings.EqualFold(name, pki.FirstAdminName) ||
		slices.ContainsFunc(slices.Concat(m.Nodes, m.FormerNodes), func(n *pb.NodeInfo) bool { return strings.EqualFold(n.Name, name) }) ||
		slices.ContainsFunc(m.Anchors, func(a *pb.AnchorInfo) bool { return strings.EqualFold(a.Name, name) })
}
