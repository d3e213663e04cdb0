// Package label has the labels of names, such as site=ber, and the selectors that choose by them. Both follow Kubernetes' rules,
// except that no value is empty. A Layout finds the name in an object's, and a Directory has all names' labels. Nothing here does I/O.
package label

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/api/validate/content"
)

// MaxLabels is how many an admin may give a name, and how many a token may have.
const MaxLabels = 32

// Set is a name's labels, written as "ring=1,site=ber", with rising keys. Equal labels make equal sets, and the empty one has none.
type Set string

// CheckKey refuses a text that is no label's key.
func CheckKey(key string) error {
	if len(content.IsLabelKey(key)) > 0 {
		return fmt.Errorf("%.80q is no label's key: %s. A domain and a / may come first", key, allowed)
	}
	return nil
}

// CheckValue refuses a text that is no label's value.
func CheckValue(value string) error {
	if value == "" || len(content.IsLabelValue(value)) > 0 {
		return fmt.Errorf("%.80q is no label's value: %s", value, allowed)
	}
	return nil
}

const allowed = "use 1 to 63 ASCII letters, digits and . _ -, and start and end with a letter or a digit"

// SetOf checks some labels, and returns their set.
func SetOf(labels map[string]string) (Set, error) {
	if len(labels) > MaxLabels {
		return "", fmt.Errorf("these are %d labels, and the limit is %d", len(labels), MaxLabels)
	}
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		if err := CheckKey(key); err != nil {
			return "", err
		}
		if err := CheckValue(labels[key]); err != nil {
			return "", fmt.Errorf("the label %s: %w", key, err)
		}
	}
	return Join(labels), nil
}

// Join is SetOf for labels that have been checked.
func Join(labels map[string]string) Set {
	pairs := slices.Sorted(maps.Keys(labels))
	for i, key := range pairs {
		pairs[i] = key + "=" + labels[key]
	}
	return Set(strings.Join(pairs, ","))
}

// Check refuses a set that SetOf would not return.
func (s Set) Check() error {
	again, err := SetOf(s.Map())
	if err == nil && again != s {
		err = fmt.Errorf("%.80q is not a list of labels with rising keys", string(s))
	}
	return err
}

// All yields the keys with their values, in order.
func (s Set) All() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for rest := string(s); rest != ""; {
			var pair string
			pair, rest, _ = strings.Cut(rest, ",")
			if key, value, _ := strings.Cut(pair, "="); !yield(key, value) {
				return
			}
		}
	}
}

// Map returns the values by their keys. It is nil for the empty set.
func (s Set) Map() map[string]string {
	if s == "" {
		return nil
	}
	return maps.Collect(s.All())
}

// Len is the number of labels.
func (s Set) Len() int { return strings.Count(string(s), "=") }

// Lookup returns a key's value.
func (s Set) Lookup(key string) (value string, exists bool) {
	for other, value := range s.All() {
		if other == key {
			return value, true
		}
	}
	return "", false
}

// Get returns a key's value, which is empty if the set lacks the key.
func (s Set) Get(key string) string {
	value, _ := s.Lookup(key)
	return value
}

// Has reports whether the set has a key.
func (s Set) Has(key string) bool { return s.Get(key) != "" }

// With returns the set without some keys, and with another's labels in place of its own.
func (s Set) With(other Set, without ...string) Set {
	if s == "" {
		return other
	}
	labels := s.Map()
	for _, key := range without {
		delete(labels, key)
	}
	maps.Insert(labels, other.All())
	return Join(labels)
}
