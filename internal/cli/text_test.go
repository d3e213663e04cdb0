package cli

import (
	"os/exec"
	"strings"
	"testing"
	"unicode"
)

func TestQuoteSurvivesAShell(t *testing.T) {
	for _, name := range []string{
		"fleet/a-1", "", "two words", "it's", "$(echo no)`echo no`;*", "~root", "=x", `back\slash`, "größe/日本",
		"line\nbreak", "\x1b[2J'1\\", "\u202eright to left", "\xff", "tab\t7",
	} {
		word := Quote(name)
		if strings.ContainsFunc(word, func(r rune) bool { return !unicode.IsPrint(r) }) {
			t.Errorf("%q is written as %q", name, word)
		}
		got, err := exec.Command("bash", "-c", "printf '<%s>' "+word).Output()
		if err != nil || string(got) != "<"+name+">" {
			t.Errorf("the shell reads %s as %q (%v), want %q", word, got, err, name)
		}
	}
}

func TestCommandLineKeepsArgumentsFromBeingFlags(t *testing.T) {
	for object, want := range map[string]string{
		"a b":    "ledgerlock commit 'a b' - --id 7",
		"--json": "ledgerlock commit --id 7 -- --json -",
	} {
		if got := CommandLine("commit", []string{object, "-"}, []string{"--id", "7"}); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
