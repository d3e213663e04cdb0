package envelope

import (
	"bytes"
	"iter"
)

// Change is a file that differs between two bundles. Before is nil if it is new, and After if it is removed.
type Change struct {
	Path          string
	Before, After *File
}

// IsSecret reports whether the file is secret in either bundle.
func (c Change) IsSecret() bool {
	return c.Before != nil && c.Before.IsSecret() || c.After != nil && c.After.IsSecret()
}

// Verb says what has happened to the file.
func (c Change) Verb() string {
	switch {
	case c.Before == nil:
		return "added"
	case c.After == nil:
		return "removed"
	}
	return "changed"
}

// Changes yields the differences between two lists of files, which are in the order of their paths.
func Changes(before, after []File) iter.Seq[Change] {
	return func(yield func(Change) bool) {
		for b, a := before, after; len(b)+len(a) > 0; {
			var c Change
			if len(a) == 0 || len(b) > 0 && b[0].Path <= a[0].Path {
				c.Path, c.Before, b = b[0].Path, &b[0], b[1:]
			}
			if len(a) > 0 && (c.Before == nil || c.Path == a[0].Path) {
				c.Path, c.After, a = a[0].Path, &a[0], a[1:]
			}
			same := c.Before != nil && c.After != nil && c.Before.Mode == c.After.Mode && bytes.Equal(c.Before.Data, c.After.Data)
			if !same && !yield(c) {
				return
			}
		}
	}
}
