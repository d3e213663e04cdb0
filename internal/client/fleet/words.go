package fleet

import (
	"fmt"
	"time"
)

// The words that an appliance can have beside its State and Presence.
const (
	RolledBack     State = "rolled_back"
	ContactUnknown State = "contact_unknown"
	Cloned         State = "cloned"
)

// StateWords and ContactWords are the words by which appliances are counted and chosen, in the order in which they are shown.
var (
	StateWords   = []State{Current, Behind, Failed, RolledBack, Held, Scheduled, Confirming, Waiting, Unreported, Unknown}
	ContactWords = []State{Online, Off, ContactUnknown, Cloned}
)

// WordsOf returns those that an appliance has.
func WordsOf(a Appliance) []State {
	words := []State{a.State, a.Presence}
	if a.Presence == Unknown {
		words[1] = ContactUnknown
	}
	if a.RolledBack {
		words = append(words, RolledBack)
	}
	if a.Cloned {
		words = append(words, Cloned)
	}
	return words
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
