package register

import (
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// OpenPrefixes has the prefixes that end within a word or a number, each with up to two of the names that have it.
type OpenPrefixes map[string][]string

// OpenPrefixes returns those of the names that have not been revoked.
func (t *Table) OpenPrefixes() OpenPrefixes {
	open := OpenPrefixes{}
	for e := range t.Entries("", "") {
		for _, prefix := range slices.Concat(e.Read, e.Write, e.Follow) {
			if holders := open[prefix]; e.Revoked <= e.Enrolled && IsOpen(prefix) && len(holders) < 2 && !slices.Contains(holders, e.Name) {
				open[prefix] = append(holders, e.Name)
			}
		}
	}
	return open
}

// IsOpen reports whether a prefix ends with a letter or a digit.
func IsOpen(prefix string) bool {
	return proof.CutsWord(prefix, prefix+"0") || proof.CutsWord(prefix, prefix+"a")
}

// Cutting is the reverse of Table.CutBy. It finds another holder's prefix that ends within a word or a number of a name's prefix.
func (open OpenPrefixes) Cutting(name, prefix string) (holder, shorter string) {
	for end := range prefix {
		for _, holder := range open[prefix[:end]] {
			if holder != name && goesOn(prefix[:end], prefix) {
				return holder, prefix[:end]
			}
		}
	}
	return "", ""
}

// ReachesJoiners reports whether a prefix may end within a word or a number of what a token's pattern gives some name.
func ReachesJoiners(prefix, pattern string) bool {
	stem, _, named := strings.Cut(pattern, NamePlace)
	start, within := strings.CutPrefix(prefix, stem)
	return goesOn(prefix, stem) || named && within && IsOpen(prefix) && (start == "" || CheckJoinedName(start) == nil)
}
