package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestRulesArePickedByTheirCodeTheirTestAndTheirFileWithTheLatestFirst(t *testing.T) {
	dir := t.TempDir()
	git := func(args ...string) {
		must.Get(exec.Command("git", append([]string{"-C", dir, "-c", "user.name=test", "-c", "user.email=test@example.com"}, args...)...).Output())
	}
	write := func(name, text string) { must.Do(os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)) }
	var rules []rule
	for _, name := range []string{"A", "B", "C", "D"} {
		write(name+".go", "text")
		write(name+"_test.go", "\nfunc Test"+name+"(")
		rules = append(rules, rule{name: name, file: name + ".txt", edits: []edit{{in: name + ".go", from: "text"}}, pkg: ".", test: "Test" + name})
	}
	picked := func() string {
		var names []string
		for _, r := range must.Get(changedSince(dir, "base", rules)) {
			names = append(names, r.name)
		}
		return strings.Join(names, " ")
	}
	git("init")
	git("add", ".")
	git("commit", "-m", "base")
	git("tag", "base")
	must.Equal(t, picked(), "")

	write("A.go", "other text")
	git("commit", "-am", "code")
	write("B_test.go", "\n\nfunc TestB(")
	git("commit", "-am", "test")
	must.Equal(t, picked(), "B A")
	write("C.txt", "a new rule")
	write("A.go", "uncommitted text")
	must.Equal(t, picked(), "C A B")
}
