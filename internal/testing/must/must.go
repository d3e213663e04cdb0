// Package must keeps tests short. It is for tests only.
package must

import (
	"strings"
	"testing"
)

// Do panics if a step that only sets a test up has failed.
func Do(err error) {
	if err != nil {
		panic(err)
	}
}

// Get is Do for a step with a result.
func Get[T any](value T, err error) T {
	Do(err)
	return value
}

// Equal ends the test unless got is want.
func Equal[T comparable](t testing.TB, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

// Fail ends the test unless there is an error that names the cause.
func Fail(t testing.TB, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Fatalf("got the error %v, want one with %q", err, cause)
	}
}
