// Package known marks the tests of bugs that are still open. It is for tests only.
package known

import "testing"

// Issue ends a test that is expected to fail. The test has set the scene of the bug in journal/bugs/NAME.md,
// and broken says how the product broke its promise there. If broken is nil, the bug no longer shows, and the test fails.
func Issue(t testing.TB, name string, broken error) {
	t.Helper()
	if broken == nil {
		t.Fatalf("the known issue %s no longer shows: assert the promise here, and take the issue out of docs/known-issues.md", name)
	}
	t.Skipf("expected failure, the known issue %s: %v", name, broken)
}
