package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// authorCounts is the number of versions that each name has committed.
type authorCounts map[string]int

// String names those with the most versions.
func (a authorCounts) String() string {
	const shown = 5
	names := slices.SortedFunc(maps.Keys(a), func(x, y string) int { return cmp.Or(cmp.Compare(a[y], a[x]), strings.Compare(x, y)) })
	var parts []string
	for _, name := range names[:min(len(names), shown)] {
		parts = append(parts, fmt.Sprintf("%s (%s)", quote(name), plural(a[name], "version")))
	}
	if len(names) > shown {
		parts = append(parts, fmt.Sprintf("and %d more", len(names)-shown))
	}
	return strings.Join(parts, ", ")
}
