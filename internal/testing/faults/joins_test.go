package faults

import (
	"strings"
	"testing"
)

func TestTheCheckOfJoinsCatchesFalsifiedRecords(t *testing.T) {
	t.Parallel()
	const eight = "a b c d e f g h"
	for name, record := range map[string]struct{ admitted, registered, logged string }{
		"true":           {eight, eight, "h g f e d c b a"},
		"a use too many": {eight + " i", eight + " i", eight + " i"},
		"a use wasted":   {eight[2:], eight[2:], eight[2:]},
		"a name twice":   {"B" + eight[1:], "B" + eight[1:], "B" + eight[1:]},
		"a join lost":    {eight, eight[2:], eight},
		"denied, but in": {eight, eight + " i", eight},
		"logged twice":   {eight, eight, eight + " a"},
	} {
		race := joinRace{admitted: strings.Fields(record.admitted)}
		if err := race.check(strings.Fields(record.registered), strings.Fields(record.logged)); (err == nil) != (name == "true") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
