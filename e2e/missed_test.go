package e2e

import (
	"errors"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/local"
)

func TestMissedShowsAReceiptThatAProgramFailedToApplyBeforeItClosed(t *testing.T) {
	t.Parallel()
	c, ctx, state := start(t, local.Options{Nodes: 1}), patient(t), ledgerlock.WithStateDir(t.TempDir())
	program := c.client(state)
	check(t, must(program.Put(ctx, "a", []byte("never applied"))).Err())
	check(t, program.Close())
	broken := errors.New("the next session's Missed does not yield version 1")
	for _, err := range must(c.client(state).Open(ctx, "a")).Missed(ctx) {
		check(t, err)
		broken = nil
	}
	known.Issue(t, "missed-skips-unapplied-version", broken)
}
