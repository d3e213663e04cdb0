package main

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestOnlyATestThatFailsBecauseOfItsRuleCountsAsACatch(t *testing.T) {
	const shared, own = true, false
	cases := []struct {
		from, to, test string
		shared         bool
		want           string
	}{
		{`"started"`, `"late"`, "TestShapes", shared, `^\. TestShapes: sample_test.go:\d+: 3 late unnamed 2 11 `},
		{`"started"`, `"never"`, "TestShapes", shared, `: 3 never unnamed 2 11 `},
		{`"unnamed"`, `"other"`, "TestShapes", shared, `: 3 started other 2 11 `},
		{`len(all)`, `len(all) + 5`, "TestShapes", shared, `: 3 started unnamed 7 11 `},
		{`:= 1, 0`, `:= 2, 0`, "TestShapes", shared, `: 3 started unnamed 2 12 `},
		{`*to = errors.ErrUnsupported`, ``, "TestShapes", shared, ` 11 <nil> true`},
		{`"hello"`, `"bye"`, "TestCommand", shared, `TestCommand: .*: bye$`},
		{`limit = 3`, `limit = 4`, "TestShapes", own, `: 4 started `},
		{`recover() != nil`, `recover() == nil`, "TestShapes", own, `operation false`},
		{`return 7`, `return 8`, "TestShapes", shared, `^error: it survives`},
		{`// Greeting is`, `// It is`, "TestShapes", own, `^error: it survives`},
		{`return 7`, `return nothing`, "TestShapes", shared, `^error: it does not build: .*undefined: nothing`},
		{`func main() {`, `import "unsafe"; func main() {`, "TestShapes", own, `^error: it does not build`},
		{`no such text`, ``, "TestShapes", own, `^error: .* has 0 matches`},
		{`return 7`, `return 1`, "TestAlwaysFails", shared, `^error: its test fails with no rule broken`},
		{`return 7`, `return 2`, "TestSkips", shared, `^error: TestSkips did not run`},
		{`return 7`, `return 3`, "TestStarvedOnce", shared, `^error: .* may have been starved`},
		{`return 7`, `return 4`, "TestIsKilled", shared, `^error: TestIsKilled was ended from outside`},
	}
	t.Setenv("ONCE", filepath.Join(t.TempDir(), "once"))
	var rules []rule
	for i, c := range cases {
		rules = append(rules, rule{name: fmt.Sprint(i), edits: []edit{{from: c.from, to: c.to}}, test: test{pkg: ".", name: c.test}})
	}
	results := map[string]*trial{}
	b := &breaker{root: "testdata/sample", command: "./cmd", baseline: true, jobs: 2, realJobs: 4}
	must.Do(b.try(rules, func(result *trial) { results[result.name] = result }))
	for i, c := range cases {
		result := results[fmt.Sprint(i)]
		got := result.caughtBy
		if result.err != nil {
			got = "error: " + result.err.Error()
		}
		if isShared := len(result.copies) > 0; !regexp.MustCompile(c.want).MatchString(got) || isShared != c.shared {
			t.Errorf("%s to %s: got %q, and shared is %v", c.from, c.to, got, isShared)
		}
	}
}
