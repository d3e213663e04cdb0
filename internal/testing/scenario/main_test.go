package scenario

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/testing/spread"
)

// These are the longest tests, so they start first.
func TestMain(m *testing.M) {
	spread.Main(m,
		"TestTheLossOfAnUnbornChildGivesUpNothingThatItsParentHas",
		"TestLeaderDoesNotWaitForADeadOrReallySlowFollower",
		"TestNobodyGivesWayWhenAllAreSlow",
		"TestACopyThatDoesNotFitStartsAgainOnceItsSourcesHaveShrunk",
		"TestOverloadedLeaderKeepsItsFollowerWithSeedsThatFailed",
	)
}
