package check_test

import (
	"math"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAFeedMayRepeatOrSkipOnlyWithAGap(t *testing.T) {
	version := func(n byte, gaps ...ledgerlock.Gap) ledgerlock.Batch {
		v := ledgerlock.Change{Object: "a", Version: ledgerlock.Version(n), Hash: ledgerlock.Hash{n}, Previous: ledgerlock.Hash{n - 1}, Index: 10 * uint64(n)}
		return ledgerlock.Batch{Gaps: gaps, Changes: []ledgerlock.Change{v}}
	}
	gap := func(cause ledgerlock.GapCause, first, last uint64) ledgerlock.Gap {
		return ledgerlock.Gap{Cause: cause, First: first, Last: last, LastHash: math.MaxUint64}
	}
	var f check.Feed
	must.Do(f.Take(version(1)))
	must.Fail(t, f.Take(version(1)), "out of order")
	must.Fail(t, f.Take(version(3, gap(ledgerlock.GapDropped, 0, 9))), "out of order")
	must.Do(f.Take(version(3, gap(ledgerlock.GapDropped, 11, 25))))
	must.Do(f.Take(version(2, gap(ledgerlock.GapRewind, 11, 0))))
	must.Fail(t, f.Compare("a", func(func(ledgerlock.Verdict, error) bool) {}), "whose head is 0")
	must.Fail(t, (&check.Feed{Prefix: "b"}).Take(version(1)), "was told of")
}
