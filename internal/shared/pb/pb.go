// Package pb holds the messages of the wire and disk formats, generated from proto/.
package pb

import "cmp"

//go:generate sh -c "cd ../../.. && go tool -modfile=tools/go.mod buf generate"

// Compare orders stamps. A nil stamp is the zero stamp.
func (s *Stamp) Compare(other *Stamp) int {
	return cmp.Or(cmp.Compare(s.GetIncarnation(), other.GetIncarnation()), cmp.Compare(s.GetCounter(), other.GetCounter()))
}
