package local

import (
	"context"
	"errors"
	"time"
)

// TB is the part of testing.TB that StartTest uses. It keeps package testing out of the ledgerlock command.
type TB interface {
	Helper()
	Cleanup(func())
	Context() context.Context
	Failed() bool
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
	Fatalf(format string, args ...any)
}

// startTimeout is ample for a small machine that runs many tests at once.
const startTimeout = 2 * time.Minute

// StartTest is Start for a test. When the test ends the cluster closes, and shows its logs if the test failed.
// A server that panicked or had a data race fails the test.
func StartTest(t TB, o Options) *Cluster {
	t.Helper()
	if o.Binary == "" { // outside the time-out: a first build can take minutes
		if _, err := Binary(); err != nil {
			t.Fatalf("%v", err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	c, err := Start(ctx, o)
	if err != nil {
		t.Fatalf("starting a cluster: %v", err)
	}
	t.Cleanup(func() {
		if err := c.Panics(); err != nil {
			t.Errorf("%v", err)
		}
		if t.Failed() {
			t.Logf("the ends of the machines' logs:\n%s", c.logTails())
		}
		if err := errors.Join(c.Close(), c.Forget()); err != nil {
			t.Errorf("closing the cluster: %v", err)
		}
	})
	return c
}
