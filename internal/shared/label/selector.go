package label

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/labels"
)

// maxSelector bounds a selector's text, in bytes.
const maxSelector = 16 << 10

// Selector chooses sets of labels. The zero value is no selector, and matches every set.
type Selector struct{ parsed labels.Selector }

// ErrNoMatch means that a selector has chosen nothing.
var ErrNoMatch = errors.New("matches nothing")

// Parse reads a selector such as "site=ber,ring in (1,2),!retired". It refuses an empty one, as an unset variable would give.
func Parse(text string) (Selector, error) {
	if len(text) > maxSelector {
		return Selector{}, fmt.Errorf("a selector has at most %d bytes, and this one has %d", maxSelector, len(text))
	}
	place := 0
	for term := range Terms(text) { // The library's errors don't say where they are.
		place++
		if err := checkTerm(term); err != nil {
			return Selector{}, fmt.Errorf("term %d of the selector, %.80q, %w", place, strings.TrimSpace(term), err)
		}
	}
	parsed, err := labels.Parse(text)
	return Selector{parsed}, err
}

func checkTerm(term string) error {
	if strings.TrimSpace(term) == "" {
		return errors.New("is empty")
	}
	parsed, err := labels.ParseToRequirements(term)
	if err != nil || len(parsed) != 1 || strings.ContainsRune(term, 0) { // The library would take a NUL for the end.
		return errors.New("is none of key=value, key!=value, key in (a,b), key notin (a,b), key and !key. For keys and values, " + allowed)
	}
	if slices.Contains(parsed[0].ValuesUnsorted(), "") {
		return errors.New("has an empty value, which no label has")
	}
	return nil
}

// Terms yields the parts of a text between the commas that are outside parentheses.
func Terms(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		start, open := 0, false
		for i, c := range text {
			open = c == '(' || open && c != ')'
			if c == ',' && !open {
				if !yield(text[start:i]) {
					return
				}
				start = i + 1
			}
		}
		yield(text[start:])
	}
}

// IsZero reports whether it is no selector.
func (s Selector) IsZero() bool { return s.parsed == nil }

// Matches reports whether a set meets every term. A set that lacks a key meets key!=value and key notin (a,b).
func (s Selector) Matches(set Set) bool { return s.parsed == nil || s.parsed.Matches(set) }

// MatchesMap is Matches for the values by their keys.
func (s Selector) MatchesMap(set map[string]string) bool {
	return s.parsed == nil || s.parsed.Matches(labels.Set(set))
}

// String writes the selector in its canonical form, with rising keys and no needless space.
func (s Selector) String() string {
	if s.parsed == nil {
		return ""
	}
	return s.parsed.String()
}
