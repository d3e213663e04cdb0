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
