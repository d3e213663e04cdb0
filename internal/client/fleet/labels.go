package fleet

import (
	"fmt"
	"time"
)

// The labels that an appliance can have beside its State and Presence.
const (
	RolledBack     State = "rolled_back"
	ContactUnknown State = "contact_unknown"
	Cloned         State = "cloned"
)

// StateLabels and ContactLabels are the words by which appliances are counted and chosen, in the order in which they are shown.
var (
	StateLabels   = []State{Current, Behind, Failed, RolledBack, Held, Scheduled, Confirming, Waiting, Unreported, Unknown}
	ContactLabels = []State{Online, Off, ContactUnknown, Cloned}
)

// LabelsOf returns those that an appliance has.
func LabelsOf(a Appliance) []State {
	labels := []State{a.State, a.Presence}
	if a.Presence == Unknown {
		labels[1] = ContactUnknown
	}
	if a.RolledBack {
		labels = append(labels, RolledBack)
	}
	if a.Cloned {
		labels = append(labels, Cloned)
	}
	return labels
}

// Ago says how long ago a contact was, in the largest unit of which there are at least two.
func Ago(d time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case d >= 2*day:
		return fmt.Sprintf("%d days ago", d/day)
	case d >= 2*time.Hour:
		return fmt.Sprintf("%d h ago", d/time.Hour)
	case d >= 2*time.Minute:
		return fmt.Sprintf("%d min ago", d/time.Minute)
	}
	return fmt.Sprintf("%d s ago", max(d, 0)/time.Second)
}
