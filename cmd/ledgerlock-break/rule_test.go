package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const root = "../.."

// hasTest takes a package, or a pattern for filepath.Glob.
func hasTest(pkg, test string) bool {
	return slices.ContainsFunc(must.Get(filepath.Glob(filepath.Join(root, pkg, "*_test.go"))), func(file string) bool {
		return strings.Contains(string(must.Get(os.ReadFile(file))), "\nfunc "+test+"(")
	})
}

func TestEveryRuleStillMatchesItsCodeAndItsTest(t *testing.T) {
	names := map[string]string{}
	for _, r := range (&breaker{root: root}).prepare(must.Get(loadRules())) {
		if r.err != nil {
			t.Errorf("%s: %v", r.name, r.err)
		}
		if !hasTest(r.test.pkg, r.test.name) {
			t.Errorf("%s: %s has no %s", r.name, r.test.pkg, r.test.name)
		}
		if other, taken := names[r.id()]; taken {
			t.Errorf("%q and %q have one id, so rename one", r.name, other)
		}
		names[r.id()] = r.name
	}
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
