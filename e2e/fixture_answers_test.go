package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// fixtureDir stands for the directory in which a fixture was made, and later for the one in which it is opened.
const fixtureDir = "$FIXTURE"

// savedAnswer is what a command of a fixture's release printed with --json. A later release must print all of that, and may add more.
type savedAnswer struct {
	Command string
	Code    int
	Output  string
}

// unstoredFields are the fields whose values come from the moment or from the node that answers, or are only wording.
var unstoredFields = []string{"proof", "author_proof", "clock", "cause", "error"}

// saveAnswers runs commands that change nothing, each of which must end with the exit code.
func (s shell) saveAnswers(dir string, code int, commands ...string) (all []savedAnswer) {
	s.t.Helper()
	for _, command := range commands {
		run := s.run(code, append(strings.Fields(strings.ReplaceAll(command, fixtureDir, dir)), "--json")...)
		if run.stdout.String() == "" {
			s.t.Fatalf("there is no answer to save: %s", run)
		}
		all = append(all, savedAnswer{command, code, strings.ReplaceAll(run.stdout.String(), dir, fixtureDir)})
	}
	return all
}

func (s shell) givesAnswers(dir string, all []savedAnswer) {
	s.t.Helper()
	for _, want := range all {
		got := s.saveAnswers(dir, want.Code, want.Command)[0]
		was, is := jsonValues(want.Output), jsonValues(got.Output)
		if place := firstLack(was, is[:min(len(is), len(was))]); place != "" { // Opening a fixture adds lines to the admin log.
			s.t.Errorf("%s differs at %s\nit printed %s\nand prints %s", want.Command, place, want.Output, got.Output)
		}
	}
}

func jsonValues(text string) (values []any) {
	decoder := json.NewDecoder(strings.NewReader(text))
	for decoder.UseNumber(); decoder.More(); {
		var value any
		if err := decoder.Decode(&value); err != nil {
			panic(err)
		}
		values = append(values, value)
	}
	return values
}

// firstLack returns the path to a part of an earlier value that a later one lacks or has changed, or "".
func firstLack(was, is any) string {
	switch was := was.(type) {
	case map[string]any:
		fields, _ := is.(map[string]any)
		for name, value := range was {
			renewed := name == "expires_at" && fields[name] != nil && fmt.Sprint(fields[name]) > fmt.Sprint(value) // Opening a fixture renews profiles.
			if place := firstLack(value, fields[name]); place != "" && !renewed && !slices.Contains(unstoredFields, name) {
				return "." + name + place
			}
		}
	case []any:
		items, _ := is.([]any)
		if len(items) != len(was) {
			return fmt.Sprintf(": %d items became %d", len(was), len(items))
		}
		for i := range was {
			if place := firstLack(was[i], items[i]); place != "" {
				return fmt.Sprintf("[%d]%s", i, place)
			}
		}
	default:
		if was != is {
			return fmt.Sprintf(": %v became %v", was, is)
		}
	}
	return ""
}

func TestASavedAnswerMayOnlyGainFields(t *testing.T) {
	was := jsonValues(`{"a": [{"n": 9007199254740993}], "proof": 1}`)
	for is, lacks := range map[string]bool{
		`{"a": [{"n": 9007199254740993, "new": 1}], "proof": 2}`: false,
		`{"a": [{"n": 9007199254740992}]}`:                       true,
		`{"a": [{"n": 9007199254740993}, {}]}`:                   true,
		`{"a": [{}]}`:                                            true,
		`{}`:                                                     true,
	} {
		if place := firstLack(was, jsonValues(is)); (place != "") != lacks {
			t.Errorf("%s gives %q", is, place)
		}
	}
}
