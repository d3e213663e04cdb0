package pb

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// These bound a ContactsCall. Its markers are one field, and it skips few nodes, so that it passes Screen.
const (
	MaxContacts     = 1024
	MaxContactsCall = 128 << 10
	MaxSkippedNodes = 32
)

// Fill adds as many of the markers as fit, and returns how many that is.
func (c *ContactsCall) Fill(markers []string) (taken int) {
	const envelope = 1 << 10
	for ; taken < min(len(markers), MaxContacts) && len(c.Markers)+len(markers[taken]) < MaxContactsCall-envelope; taken++ {
		c.Markers = protowire.AppendString(c.Markers, markers[taken])
	}
	return taken
}

// Names returns the markers that Fill has added.
func (c *ContactsCall) Names() (markers []string, err error) {
	for rest := c.GetMarkers(); len(rest) > 0; {
		marker, size := protowire.ConsumeString(rest)
		if size < 0 || len(markers) == MaxContacts {
			return nil, fmt.Errorf("the call must name up to %d markers, each after its length", MaxContacts)
		}
		markers, rest = append(markers, marker), rest[size:]
	}
	return markers, nil
}
