package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const root = "../.."

func hasTest(pkg, test string) bool {
	_, found := testFile(root, pkg, test)
	return found
}

func TestEveryRuleStillMatchesItsCodeAndItsTest(t *testing.T) {
	for _, r := range must.Get(loadRules()) {
		if _, err := r.broken(root); err != nil {
			t.Errorf("%s: %v", r.name, err)
		}
		if !hasTest(r.pkg, r.test) {
			t.Errorf("%s: %s has no %s", r.name, r.pkg, r.test)
		}
	}
}

func TestOnlyAFailingTestCountsAsACatch(t *testing.T) {
	try := func(from, to string) (string, error) {
		text := "in internal/shared/pki/identity.go\nbreak it\nfrom " + from + "\nto " + to + "\ntest ./internal/shared/pki TestPermissions"
		return must.Get(parseRules("made up", text))[0].try(root, "", nil)
	}
	caught := must.Get(try("strings.HasPrefix", "strings.Contains"))
	if !regexp.MustCompile(`^pki\.TestPermissions: \w+_test\.go:\d+: \S`).MatchString(caught) {
		t.Errorf("%q should name the test, and the check that failed", caught)
	}
	_, err := try("// The roles.", "//")
	must.Fail(t, err, "it survives")
	_, err = try("strings.HasPrefix", "strings.Nothing")
	must.Fail(t, err, "does not build")
	_, err = try("no such text", "")
	must.Fail(t, err, "has 0 matches")
}

// The end-to-end tests don't import the command that they build.
func TestABreakMustBuildEvenIfItsTestDoesNotImportIt(t *testing.T) {
	text := "in internal/testing/spread/spread.go\nbreak it\nfrom package spread\nto package spread; import \"unsafe\"\ntest ./internal/shared/pki TestPermissions"
	_, err := must.Get(parseRules("made up", text))[0].try(root, "", nil)
	must.Fail(t, err, "does not build")
}

func TestARuleFindsItsTextInAFileAPackageOrAnywhere(t *testing.T) {
	dir := t.TempDir()
	must.Do(os.CopyFS(dir, fstest.MapFS{
		"a/one.go": {Data: []byte("first shared")}, "a/two.go": {Data: []byte("second shared")}, "a/two_test.go": {Data: []byte("second")},
		"a/b/three.go": {Data: []byte("first third")},
	}))
	broken := func(in, from string) (string, error) {
		files, err := must.Get(parseRules("made up", "in "+in+"\nbreak it\nfrom "+from+"\nto no\ntest . TestIt"))[0].broken(dir)
		return fmt.Sprint(files), err
	}
	must.Equal(t, must.Get(broken("a/one.go", "shared")), "map[a/one.go:first no]")
	must.Equal(t, must.Get(broken("a", "first")), "map[a/one.go:no shared]")
	must.Equal(t, must.Get(broken("a", "second")), "map[a/two.go:no shared]")
	must.Equal(t, must.Get(broken("", "third")), "map[a/b/three.go:first no]")
	_, err := broken("a", "shared")
	must.Fail(t, err, "a has 2 matches")
	_, err = broken("", "first")
	must.Fail(t, err, "the repository has 2 matches")
}

func TestGuaranteesNameFilesAndTestsThatExist(t *testing.T) {
	page := string(must.Get(os.ReadFile(filepath.Join(root, "docs", "internals", "promises.md"))))
	for _, m := range regexp.MustCompile("`([a-z0-9]+)\\.(Test\\w+)`").FindAllStringSubmatch(page, -1) {
		if pkg, test := m[1], m[2]; !hasTest("internal/*/"+pkg, test) && !hasTest(strings.TrimPrefix(pkg, "ledgerlock"), test) {
			t.Errorf("there is no test %s", m[0])
		}
	}
	for _, m := range regexp.MustCompile("`([\\w/]+\\.go)`").FindAllStringSubmatch(page, -1) {
		if _, err := os.Stat(filepath.Join(root, m[1])); err != nil {
			t.Error(err)
		}
	}
}
