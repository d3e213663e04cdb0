package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

// Each of these limits is missed in only some runs. So a test looks until it is missed, for long enough that any seed shows it.

func TestCommitsAlwaysKeepAThirdOfTheirRateBesideBackgroundWork(t *testing.T) {
	var broken error
	for try := 0; try < 30 && broken == nil; try++ {
		c := newFullCluster(t)
		c.RunFor(time.Duration(try) * moment) // This gives each try another run.
		if alone, beside, _ := c.shareBesideBackgroundWork(); beside < alone/3 {
			broken = fmt.Errorf("in try %d, %d commits beside the background work, and %d without it", try+1, beside, alone)
		}
	}
	known.Issue(t, "background-work-takes-most-commits", broken)
}

// firstFailure runs a script with one seed after another, from one that showed the failure when the test was written.
func firstFailure(t *testing.T, first uint64, script func(*testing.T) error) (broken error) {
	defer func(given uint64) { *seed = given }(*seed)
	for *seed = first; *seed < first+400 && broken == nil; *seed++ {
		t.Run(fmt.Sprint(*seed), func(t *testing.T) { broken = script(t) })
	}
	return broken
}

func TestANodeThatLosesPacketsHandsOverWithinThreeSecondsWithEverySeed(t *testing.T) {
	known.Issue(t, "slow-node-keeps-its-shards", firstFailure(t, 302, func(t *testing.T) error {
		c := newSpreadCluster(t)
		l := c.startTimedLoad(9, 80*time.Millisecond)
		slowWays["10% loss"].apply(c.a)
		c.RunFor(3 * time.Second)
		return tookOver(moment, l.worstOver(time.Second))
	}))
}
